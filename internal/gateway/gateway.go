// Package gateway runs the process to which devices connect. A gateway owns no data: it
// authenticates devices from the control group's cached accounts, moves blocks to
// and from storage nodes, and forwards commits and reads to journal shards.
package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts/revocations"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/announcements"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// Cluster settings.
var (
	MaxRequests = settings.Int("gateway.max_requests", 4096,
		"Requests that one gateway processes at a time. One namespace gets at most half of them, and one user three quarters.")
	TargetLatency = settings.Duration("gateway.target_latency", 200*time.Millisecond,
		"Twice the time that a small save may wait in the queue of a CPU, disk or shard before gateways admit fewer requests.")
	BufferSize = settings.Bytes("gateway.buffer_size", 1<<30,
		"Memory of one gateway for large request bodies and read-ahead. One user gets at most half of it. Saves of up to 1 MiB may use a quarter more.")
)

// Gateway holds the parts of the process.
type Gateway struct {
	runtime  *node.Runtime
	control  *agent.Client
	shards   *shard.Client
	files    *files.Service
	hub      *fanout.Hub
	handler  *httpapi.Handler
	channels *channel.Server
	reach    *reachMonitor
	probes   sync.Map // *shardProbe by shard index
	listener *httpstream.Listener

	revocations   *revocations.Log
	announcements *announcements.Relay

	admission *admission.Controller
	buffers   *admission.Budget
	// These are when the gateway last had no room for more devices, shared an outage, and shared it with all but silent peers. They, faults, partitions and balancer belong to updateChannels.
	busyTime, sharedOutageTime, silentPeersTime time.Time
	faults                                      faultDetector
	partitions                                  partitionDetector
	balancer                                    channelBalancer
}

// Run serves devices on runtime.HTTPListener until ctx ends, and then lets
// requests in progress finish.
func Run(ctx context.Context, runtime *node.Runtime) error {
	// The backends outlive ctx, because draining requests needs them.
	backendContext, stopBackends := context.WithCancel(context.WithoutCancel(ctx))
	g := newGateway(backendContext, runtime)
	defer g.files.Close()
	defer stopBackends()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.control.Run(backendContext) })
	group.Go(func() error { return g.control.AnnounceGateway(backendContext) })
	group.Go(func() error { return g.admission.Run(backendContext) })
	group.Go(func() error { return g.reach.run(backendContext) })
	group.Go(func() error { return g.channels.Run(backendContext) })
	group.Go(func() error { return g.closeUnverifiedStreams(backendContext) })
	group.Go(func() error { return g.recordWatchingDevices(backendContext) })
	group.Go(func() error { return g.revocations.Run(backendContext) })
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
			if err := g.control.WaitUntilAnnounced(ctx); err != nil {
				return err
			}
			if err := g.revocations.WaitUntilRepeated(ctx); err != nil {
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

// newGateway returns a gateway whose hub lives until ctx ends.
func newGateway(ctx context.Context, runtime *node.Runtime) *Gateway {
	g := &Gateway{
		runtime:  runtime,
		control:  agent.NewClient(runtime),
		listener: httpstream.NewListener(runtime.HTTPListener, runtime.HTTPTLS, httpstream.GetDefaultConnectionLimit()),
		buffers:  admission.NewBudget(func() int64 { return BufferSize.Get(runtime.Settings) }),
	}
	g.admission = admission.NewController(admission.Config{
		GetMaxRequests:   func() int64 { return int64(MaxRequests.Get(runtime.Settings)) },
		GetTargetLatency: func() time.Duration { return max(TargetLatency.Get(runtime.Settings), time.Millisecond) },
		GetDelay:         g.getQueueingDelay,
	})
	g.listener.Admission = g.admission
	shardPool := runtime.NewPool()
	g.shards = shard.NewClientWithListingPool(shardPool, runtime.NewPool(), g.control.Router(), func() shard.Cluster { return shard.NewCluster(g.control.Map()) })
	g.revocations = revocations.NewLog(runtime, g.control, g.control.Accounts, g.shards)
	g.control.Accounts.SetShardVersions(g.shards)
	g.reach = newReachMonitor(runtime, g.control, shardPool)
	servedShards := g.shards.WithReplayGate(g.revocations.WaitForShard).WithGroups(g.control.Accounts.GetUserGroups)
	g.files = files.NewService(runtime, g.control, servedShards, g.buffers)
	g.hub = g.newHub(ctx, servedShards)
	g.announcements = g.newAnnouncementRelay(ctx, servedShards)
	registerer := prometheus.WrapRegistererWithPrefix("tessera_gateway_", runtime.Metrics)
	g.handler = httpapi.NewHandler(httpapi.Config{
		Runtime: runtime, Metrics: registerer, Control: g.control, Shards: servedShards, Files: g.files, Hub: g.hub, Revocations: g.revocations,
		Admission: g.admission, Buffers: g.buffers, CheckStorage: g.reach.checkStorage, IsIsolated: g.isIsolated, IsInStorm: g.listener.IsInStorm,
		IsIsolatedFromAllShards: g.isIsolatedFromAllShards,
		Announcements:           g.announcements,
	})
	g.channels = g.handler.Channels()
	g.registerMetrics(registerer)
	return g
}
