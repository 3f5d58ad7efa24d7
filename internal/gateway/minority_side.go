package gateway

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency"
)

// minoritySideDelay spans two updates.
const minoritySideDelay = 300 * time.Millisecond

// partitionDetector finds that a gateway is cut off together with some metadata nodes, as in the partition of a site.
// Their latency is then normal, so reachMonitor sees no fault.
type partitionDetector struct {
	// majorityTime is the last update without evidence of the minority side.
	majorityTime time.Time
}

// detectMinoritySide reports whether this gateway has lacked every shard and a majority of the metadata nodes for
// peerReportDelay, while another gateway has a shard, or at most half of the gateways are on this side.
// In the second case it needs no peer's report, and only minoritySideDelay if the metadata nodes of its own side answer.
func (d *partitionDetector) detectMinoritySide(now time.Time, shards []int, unavailableBackends []uint32, metadata, peers latency.Table) bool {
	hasFewPeers := len(peers) > 0 && 2*(countResponding(peers)+1) <= len(peers)+1
	isBetterElsewhere := hasFewPeers || slices.ContainsFunc(peers, func(peer latency.Measurement) bool {
		return isResponding(peer) && peer.Gateway.GetUrl() != "" && hasAnyShard(shards, peer.Gateway.UnavailableBackends)
	})
	if d.majorityTime.IsZero() || hasAnyShard(shards, unavailableBackends) || 2*countResponding(metadata) > len(metadata) || !isBetterElsewhere {
		d.majorityTime = now
	}
	if hasFewPeers && countResponding(metadata) > 0 {
		return now.Sub(d.majorityTime) >= minoritySideDelay
	}
	return now.Sub(d.majorityTime) >= peerReportDelay
}

func isResponding(node latency.Measurement) bool { return node.RoundTrip < cutOffLatency }

func countResponding(nodes latency.Table) (count int) {
	for _, node := range nodes {
		if isResponding(node) {
			count++
		}
	}
	return count
}
