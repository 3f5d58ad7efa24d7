package gateway

import (
	"time"

	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// A gateway asks for no devices of its peers for busyMemory after it was last busy.
	busyMemory = 2 * time.Second
	// minAlarmChannelCount is the number of channels above which sending all of them away raises an alarm.
	minAlarmChannelCount = 50
	// An outage counts as shared for sharedOutageMemory longer, because the gateways do not see its end at once.
	sharedOutageMemory = time.Second
)

// updateChannels is called in each WatchdogInterval, and when the cluster map changes.
func (g *Gateway) updateChannels(isReady bool) {
	g.channels.LossVersion.Store(g.control.Map().Losses.Version)
	now, peers, stallDelay := time.Now(), g.reach.peers.ListLatest(), g.channels.GetStallDelay()
	g.reach.stallDelay.Store(int64(stallDelay))
	lowestWriteDelay, highestWriteDelay := g.files.TakeWriteDelayRange()
	load := gatewayLoad{
		channelCount: int(g.channels.CountConnections()), stallDelay: stallDelay + g.reach.getLinkDelay(), writeDelay: lowestWriteDelay,
		isReady: isReady, isCutOff: g.reach.isCutOff.Load(), lacksOnlyStorage: g.reach.lacksOnlyStorage(),
	}
	plan := load.planShedding(peers)
	if plan.isEvacuation {
		g.channels.StartEvacuation()
	} else if plan.count > 0 {
		g.channels.Shed(plan.count, plan.minAge, plan.request)
	}
	if plan.request.IsUrgent {
		if !g.backoff.isActive(now) {
			g.runtime.Logger.Warn("sending devices to other gateways", "channel_count", load.channelCount, "stall_delay", stallDelay,
				"link_delay", load.stallDelay-stallDelay, "write_delay", load.writeDelay, "is_cut_off", load.isCutOff)
		}
		g.backoff.recordFault(now)
		if plan.count == load.channelCount && plan.count > minAlarmChannelCount && isReady {
			g.reach.lastShedding.Store(&shedding{time: now, delay: max(load.stallDelay, load.writeDelay)})
		}
	}
	if g.admission.IsOverloaded() || g.listener.IsInStorm() {
		g.busyTime = now
	}
	g.reach.state.Store(&latencypb.GatewayState{
		Url: g.runtime.URL, ChannelCount: uint32(load.channelCount), WriteDelayNs: int64(highestWriteDelay),
		HasCapacity: isReady && now.Sub(g.busyTime) > busyMemory, HasFailedRecently: g.backoff.isActive(now),
		UnavailableBackends: g.listUnavailableBackends(reportedFeedAge),
	})
	unavailable := g.listUnavailableBackends(unavailableFeedAge)
	if isOutageShared(unavailable, peers) {
		g.sharedOutageTime = now
	}
	g.channels.IsOutageShared.Store(isReady && now.Sub(g.sharedOutageTime) < sharedOutageMemory)
}

// withdrawFromPeers follows the last updateChannels, so that no device is sent to a stopping gateway or told to stay there.
func (g *Gateway) withdrawFromPeers() {
	g.reach.state.Store(new(latencypb.GatewayState))
	g.channels.IsOutageShared.Store(false)
}

// listUnavailableBackends returns the value of GatewayState.unavailable_backends.
func (g *Gateway) listUnavailableBackends(maxFeedAge time.Duration) (backends []uint32) {
	if !g.reach.reachesWriteSet() {
		backends = append(backends, 0)
	}
	for shardIndex := range g.probes {
		if g.hub.GetFeedAge(shardIndex) >= maxFeedAge {
			backends = append(backends, uint32(shardIndex)+1)
		}
	}
	return backends
}
