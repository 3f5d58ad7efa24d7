package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// A gateway is slow once its own delay has exceeded the SLO of a save for minSlowTime, while its peers were much faster.
	// The time counts in proportion to the delay, so twice maxOwnDelay takes half as long.
	maxOwnDelay, minSlowTime = 250 * time.Millisecond, 2 * time.Second
	// A gateway that was slow or cut off looks healthy without its devices, so peers send it none for a time.
	minFaultBackoff, maxFaultBackoff = 30 * time.Second, 16 * time.Minute
	// While a gateway differs from the mean by a tenth, those above the mean shed a fiftieth of their excess in each update.
	imbalanceDivisor, balanceDivisor = 10, 50
	// Together they send a peer at most maxBalanceInflow devices in each update. It would take more for a mass reconnection, and defer their requests.
	maxBalanceInflow = 100
)

// gatewayHealth is what a gateway measures of itself.
type gatewayHealth struct {
	// stallDelay is from a process that keeps being stopped, and from its link. writeDelay is the mean time of small block writes.
	stallDelay, writeDelay time.Duration
	isDraining, isCutOff   bool
	// lacksOnlyStorage is set if it is cut off, but reaches the metadata nodes.
	lacksOnlyStorage bool
}

// condition decides whether a gateway's devices move.
type condition int

const (
	conditionHealthy condition = iota
	conditionDraining
	// With conditionSavesFail the gateway still delivers entries, so only the devices that save must move at once.
	conditionSavesFail
	conditionAllFails
)

// faultDetector compares a gateway with its peers, so that an overload of the whole cluster moves no device.
type faultDetector struct {
	updateTime, faultTime time.Time
	// slowTime is the evidence since the last update at which the gateway did not look slow.
	slowTime, backoff time.Duration
}

// updateCondition must be called several times a second.
func (d *faultDetector) updateCondition(now time.Time, health gatewayHealth, peers latency.Table) (current condition) {
	// The round trip to a peer is left out, because it includes the stalls of this gateway.
	isStalled := isSlowerThanPeers(health.stallDelay, peers, func(peer latency.Measurement) (time.Duration, bool) { return peer.Delay, true })
	hasSlowWrites := isSlowerThanPeers(health.writeDelay, peers, func(peer latency.Measurement) (time.Duration, bool) {
		return time.Duration(peer.Gateway.WriteDelayNs), peer.Gateway.WriteDelayNs > 0
	})
	if d.updateTime.IsZero() || !isStalled && !hasSlowWrites {
		d.slowTime = 0
	} else {
		d.slowTime += time.Duration(float64(now.Sub(d.updateTime)) * float64(max(health.stallDelay, health.writeDelay)) / float64(maxOwnDelay))
	}
	d.updateTime = now
	switch isSlow := d.slowTime >= minSlowTime; {
	case len(peers) == 0:
		return conditionHealthy
	case isSlow && isStalled || health.isCutOff && !health.lacksOnlyStorage:
		current = conditionAllFails
	case isSlow || health.isCutOff:
		current = conditionSavesFail
	case health.isDraining:
		return conditionDraining
	default:
		return conditionHealthy
	}
	// The backoff doubles if the gateway fails again soon after its devices have returned.
	if age := now.Sub(d.faultTime); age >= d.backoff+maxFaultBackoff {
		d.backoff = minFaultBackoff
	} else if age >= d.backoff {
		d.backoff = min(2*d.backoff, maxFaultBackoff)
	}
	d.faultTime = now
	return current
}

func (d *faultDetector) isInBackoff(now time.Time) bool { return now.Sub(d.faultTime) < d.backoff }

// isSlowerThanPeers reports whether two thirds of the running peers for which getDelay has a value can take devices and are much faster.
// That also ends a cascade, because a peer that has shed its devices can take none.
func isSlowerThanPeers(ownDelay time.Duration, peers latency.Table, getDelay func(latency.Measurement) (time.Duration, bool)) bool {
	comparedCount, fasterCount := 0, 0
	for _, peer := range peers {
		if peer.Gateway == nil {
			continue
		}
		if delay, isKnown := getDelay(peer); !canTakeDevices(peer) || isKnown && !latency.IsSlow(ownDelay, delay) {
			comparedCount++
		} else if isKnown {
			comparedCount, fasterCount = comparedCount+1, fasterCount+1
		}
	}
	return ownDelay > maxOwnDelay && fasterCount > 0 && 3*fasterCount >= 2*comparedCount
}

// canTakeDevices excludes a peer in its backoff, whose delay is low only because it has no load.
func canTakeDevices(peer latency.Measurement) bool {
	return peer.Gateway.GetHasCapacity() && !peer.Gateway.HasFailedRecently
}

// channelMove sends count devices to the gateway at url.
type channelMove struct {
	count int
	url   string
}

// planRebalancing returns devices to gateways that have restarted. It names the emptiest peers, because among many gateways few devices would choose them.
// It leaves out a peer whose latency is far above backendLatency, which is this gateway's own.
func planRebalancing(channelCount int, backendLatency time.Duration, peers latency.Table) (moves []channelMove) {
	var candidates []*latencypb.GatewayState
	totalCount := channelCount
	for _, peer := range peers {
		if canTakeDevices(peer) && !latency.IsSlow(peer.Latency, backendLatency) {
			candidates, totalCount = append(candidates, peer.Gateway), totalCount+int(peer.Gateway.ChannelCount)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *latencypb.GatewayState) int { return cmp.Compare(a.ChannelCount, b.ChannelCount) })
	mean := totalCount / (len(candidates) + 1)
	excess := channelCount - mean
	if excess <= 0 || max(excess, mean-int(candidates[0].ChannelCount)) <= max(imbalanceDivisor, mean/imbalanceDivisor) {
		return nil
	}
	totalExcess := excess
	for _, candidate := range candidates {
		totalExcess += max(int(candidate.ChannelCount)-mean, 0)
	}
	remainingCount, maxPeerCount := 1+excess/balanceDivisor, max(1, maxBalanceInflow*excess/totalExcess)
	for _, candidate := range candidates {
		if count := min(remainingCount, maxPeerCount); count > 0 && int(candidate.ChannelCount) <= mean {
			moves, remainingCount = append(moves, channelMove{count, candidate.Url}), remainingCount-count
		}
	}
	return moves
}
