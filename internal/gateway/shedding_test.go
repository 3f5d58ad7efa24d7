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
	healthy, stalled, saturated := gatewayHealth{writeDelay: short}, gatewayHealth{stallDelay: long}, gatewayHealth{writeDelay: long}
	for name, test := range map[string]struct {
		own      gatewayHealth
		peers    latency.Table
		expected condition
	}{
		"healthy":                          {healthy, latency.Table{fast, fast}, conditionHealthy},
		"stalled alone":                    {stalled, latency.Table{fast, fast, slow}, conditionAllFails},
		"stalled beside dead peers":        {stalled, latency.Table{fast, dead, dead}, conditionAllFails},
		"stalled beside busy peers":        {stalled, latency.Table{busy, busy, slow}, conditionAllFails},
		"delayed within the SLO":           {gatewayHealth{stallDelay: maxOwnDelay, writeDelay: maxOwnDelay}, latency.Table{fast, fast}, conditionHealthy},
		"stalled after one peer shed":      {stalled, latency.Table{fast, fast, failed}, conditionAllFails},
		"stalled after two peers shed":     {stalled, latency.Table{fast, failed, failed}, conditionHealthy},
		"slow writes after two peers shed": {saturated, latency.Table{fast, failed, failed}, conditionHealthy},
		"only an emptied peer is faster":   {stalled, latency.Table{fast, slow, failed}, conditionHealthy},
		"only a draining peer is faster":   {stalled, latency.Table{draining}, conditionHealthy},
		"over a third is in backoff":       {gatewayHealth{stallDelay: time.Second}, slices.Repeat(latency.Table{fast, fast, fast, failed, failed}, 3), conditionHealthy},
		"cut off after two peers shed":     {gatewayHealth{isCutOff: true}, latency.Table{fast, failed, failed}, conditionAllFails},
		"cluster is overloaded":            {stalled, latency.Table{fast, slow, slow}, conditionHealthy},
		"slow writes alone":                {saturated, latency.Table{fast, fast, fast}, conditionSavesFail},
		"slow writes beside an empty peer": {saturated, latency.Table{fast, empty}, conditionSavesFail},
		"slow writes everywhere":           {saturated, latency.Table{newPeer(0, long/2, 6000), newPeer(0, long, 6000), fast}, conditionHealthy},
		"peers without writes":             {saturated, latency.Table{newPeer(0, 0, 6000)}, conditionHealthy},
		"draining":                         {gatewayHealth{isDraining: true}, latency.Table{fast}, conditionDraining},
		"cut off":                          {gatewayHealth{isCutOff: true}, latency.Table{dead}, conditionAllFails},
		"cut off from storage":             {gatewayHealth{isCutOff: true, lacksOnlyStorage: true}, latency.Table{fast}, conditionSavesFail},
		"the only gateway":                 {gatewayHealth{stallDelay: time.Second, isDraining: true}, nil, conditionHealthy},
	} {
		detector, now := faultDetector{}, time.Unix(1e9, 0)
		detector.updateCondition(now, healthy, test.peers)
		assert.Equal(t, test.expected, detector.updateCondition(now.Add(minSlowTime), test.own, test.peers), name)
	}
	for name, test := range map[string]struct {
		peer          latency.Measurement
		expectedCount int
	}{"is balanced": {fast, 0}, "has restarted": {empty, 31}, "is draining": {draining, 0}, "has shed its devices": {failed, 0}} {
		moveCount := 0
		for _, move := range planRebalancing(6000, 0, latency.Table{fast, fast, test.peer}) {
			moveCount += move.count
		}
		assert.Equal(t, test.expectedCount, moveCount, "a peer %s", name)
	}
}

func TestShortDelaysMoveNoDevice(t *testing.T) {
	detector, now, peers := faultDetector{}, time.Unix(1e9, 0), latency.Table{newPeer(0, time.Millisecond, 100)}
	for index := range 30 {
		delay := time.Duration(index%5) * 150 * time.Millisecond
		now = now.Add(httpapi.WatchdogInterval)
		require.Equal(t, conditionHealthy, detector.updateCondition(now, gatewayHealth{stallDelay: delay, writeDelay: delay}, peers))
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
				for _, move := range planRebalancing(counts[index], 0, slices.Concat(reported[:index], reported[index+1:])) {
					target := slices.IndexFunc(reported, func(peer latency.Measurement) bool { return peer.Gateway.Url == move.url })
					counts[index], counts[target], movedCount = counts[index]-move.count, counts[target]+move.count, movedCount+move.count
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
	detector, now := faultDetector{}, time.Unix(1e9, 0)
	recordFault := func(now time.Time) { detector.updateCondition(now, gatewayHealth{isCutOff: true}, latency.Table{{}}) }
	for _, expected := range []time.Duration{minFaultBackoff, 2 * minFaultBackoff, 4 * minFaultBackoff} {
		recordFault(now)
		recordFault(now) // The same fault lasts.
		now = now.Add(expected)
		require.True(t, detector.isInBackoff(now.Add(-time.Second)))
		require.False(t, detector.isInBackoff(now))
	}
	recordFault(now.Add(maxFaultBackoff))
	require.Equal(t, minFaultBackoff, detector.backoff)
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

func TestSilentPeersAreNamedOnlyIfAllOthersShareAPartialOutage(t *testing.T) {
	shards, lacksShard1 := []int{0, 1}, []uint32{2}
	sharing, healthy := latency.Measurement{Gateway: &latencypb.GatewayState{UnavailableBackends: []uint32{1, 2}}}, latency.Measurement{Gateway: &latencypb.GatewayState{}}
	down, late := latency.Measurement{Address: "down"}, latency.Measurement{Address: "late", RoundTrip: latency.Unreachable, Gateway: healthy.Gateway}
	assert.Equal(t, []string{"down", "late"}, listSilentPeers(lacksShard1, shards, latency.Table{down, sharing, late}))
	assert.Equal(t, []string{"down"}, listSilentPeers(lacksShard1, shards, latency.Table{down}))
	assert.Empty(t, listSilentPeers(nil, shards, latency.Table{down, sharing}), "there is no outage")
	assert.Empty(t, listSilentPeers(lacksShard1, shards, latency.Table{down, sharing, healthy}), "a peer has the shard")
	assert.Empty(t, listSilentPeers([]uint32{1, 2}, shards, latency.Table{down, sharing}), "the gateway has no shard")
	assert.Empty(t, listSilentPeers(lacksShard1, shards, latency.Table{down, late}), "most gateways are silent")
}
