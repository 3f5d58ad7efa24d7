package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// shardProbe detects a gateway that receives a shard's feed but cannot send. It
// makes round trips only while some request is stalled.
type shardProbe struct {
	requests chan struct{}

	mu        sync.Mutex
	startTime time.Time // of the unanswered round trip, or zero
}

func (g *Gateway) getProbe(shardIndex int) *shardProbe {
	probe, isFound := g.probes.Load(shardIndex)
	if !isFound {
		probe, _ = g.probes.LoadOrStore(shardIndex, &shardProbe{requests: make(chan struct{})})
	}
	return probe.(*shardProbe)
}

// isIsolated reports whether the shard is unreachable in either direction.
func (g *Gateway) isIsolated(shardIndex int) bool {
	probe := g.getProbe(shardIndex)
	wait.SendSignal(probe.requests)
	probe.mu.Lock()
	defer probe.mu.Unlock()
	// The stalled request had waited for WatchdogInterval when it started the probe.
	isUnanswered := !probe.startTime.IsZero() && time.Since(probe.startTime) >= httpapi.IsolationTimeout-httpapi.WatchdogInterval
	return isUnanswered || g.hub.GetFeedAge(shardIndex) >= httpapi.IsolationTimeout
}

// isIsolatedFromAllShards asks about every shard, because the first question about a shard starts its probe.
func (g *Gateway) isIsolatedFromAllShards() bool {
	isIsolated := true
	for _, shardIndex := range g.shards.GetRoutes().ListShards() {
		isIsolated = g.isIsolated(shardIndex) && isIsolated
	}
	return isIsolated
}

func (p *shardProbe) run(ctx context.Context, shards *shard.Client, shardIndex int) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.requests:
		}
		p.setStartTime(time.Now())
		shards.ProbeShard(ctx, shardIndex)
		p.setStartTime(time.Time{})
	}
}

func (p *shardProbe) setStartTime(startTime time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.startTime = startTime
}
