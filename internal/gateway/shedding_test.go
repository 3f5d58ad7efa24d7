package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

func newPeer(delay, writeDelay time.Duration, channelCount int) latency.Measurement {
	return latency.Measurement{Latency: delay + time.Millisecond, Delay: delay, Gateway: &latencypb.GatewayState{
		HasCapacity: true, ChannelCount: uint32(channelCount), WriteDelayNs: int64(writeDelay),
	}}
}

func TestGatewayShedsOnlyWhatItsPeersServeBetter(t *testing.T) {
	const long, short = 300 * time.Millisecond, 5 * time.Millisecond
	fast, slow, busy, empty := newPeer(0, short, 6000), newPeer(long, long, 6000), newPeer(25*time.Millisecond, short, 6000), newPeer(0, 0, 0)
	draining, failed, dead := newPeer(0, 0, 0), newPeer(0, 0, 0), latency.Measurement{Latency: latency.Unreachable}
	draining.Gateway.HasCapacity, failed.Gateway.HasFailedRecently = false, true
	healthy := gatewayLoad{channelCount: 6000, writeDelay: short, isReady: true}
	stalled, saturated := gatewayLoad{channelCount: 6000, stallDelay: long, isReady: true}, gatewayLoad{channelCount: 6000, writeDelay: long, isReady: true}
	for name, test := range map[string]struct {
		own           gatewayLoad
		peers         latency.Table
		expectedCount int
		isUrgent      bool
	}{
		"balanced":                         {healthy, latency.Table{fast, fast}, 0, false},
		"stalled alone":                    {stalled, latency.Table{fast, fast, slow}, 6000, true},
		"stalled beside dead peers":        {stalled, latency.Table{fast, dead, dead}, 6000, true},
		"stalled beside busy peers":        {stalled, latency.Table{busy, busy, slow}, 750, true},
		"delayed within the SLO":           {gatewayLoad{channelCount: 6000, stallDelay: 85 * time.Millisecond, writeDelay: 85 * time.Millisecond, isReady: true}, latency.Table{fast, fast}, 0, false},
		"stalled after one peer shed":      {stalled, latency.Table{fast, fast, failed}, 6000, true},
		"stalled after two peers shed":     {stalled, latency.Table{fast, failed, failed}, 0, false},
		"slow writes after two peers shed": {saturated, latency.Table{fast, failed, failed}, 0, false},
		"only an emptied peer is faster":   {stalled, latency.Table{fast, slow, failed}, 0, false},
		"a quarter is in backoff":          {gatewayLoad{channelCount: 6000, stallDelay: time.Second, isReady: true}, slices.Repeat(latency.Table{fast, fast, fast, failed}, 4), 0, false},
		"cut off after two peers shed":     {gatewayLoad{channelCount: 100, isCutOff: true}, latency.Table{fast, failed, failed}, minShedCount, true},
		"cluster is overloaded":            {stalled, latency.Table{fast, slow, slow}, 0, false},
		"slow writes alone":                {saturated, latency.Table{fast, fast, fast}, 6000, true},
		"slow writes beside an empty peer": {saturated, latency.Table{fast, empty}, 6000, true},
		"slow writes everywhere":           {saturated, latency.Table{newPeer(0, long/2, 6000), newPeer(0, long, 6000), fast}, 0, false},
		"peers without writes":             {saturated, latency.Table{newPeer(0, 0, 6000)}, 0, false},
		"draining":                         {gatewayLoad{channelCount: 100}, latency.Table{fast}, minShedCount, false},
		"cut off":                          {gatewayLoad{channelCount: 100, isCutOff: true}, latency.Table{dead}, minShedCount, true},
		"cut off from storage":             {gatewayLoad{channelCount: 100, isCutOff: true, lacksOnlyStorage: true}, latency.Table{fast}, 100, true},
		"the only gateway":                 {gatewayLoad{channelCount: 100, stallDelay: time.Second}, nil, 0, false},
		"a peer has restarted":             {healthy, latency.Table{fast, fast, empty}, 31, false},
		"a peer is draining":               {healthy, latency.Table{fast, fast, draining}, 0, false},
		"a peer has shed its devices":      {healthy, latency.Table{fast, fast, failed}, 0, false},
	} {
		plan := test.own.planShedding(test.peers)
		assert.Equal(t, test.expectedCount, plan.count, name)
		assert.Equal(t, test.isUrgent, plan.request.IsUrgent, name)
		assert.Equal(t, name == "slow writes alone" || name == "slow writes beside an empty peer" || name == "cut off from storage", plan.isEvacuation, name)
	}
}

