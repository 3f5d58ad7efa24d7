package gateway

import (
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/gateway/channel"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// A gateway asks for no devices of its peers for busyMemory after it was last busy.
	busyMemory = 2 * time.Second
	// minAlarmChannelCount is the number of channels above which sending all of them away raises an alarm.
	minAlarmChannelCount = 50
	// minBalanceAge spares younger channels, because their devices may reach no other gateway.
	minBalanceAge = 20 * time.Second
)

// updateChannels is called in each WatchdogInterval, and when the cluster map changes.
func (g *Gateway) updateChannels(isDraining bool) (isReady bool) {
	g.channels.LossVersion.Store(g.control.Map().Losses.Version)
	now, peers, stallDelay := time.Now(), g.reach.peers.ListLatest(), g.channels.GetStallDelay()
	g.reach.stallDelay.Store(int64(stallDelay))
	lowestWriteDelay, highestWriteDelay := g.files.TakeWriteDelayRange()
	unavailable := g.listUnavailableBackends(unavailableFeedAge)
	lacksQuorum := g.partitions.detectMinoritySide(now, g.shards.GetRoutes().ListShards(), unavailable, g.reach.metadata.GetTable(), peers)
	health := gatewayHealth{
		stallDelay: stallDelay + g.reach.getLinkDelay(), writeDelay: lowestWriteDelay,
		isDraining: isDraining, isCutOff: g.reach.isCutOff.Load() || lacksQuorum, lacksOnlyStorage: g.reach.lacksOnlyStorage() && !lacksQuorum,
	}
	isReady = !isDraining && !health.isCutOff
	isInStorm := g.listener.IsInStorm()
	if g.admission.IsOverloaded() || isInStorm {
		g.busyTime = now
	}
	plan := g.balancer.updatePlan(now, isInStorm, int(g.channels.CountConnections()), lowestWriteDelay, g.reach.getBackendLatency(), peers)
	g.moveDevices(now, health, peers, plan)
	g.channels.SetDiversion(plan.diversionURLs)
	g.reach.state.Store(&latencypb.GatewayState{
		Url: g.runtime.URL, ChannelCount: uint32(g.channels.CountConnections()), WriteDelayNs: int64(highestWriteDelay),
		HasCapacity:         isReady && now.Sub(g.busyTime) > busyMemory && !g.balancer.diversion.hasLaggedRecently(now),
		HasFailedRecently:   g.faults.isInBackoff(now),
		UnavailableBackends: g.listUnavailableBackends(reportedFeedAge),
	})
	g.reportSharedOutage(now, isReady, unavailable, peers)
	return isReady
}

func (g *Gateway) moveDevices(now time.Time, health gatewayHealth, peers latency.Table, plan balancingPlan) {
	channelCount, wasInBackoff := int(g.channels.CountConnections()), g.faults.isInBackoff(now)
	current := g.faults.updateCondition(now, health, peers)
	switch request := (devicewire.GoAway{IsUrgent: current != conditionDraining}); current {
	case conditionHealthy:
		for _, move := range plan.moves {
			g.channels.Shed(move.count, minBalanceAge, devicewire.GoAway{URL: move.url})
		}
	case conditionDraining, conditionSavesFail:
		g.channels.StartEvacuation(request)
	case conditionAllFails:
		g.channels.Shed(channelCount, channel.MinShedAge, request)
	}
	if current >= conditionSavesFail && !wasInBackoff {
		g.runtime.Logger.Warn("sending devices to other gateways", "channel_count", channelCount, "stall_delay", health.stallDelay,
			"write_delay", health.writeDelay, "is_cut_off", health.isCutOff)
	}
	if current >= conditionSavesFail && channelCount > minAlarmChannelCount && !health.isDraining && !health.isCutOff {
		g.reach.lastShedding.Store(&shedding{time: now, delay: max(health.stallDelay, health.writeDelay)})
	}
}

// withdrawFromPeers follows the last updateChannels, so that no device is sent to a stopping gateway or told to stay there.
func (g *Gateway) withdrawFromPeers() {
	g.reach.state.Store(new(latencypb.GatewayState))
	g.channels.IsOutageShared.Store(false)
	g.channels.SilentGateways.Store(new(""))
}

// joinSiteGatewayURLs returns the value of devicewire.HeaderSiteGateways, which is empty in a cluster without sites.
func joinSiteGatewayURLs(current *clustermap.Map, site string) string {
	var urls []string
	for _, member := range current.ListNodes(clustermap.RoleGateway) {
		if site != "" && member.Site == site {
			urls = append(urls, member.URL)
		}
	}
	return strings.Join(urls, " ")
}
