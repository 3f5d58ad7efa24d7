package gateway

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency"
)

const (
	// Peers hear of an unconfirmed feed before this gateway acts on it, and that precedes the first error of a device.
	reportedFeedAge, unavailableFeedAge = 500 * time.Millisecond, time.Second
	// An outage counts as shared for sharedOutageMemory longer, because the gateways do not see its end at once.
	sharedOutageMemory = time.Second
)

// listUnavailableBackends returns the value of GatewayState.unavailable_backends.
func (g *Gateway) listUnavailableBackends(maxFeedAge time.Duration) (backends []uint32) {
	if !g.reach.reachesWriteSet() {
		backends = append(backends, 0)
	}
	for _, shardIndex := range g.shards.GetRoutes().ListShards() {
		if g.hub.GetFeedAge(shardIndex) >= maxFeedAge {
			backends = append(backends, uint32(shardIndex)+1)
		}
	}
	return backends
}

// isOutageShared reports whether this gateway lacks backends that every other gateway lacks too.
// A peer that does not answer may be on the other side of a partition, together with those backends.
func isOutageShared(unavailableBackends []uint32, peers latency.Table) bool {
	return len(unavailableBackends) > 0 && !slices.ContainsFunc(peers, func(peer latency.Measurement) bool {
		return peer.RoundTrip >= unavailableFeedAge || slices.ContainsFunc(unavailableBackends, func(backend uint32) bool {
			return !slices.Contains(peer.Gateway.GetUnavailableBackends(), backend)
		})
	})
}