func TestChannelsAreEvenAMinuteAfterARollingRestart(t *testing.T) {
	for _, size := range [][2]int{{2, 200}, {4, 3048}, {8, 60_000}, {24, 60_000}} {
		gatewayCount, deviceCount := size[0], size[1]
		random, counts := rand.New(rand.NewPCG(1, 1)), make([]int, gatewayCount)
		for range deviceCount {
			counts[random.IntN(gatewayCount)]++
		}
		for restarted := range counts {
			for ; counts[restarted] > 0; counts[restarted]-- {
				counts[(restarted+1+random.IntN(gatewayCount-1))%gatewayCount]++
			}
		}
		movedCount := 0
		for range (time.Minute - minBalanceAge) / httpapi.WatchdogInterval {
			var reported latency.Table
			for index, count := range counts {
				reported = append(reported, newPeer(0, 0, count))
				reported[index].Gateway.Url = fmt.Sprint(index)
			}
			for index := range counts {
				plan := gatewayLoad{channelCount: counts[index], isReady: true}.planShedding(slices.Concat(reported[:index], reported[index+1:]))
				if target := slices.IndexFunc(reported, func(peer latency.Measurement) bool { return peer.Gateway.Url == plan.request.URL }); target >= 0 {
					counts[index], counts[target], movedCount = counts[index]-plan.count, counts[target]+plan.count, movedCount+plan.count
				}
			}
		}
		for _, count := range counts {
			require.InEpsilon(t, deviceCount/gatewayCount, count, 0.2, "%v", counts)
		}
		require.Less(t, movedCount, deviceCount/2, "%d gateways", gatewayCount)
	}
}

func TestBackoffOfAGatewayDoublesWithEachFaultAndIsForgotten(t *testing.T) {
	var backoff faultBackoff
	now := time.Unix(1e9, 0)
	for _, expected := range []time.Duration{minFaultBackoff, 2 * minFaultBackoff, 4 * minFaultBackoff} {
		backoff.recordFault(now)
		backoff.recordFault(now) // The same fault lasts.
		now = now.Add(expected)
		require.True(t, backoff.isActive(now.Add(-time.Second)))
		require.False(t, backoff.isActive(now))
	}
	backoff.recordFault(now.Add(maxFaultBackoff))
	require.Equal(t, minFaultBackoff, backoff.duration)
}

func TestOutageIsSharedOnlyIfEveryPeerReportsIt(t *testing.T) {
	newPeerWithout := func(backends ...uint32) latency.Measurement {
		return latency.Measurement{Gateway: &latencypb.GatewayState{UnavailableBackends: backends}}
	}
	silent := newPeerWithout(2)
	silent.RoundTrip = latency.Unreachable
	assert.True(t, isOutageShared([]uint32{2}, latency.Table{newPeerWithout(2), newPeerWithout(0, 2)}))
	assert.True(t, isOutageShared([]uint32{2}, nil))
	assert.False(t, isOutageShared(nil, latency.Table{newPeerWithout(2)}))
	assert.False(t, isOutageShared([]uint32{0, 2}, latency.Table{newPeerWithout(2), newPeerWithout(0, 2)}))
	assert.False(t, isOutageShared([]uint32{2}, latency.Table{newPeerWithout(2), silent}))
	assert.False(t, isOutageShared([]uint32{2}, latency.Table{newPeerWithout(2), {}}))
}
