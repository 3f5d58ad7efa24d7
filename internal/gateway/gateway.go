// Package gateway serves the public HTTP API. A gateway is stateless: it
// authenticates devices from the control group's cached accounts, moves blocks to
// and from storage nodes, and forwards commits and reads to journal shards.
//
// Each group of endpoints has one file that registers them with registerEndpoint.
package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/blockcache"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
	"github.com/tessera-drive/tessera/internal/heaptuning"
	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/node"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/shard"
)

// Cluster settings.
var (
	MaxRequests = settings.Int("gateway.max_requests", 4096,
		"Requests that one gateway processes at a time. One namespace gets at most half of them, and one user three quarters.")
	TargetLatency = settings.Duration("gateway.target_latency", 200*time.Millisecond,
		"Mean request latency above which a gateway sheds load. Raise it if an idle cluster's saves take more than half of it.")
	BufferSize = settings.Bytes("gateway.buffer_size", 1<<30,
		"Memory of one gateway for large request bodies and read-ahead. One user gets at most half of it.")
	CacheSize = settings.Bytes("gateway.cache_size", 128<<20,
		"Memory of one gateway for recently downloaded blocks.")
)

// Gateway holds what the endpoints share.
type Gateway struct {
	saveCount atomic.Uint64

	runtime  *node.Runtime
	control  *control.Client
	shards   *shard.Client
	blocks   *chain.Client
	cache    *blockcache.Cache
	hub      *fanout.Hub
	probes   []*shardProbe // by shard
	listener *httpstream.Listener
	mux      *http.ServeMux
	metrics  *metrics

	maintenance    *maintenance
	gate           *admission.Gate
	requestLimiter *admission.Limiter
	userLimiter    *admission.Limiter
	bufferLimiter  *admission.Limiter
	// usersWithHome holds the names of users whose home namespace is known to exist.
	usersWithHome sync.Map
}

// Run serves devices on runtime.HTTPListener until ctx ends, and then lets
// requests in progress finish.
func Run(ctx context.Context, runtime *node.Runtime) error {
	g := newGateway(runtime)
	defer g.blocks.Close()

	// The backends outlive ctx, because draining requests needs them.
	backendContext, stopBackends := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBackends()
	group, ctx := errgroup.WithContext(ctx)
	g.hub = g.newHub(backendContext)
	group.Go(func() error {
		return heaptuning.RunGatewayTuner(backendContext, g.saveCount.Load, g.listener.GetAcceptedCount)
	})
	group.Go(func() error { return g.control.Run(backendContext) })
	group.Go(func() error { return g.closeUnverifiedStreams(backendContext) })
	if runtime.TicketKeys != nil {
		distributor := newTicketKeyDistributor(runtime)
		group.Go(func() error { return distributor.runRotation(backendContext, g.control) })
	}
	group.Go(func() error {
		defer stopBackends()
		return g.serveDevices(ctx, func(ctx context.Context) error {
			if err := g.control.WaitReady(ctx); err != nil {
				return err
			}
			return g.startFeeds(ctx, backendContext, group)
		})
	})
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newGateway(runtime *node.Runtime) *Gateway {
	g := &Gateway{
		runtime:        runtime,
		control:        control.NewClient(runtime),
		maintenance:    &maintenance{pool: runtime.NewPool()},
		listener:       httpstream.NewListener(runtime.HTTPListener, runtime.HTTPTLS, httpstream.GetDefaultConnectionLimit()),
		gate:           admission.NewGate(func() time.Duration { return max(TargetLatency.Get(runtime.Settings), time.Millisecond) }),
		requestLimiter: admission.NewLimiter(func() int64 { return int64(MaxRequests.Get(runtime.Settings)) }),
		// One user gets half of this capacity, which is three quarters of MaxRequests.
		userLimiter:   admission.NewLimiter(func() int64 { return int64(MaxRequests.Get(runtime.Settings)) * 3 / 2 }),
		bufferLimiter: admission.NewLimiter(func() int64 { return BufferSize.Get(runtime.Settings) }),
	}
	g.blocks = chain.NewClient(runtime, g.control)
	g.cache = blockcache.New(g.blocks.Read, func() int64 { return CacheSize.Get(runtime.Settings) })
	g.shards = shard.NewClient(runtime.NewPool(), g.control.Router(), func() shard.Cluster {
		clusterMap := g.control.Map()
		return shard.Cluster{ShardCount: clusterMap.ShardCount(), HistoryID: clusterMap.HistoryID, BatchInterval: multiraft.BatchInterval.Get(runtime.Settings)}
	})
	g.metrics = g.registerMetrics()
	g.control.AddStatsSource(newSaveLatencySource(g.metrics.saveDuration))
	g.mux = g.newMux()
	return g
}
