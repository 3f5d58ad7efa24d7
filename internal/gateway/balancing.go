package gateway

import (
	"time"

	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

// channelBalancer plans the moves of devices that only improve latency, as opposed to those that a fault requires.
type channelBalancer struct {
	diversion diversionPlanner
	stormTime time.Time
	// moveTime is when moves were last planned. Changes of the cluster map cause further updates, which move no device.
	moveTime time.Time
}

// balancingPlan makes moves, and sends the devices that make requests to diversionURLs.
type balancingPlan struct {
	moves         []channelMove
	diversionURLs []string
}

// updatePlan moves no device during a mass reconnection. Channel counts and delays then change faster than peers report them,
// and the only channels old enough to move are those that stayed connected, which would wait behind the handshakes of the rest.
func (b *channelBalancer) updatePlan(now time.Time, isInStorm bool, channelCount int, writeDelay, backendLatency time.Duration, peers latency.Table) (plan balancingPlan) {
	if isInStorm {
		b.stormTime = now
	}
	if now.Sub(b.stormTime) >= busyMemory {
		if now.Sub(b.moveTime) >= httpapi.WatchdogInterval {
			plan.moves, b.moveTime = planRebalancing(channelCount, backendLatency, peers), now
		}
		plan.diversionURLs = b.diversion.updateTargets(now, writeDelay, peers)
	}
	return plan
}
