package gateway

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/gateway/httpapi"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

func TestGatewayDivertsOnlyToPeersThatAreClearlyFaster(t *testing.T) {
	const short, long = 10 * time.Millisecond, 100 * time.Millisecond
	fast, slow, idle, busy := newPeer(0, short, 100), newPeer(0, long, 100), newPeer(0, 0, 100), newPeer(0, short, 100)
	fast.Gateway.Url, busy.Gateway.HasCapacity = "fast", false
	for name, test := range map[string]struct {
		writeDelay time.Duration
		peers      latency.Table
		expected   []string
	}{
		"slow among fast peers":      {long, latency.Table{fast, slow, fast}, []string{"fast", "fast"}},
		"slow beside a dead peer":    {long, latency.Table{fast, {Latency: latency.Unreachable}}, []string{"fast"}},
		"slow beside idle peers":     {long, latency.Table{fast, idle, idle}, []string{"fast"}},
		"most peers are slow too":    {long, latency.Table{fast, slow, slow}, nil},
		"most peers are busy":        {long, latency.Table{fast, busy, busy}, nil},
		"no peer has written":        {long, latency.Table{idle}, nil},
		"slower by less than minLag": {short + minLag, latency.Table{fast}, nil},
		"slower by a small factor":   {long + 2*minLag, latency.Table{slow}, nil},
		"the only gateway":           {long, nil, nil},
	} {
		planner, now := diversionPlanner{}, time.Unix(1e9, 0)
		assert.Equal(t, test.expected, planner.updateTargets(now, test.writeDelay, test.peers), name)
		assert.Equal(t, test.expected != nil, planner.hasLaggedRecently(now), name)
		assert.Nil(t, planner.updateTargets(now.Add(diversionDuration), 0, test.peers), name)
		assert.False(t, planner.hasLaggedRecently(now.Add(lagMemory)), name)
	}
}

// simulateDiversion runs gateways whose delay is that of a queue, with 20% of noise, for 10 minutes.
// capacities are multiples of the initial load. It returns the final delays and the moves per device.
func simulateDiversion(seed uint64, capacities []float64) (delays []time.Duration, movesPerDevice float64) {
	const movesPerUpdate = 75
	random, startTime, moveCount := rand.New(rand.NewPCG(seed, 1)), time.Unix(1e9, 0), 0
	counts, planners := slices.Repeat([]int{modelChannelCount}, len(capacities)), make([]diversionPlanner, len(capacities))
	delays = make([]time.Duration, len(capacities))
	for now := startTime; now.Sub(startTime) < 10*time.Minute; now = now.Add(httpapi.WatchdogInterval) {
		reported := make(latency.Table, len(counts))
		for index, count := range counts {
			delays[index] = time.Duration(float64(8*time.Millisecond) / max(0.02, 1-float64(count)/modelChannelCount/capacities[index]))
			reported[index] = newPeer(0, time.Duration(float64(delays[index])*(1+0.2*random.Float64())), count)
			reported[index].Gateway.Url, reported[index].Gateway.HasCapacity = strconv.Itoa(index), !planners[index].hasLaggedRecently(now)
		}
		for index := range counts {
			moveDevices := func(count int, url string) {
				if target, err := strconv.Atoi(url); err == nil {
					count = min(count, counts[index])
					counts[index], counts[target], moveCount = counts[index]-count, counts[target]+count, moveCount+count
				}
			}
			peers := slices.Concat(reported[:index], reported[index+1:])
			for _, move := range planRebalancing(counts[index], 0, peers) {
				moveDevices(move.count, move.url)
			}
			if urls := planners[index].updateTargets(now, time.Duration(float64(delays[index])*(1-0.2*random.Float64())), peers); urls != nil {
				for range movesPerUpdate {
					moveDevices(1, urls[random.IntN(len(urls))])
				}
			}
		}
	}
	return delays, float64(moveCount) / float64(len(counts)*modelChannelCount)
}

func TestDiversionRelievesSlowGatewaysWithoutACascade(t *testing.T) {
	for seed := range uint64(3) {
		for _, capacity := range []float64{0.9, 1.1, 3} {
			_, movesPerDevice := simulateDiversion(seed, slices.Repeat([]float64{capacity}, modelGatewayCount))
			require.Zero(t, movesPerDevice, "equal gateways with capacity %v, seed %d", capacity, seed)
		}
		delays, movesPerDevice := simulateDiversion(seed, append(slices.Repeat([]float64{3}, modelGatewayCount-4), 0.5, 0.7, 0.9, 1.1))
		require.Less(t, slices.Max(delays), 100*time.Millisecond, "seed %d", seed)
		require.Less(t, movesPerDevice, 1.0, "seed %d", seed)
	}
}
