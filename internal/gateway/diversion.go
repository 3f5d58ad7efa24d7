package gateway

import (
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency"
)

const (
	// A peer is faster if the gateway's small writes take lagFactor times as long as the peer's, and minLag longer.
	lagFactor, minLag = 1.5, 20 * time.Millisecond
	// A gateway diverts devices for diversionDuration after it last lagged, and takes none from its peers for lagMemory.
	diversionDuration, lagMemory = time.Second, 30 * time.Second
)

// diversionPlanner finds the peers to which a gateway on a slow or crowded machine sends the devices that make requests.
// Each move lowers its delay, so it keeps the load that it serves as fast as they do. See journal/diversion.md.
type diversionPlanner struct {
	lagTime time.Time
	urls    []string
}

// updateTargets returns the URLs of the faster peers if they are at least half of all peers, and otherwise nil.
// writeDelay is the gateway's lowest recent mean and peers report their highest, so noise favours staying.
func (p *diversionPlanner) updateTargets(now time.Time, writeDelay time.Duration, peers latency.Table) []string {
	var fasterURLs []string
	comparedCount := 0
	for _, peer := range peers {
		peerDelay := time.Duration(peer.Gateway.GetWriteDelayNs())
		if peer.Gateway == nil || peerDelay == 0 && canTakeDevices(peer) {
			continue
		}
		if comparedCount++; canTakeDevices(peer) && writeDelay > max(time.Duration(lagFactor*float64(peerDelay)), peerDelay+minLag) {
			fasterURLs = append(fasterURLs, peer.Gateway.Url)
		}
	}
	if len(fasterURLs) > 0 && 2*len(fasterURLs) >= comparedCount {
		p.lagTime, p.urls = now, fasterURLs
	} else if now.Sub(p.lagTime) >= diversionDuration {
		p.urls = nil
	}
	return p.urls
}

func (p *diversionPlanner) hasLaggedRecently(now time.Time) bool {
	return now.Sub(p.lagTime) < lagMemory
}
