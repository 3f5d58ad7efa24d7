package files

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/blockcache"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/storage/chain/chainpb"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const largeBlockSize, largeBlockCount = 4 << 20, 10

type nopTransferMonitor struct{ nopMonitor }

func (nopTransferMonitor) StartTransfer() {}

type fixedMapCluster struct {
	chain.Cluster
	clusterMap *clustermap.Map
}

func (c fixedMapCluster) Map() *clustermap.Map { return c.clusterMap }

// newSlowLinkService returns a service, and a link that carries five blocks within chain.RequestTimeout.
func newSlowLinkService() (*Service, *rate.Limiter) {
	link := rate.NewLimiter(rate.Every(1900*time.Millisecond), 1)
	link.Allow()
	cache := blockcache.New(nil, func() int64 { return 0 })
	return &Service{
		runtime: &node.Runtime{}, ledgers: newUploadLedgers(),
		cache: cache, metrics: registerMetrics(prometheus.NewRegistry(), cache), buffers: admission.NewBudget(func() int64 { return 1 << 30 }),
		shards: shardtest.NewClient(1, time.Now), editors: newEditorCache(),
	}, link
}

func TestUploadDoesNotTimeOutBehindItsOwnBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const methodWrite rpc.Method = 400
		service, link := newSlowLinkService()
		network, server := simnet.New(), rpc.NewServer(rpc.ServerOptions{})
		rpc.HandleUnary(server, methodWrite, func(ctx context.Context, request *chainpb.WriteRequest) (*chainpb.WriteResponse, error) {
			if len(request.Data) == 0 { // A hedge must not finish the write before its bytes arrive.
				<-ctx.Done()
			}
			return &chainpb.WriteResponse{GcEpoch: 1}, link.Wait(ctx)
		})
		listener := network.Listen("storage")
		var running sync.WaitGroup
		running.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(running.Wait)
		clusterMap := &clustermap.Map{Nodes: map[string]*clustermap.Node{}, Table: placement.Table{{Members: []string{"a", "b", "c"}}}}
		for _, nodeID := range clusterMap.Table[0].Members {
			clusterMap.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Address: "storage"}
		}
		newPool := func() *rpc.Pool { return rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("gateway")}) }
		service.blocks = chain.NewClient(&node.Runtime{Settings: &settings.Store{}, NewPool: newPool}, fixedMapCluster{clusterMap: clusterMap})
		defer service.Close()

		request := Request{Scope: shard.Scope{Namespace: 1, User: "editor"}, Monitor: nopTransferMonitor{}}
		_, err := service.shards.CreateNamespace(t.Context(), request.Scope, "project")
		require.NoError(t, err)
		upload := &fileUpload{service: service, request: request, page: new(uploadPage)}
		upload.tasks, upload.ctx = errgroup.WithContext(t.Context())
		for range largeBlockCount {
			upload.batch, upload.batchBytes = [][]byte{bufferpool.Get(largeBlockSize)}, largeBlockSize
			require.NoError(t, upload.dispatchBatch())
		}
		require.NoError(t, upload.tasks.Wait())
	})
}
