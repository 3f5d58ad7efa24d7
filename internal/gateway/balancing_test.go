package gateway

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

func TestNoDeviceIsBalancedDuringAMassReconnection(t *testing.T) {
	peer := newPeer(0, 10*time.Millisecond, 100)
	peer.Gateway.Url = "peer"
	balancer, startTime := channelBalancer{}, time.Unix(1e9, 0)
	updatePlan := func(elapsed time.Duration, isInStorm bool) balancingPlan {
		return balancer.updatePlan(startTime.Add(elapsed), isInStorm, 1100, 100*time.Millisecond, 0, latency.Table{peer})
	}
	expected := balancingPlan{moves: []channelMove{{11, "peer"}}, diversionURLs: []string{"peer"}}
	require.Equal(t, expected, updatePlan(0, false))
	require.Zero(t, updatePlan(time.Millisecond, true))
	require.Zero(t, updatePlan(busyMemory, false), "the peers' reports are from the storm")
	require.Equal(t, expected, updatePlan(time.Millisecond+busyMemory, false))
}

func TestRestartedGatewayGetsDevicesIfAllGatewaysAreFarFromTheBackends(t *testing.T) {
	const backendLatency = 100 * time.Millisecond
	restarted := newPeer(0, 0, 0)
	restarted.Latency = backendLatency
	require.NotEmpty(t, planRebalancing(6000, backendLatency, latency.Table{restarted}))
	require.Empty(t, planRebalancing(6000, time.Millisecond, latency.Table{restarted}), "only the restarted gateway is far from the backends")
}

func TestEachGatewayOfAReturnedSiteGetsABoundedNumberOfDevices(t *testing.T) {
	const siteGatewayCount, senderCount = 3, 6
	peers := slices.Repeat(latency.Table{newPeer(0, 0, 7500)}, senderCount-1)
	for index := range siteGatewayCount {
		returned := newPeer(0, 0, 0)
		returned.Gateway.Url = strconv.Itoa(index)
		peers = append(peers, returned)
	}
	balancer, startTime, inflowByURL := channelBalancer{}, time.Unix(1e9, 0), map[string]int{}
	// The cluster map changes every 10 ms.
	for elapsed := time.Duration(0); elapsed < httpapi.WatchdogInterval; elapsed += 10 * time.Millisecond {
		for _, move := range balancer.updatePlan(startTime.Add(elapsed), false, 7500, 0, 0, peers).moves {
			inflowByURL[move.url] += senderCount * move.count
		}
	}
	require.Len(t, inflowByURL, siteGatewayCount)
	for url, inflow := range inflowByURL {
		require.LessOrEqual(t, inflow, maxBalanceInflow, "gateway %s", url)
	}
}
