package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// In each WatchdogInterval, a gateway that is slow or not ready sheds an eighth of its channels, and at least minShedCount.
	minShedCount, shedDivisor = 250, 8
	// One that is slow sheds them all if most peers have delays below maxUnloadedDelay, and so can take them at once.
	maxUnloadedDelay = 20 * time.Millisecond
	// A gateway keeps its devices at delays up to minShedDelay, which leaves a save within the SLO of 250 ms.
	// Each peer that has shed its own adds shedDelayStep, because its devices now load the remaining gateways.
	minShedDelay, shedDelayStep = 200 * time.Millisecond, 75 * time.Millisecond
	// No delay makes a gateway shed while 1/backoffLimitDivisor of the gateways, and at least minBackoffLimit, are in faultBackoff.
	minBackoffLimit, backoffLimitDivisor = 2, 4
	// While a gateway differs from the mean by a tenth and by minImbalance, those above the mean shed a fiftieth of their excess.
	minImbalance, imbalanceDivisor, balanceDivisor = 10, 10, 50
	// Younger channels stay, because their devices may reach no other gateway.
	minBalanceAge                    = 20 * time.Second
	minFaultBackoff, maxFaultBackoff = 30 * time.Second, 16 * time.Minute
	// Peers hear of an unconfirmed feed before this gateway acts on it, and that precedes the first error of a device.
	reportedFeedAge, unavailableFeedAge = 500 * time.Millisecond, time.Second
)

// gatewayLoad is what decides whether a gateway sends devices away.
type gatewayLoad struct {
	channelCount int
	// stallDelay is the delay from the process and from the round trips of probes. writeDelay is the mean time of small block writes.
	stallDelay, writeDelay time.Duration
	isReady, isCutOff      bool
	// lacksOnlyStorage is set if it is cut off, but reaches the metadata nodes.
	lacksOnlyStorage bool
}

// sheddingPlan sends request to count channels that are older than minAge.
type sheddingPlan struct {
	count   int
	minAge  time.Duration
	request devicewire.GoAway
	// isEvacuation replaces count and minAge with channel.Server.StartEvacuation.
	isEvacuation bool
}

// planShedding compares the gateway with peers, so that an overload of the whole cluster moves nothing.
func (l gatewayLoad) planShedding(peers latency.Table) sheddingPlan {
	maxDelay := computeMaxDelay(peers)
	// The round trip to a peer is left out, because it includes the stalls of this gateway.
	isStalled := l.stallDelay > maxDelay && isTrueOfMost(peers, func(peer latency.Measurement) bool { return latency.IsSlow(l.stallDelay, peer.Delay) })
	arePeersUnloaded := isTrueOfMost(peers, func(peer latency.Measurement) bool { return peer.Delay < maxUnloadedDelay })
	writingPeers := slices.DeleteFunc(slices.Clone(peers), func(peer latency.Measurement) bool { return peer.Gateway.GetWriteDelayNs() == 0 })
	hasSlowWrites := l.writeDelay > maxDelay && isTrueOfMost(writingPeers, func(peer latency.Measurement) bool {
		return latency.IsSlow(l.writeDelay, time.Duration(peer.Gateway.WriteDelayNs))
	})
	plan := sheddingPlan{count: l.channelCount, minAge: channel.MinShedAge, request: devicewire.GoAway{IsUrgent: isStalled || hasSlowWrites || l.isCutOff}}
	switch {
	case isStalled && arePeersUnloaded:
	case !isStalled && (l.lacksOnlyStorage || hasSlowWrites && !l.isCutOff):
		plan.isEvacuation = true
	case isStalled || !l.isReady && len(peers) > 0:
		plan.count = max(minShedCount, l.channelCount/shedDivisor)
	default:
		return l.planRebalancing(peers)
	}
	return plan
}

// computeMaxDelay returns the delay up to which a gateway keeps its devices, however fast peers are.
func computeMaxDelay(peers latency.Table) time.Duration {
	backoffCount := 0
	for _, peer := range peers {
		if peer.Gateway.GetHasFailedRecently() {
			backoffCount++
		}
	}
	if backoffCount >= max(minBackoffLimit, (len(peers)+1)/backoffLimitDivisor) {
		return math.MaxInt64
	}
	return minShedDelay + time.Duration(backoffCount)*shedDelayStep
}

// canTakeDevices excludes a peer in faultBackoff, whose delay is low only because it has no load.
func canTakeDevices(peer latency.Measurement) bool {
	return peer.Gateway.GetHasCapacity() && !peer.Gateway.HasFailedRecently
}

// isTrueOfMost reports whether most of the peers that answer can take devices and meet condition.
func isTrueOfMost(peers latency.Table, condition func(latency.Measurement) bool) bool {
	runningCount, matchingCount := 0, 0
	for _, peer := range peers {
		if peer.Gateway != nil {
			runningCount++
		}
		if canTakeDevices(peer) && condition(peer) {
			matchingCount++
		}
	}
	return 2*matchingCount > runningCount
}

// planRebalancing names the emptiest peer, because among many gateways few devices would choose it.
func (l gatewayLoad) planRebalancing(peers latency.Table) sheddingPlan {
	gatewayCount, totalCount := 1, l.channelCount
	var emptiest *latencypb.GatewayState
	for _, peer := range peers {
		if state := peer.Gateway; canTakeDevices(peer) && !latency.IsSlow(peer.Latency, 0) {
			gatewayCount, totalCount = gatewayCount+1, totalCount+int(state.ChannelCount)
			if emptiest == nil || state.ChannelCount < emptiest.ChannelCount {
				emptiest = state
			}
		}
	}
	mean := totalCount / gatewayCount
	excess, deficit := l.channelCount-mean, mean-int(emptiest.GetChannelCount())
	if excess <= 0 || max(excess, deficit) <= max(minImbalance, mean/imbalanceDivisor) {
		return sheddingPlan{}
	}
	return sheddingPlan{count: 1 + excess/balanceDivisor, minAge: minBalanceAge, request: devicewire.GoAway{URL: emptiest.Url}}
}

// faultBackoff keeps the devices away from a gateway that was slow or cut off, and that looks healthy without their load.
type faultBackoff struct {
	faultTime time.Time
	duration  time.Duration
}

// recordFault doubles the backoff if the gateway fails again soon after its devices have returned.
func (b *faultBackoff) recordFault(now time.Time) {
	if age := now.Sub(b.faultTime); age >= b.duration+maxFaultBackoff {
		b.duration = minFaultBackoff
	} else if age >= b.duration {
		b.duration = min(2*b.duration, maxFaultBackoff)
	}
	b.faultTime = now
}

func (b *faultBackoff) isActive(now time.Time) bool { return now.Sub(b.faultTime) < b.duration }

// isOutageShared reports whether this gateway lacks backends that every other gateway lacks too.
// A peer that does not answer may be on the other side of a partition, together with those backends.
func isOutageShared(unavailableBackends []uint32, peers latency.Table) bool {
	return len(unavailableBackends) > 0 && !slices.ContainsFunc(peers, func(peer latency.Measurement) bool {
		return peer.RoundTrip >= unavailableFeedAge || slices.ContainsFunc(unavailableBackends, func(backend uint32) bool {
			return !slices.Contains(peer.Gateway.GetUnavailableBackends(), backend)
		})
	})
}
