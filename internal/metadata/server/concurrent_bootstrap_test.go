package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/metadata/server/metadatapb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestConcurrentBootstrapsGiveAllNodesOneLineage(t *testing.T) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		network, spec := simnet.New(), BootstrapSpec{AdministratorToken: "0123456789abcdef"}
		var lineages [7]atomic.Uint64
		for index := range lineages {
			name, server := fmt.Sprint("metadata-", index), rpc.NewServer(rpc.ServerOptions{})
			spec.Nodes = append(spec.Nodes, BootstrapNode{ID: name, Address: name, Domain: name})
			rpc.HandleUnary(server, control.MethodGetHostStatus, func(context.Context, *controlpb.Empty) (*controlpb.HostStatus, error) {
				return &controlpb.HostStatus{NodeId: name, SupportedVersion: api.LatestClusterVersion}, nil
			})
			rpc.HandleUnary(server, methodCreateGroups, func(_ context.Context, request *metadatapb.CreateGroupsRequest) (*controlpb.Empty, error) {
				time.Sleep(time.Duration(1+(uint64(index)+request.Lineage)%2) * time.Millisecond) // Each attempt is first at every other node.
				if lineages[index].CompareAndSwap(0, request.Lineage); lineages[index].Load() != request.Lineage {
					return nil, rpc.Errorf(rpc.FailedPrecondition, "the node has another lineage")
				}
				return &controlpb.Empty{}, nil
			})
			go server.Serve(t.Context(), network.Listen(name))
		}
		pool := rpc.NewPool(rpc.PoolOptions{Dial: network.NewDialer("operator")})
		defer pool.Close()

		var attempts sync.WaitGroup
		var successfulLineage atomic.Uint64
		for _, lineage := range []multiraft.Lineage{1, 2} {
			spec.Nodes = slices.Concat(spec.Nodes[3:], spec.Nodes[:3])
			nodes := spec.Nodes
			first, err := spec.buildMap()
			require.NoError(t, err)
			attempts.Go(func() {
				if _, err := createEmptyGroups(t.Context(), pool, nodes, &first, lineage, nil); err == nil {
					successfulLineage.Store(first.Lineage)
				}
			})
		}
		attempts.Wait()
		time.Sleep(time.Second) // The handlers of canceled calls return.
		require.NotZero(t, successfulLineage.Load(), "both attempts failed")
		for index := range lineages {
			require.Equal(t, successfulLineage.Load(), lineages[index].Load())
		}
	})
}
