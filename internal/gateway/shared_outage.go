package gateway

import (
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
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

// listSilentPeers returns the addresses of the peers that do not answer, if all others lack unavailableBackends too. It returns
// nil if this gateway lacks all its shards or most gateways. It is then probably cut off, and its devices should leave at once.
func listSilentPeers(unavailableBackends []uint32, shards []int, peers latency.Table) (addresses []string) {
	var responding latency.Table
	for _, peer := range peers {
		if peer.Gateway == nil || peer.RoundTrip >= unavailableFeedAge {
			addresses = append(addresses, peer.Address)
		} else {
			responding = append(responding, peer)
		}
	}
	if !hasAnyShard(shards, unavailableBackends) || len(addresses) > len(responding)+1 || !isOutageShared(unavailableBackends, responding) {
		return nil
	}
	return addresses
}

func hasAnyShard(shards []int, unavailableBackends []uint32) bool {
	return slices.ContainsFunc(shards, func(shardIndex int) bool { return !slices.Contains(unavailableBackends, uint32(shardIndex)+1) })
}

// joinGatewayURLs returns the payload of devicewire.KindSilentGateways for the gateways at addresses, which is empty if it would not fit a frame.
func joinGatewayURLs(current *clustermap.Map, addresses []string) string {
	var urls []string
	for _, member := range current.ListNodes(clustermap.RoleGateway) {
		if slices.Contains(addresses, member.Address) {
			urls = append(urls, member.URL)
		}
	}
	if joined := strings.Join(urls, " "); len(joined) <= devicewire.MaxPayloadSize {
		return joined
	}
	return ""
}

// reportSharedOutage tells the devices whether, and where, another gateway could serve what this one lacks.
func (g *Gateway) reportSharedOutage(now time.Time, isReady bool, unavailableBackends []uint32, peers latency.Table) {
	if isOutageShared(unavailableBackends, peers) {
		g.sharedOutageTime = now
	}
	g.channels.IsOutageShared.Store(isReady && now.Sub(g.sharedOutageTime) < sharedOutageMemory)
	if addresses := listSilentPeers(unavailableBackends, g.shards.GetRoutes().ListShards(), peers); isReady && len(addresses) > 0 {
		g.silentPeersTime = now
		g.channels.SilentGateways.Store(new(joinGatewayURLs(g.control.Map(), addresses)))
	} else if !isReady || now.Sub(g.silentPeersTime) >= sharedOutageMemory {
		g.channels.SilentGateways.Store(new(""))
	}
}
