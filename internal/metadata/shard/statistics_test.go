package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMedianIDGivesTheMostEvenDivision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		weights := make([]uint64, random.IntN(40))
		for index := range weights {
			weights[index] = random.Uint64N(1 << random.IntN(12))
		}
		summary := summarizeWeights(func(yield func(namespace, weight uint64) bool) {
			for index, weight := range weights {
				if !yield(uint64(index), weight) {
					return
				}
			}
		})
		getLighterPart := func(medianID uint64) (lowerWeight uint64) {
			for _, weight := range weights[:medianID] {
				lowerWeight += weight
			}
			return min(lowerWeight, summary.totalWeight-lowerWeight)
		}
		var bestPart uint64
		for index := range weights {
			bestPart = max(bestPart, getLighterPart(uint64(index)))
		}
		if require.Equal(t, bestPart > 0, summary.medianID != nil, weights); bestPart > 0 {
			require.Equal(t, bestPart, getLighterPart(*summary.medianID), weights)
		}
		descending := slices.Sorted(slices.Values(weights))
		slices.Reverse(descending)
		require.Len(t, summary.heaviest, min(len(weights), maxListedNamespaceCount))
		for rank, listed := range summary.heaviest {
			require.Equal(t, descending[rank], weights[listed.namespace])
		}
	}
}

func TestLoadIsReportedOnlyForAWholeWindowOfOneLeaderAndRange(t *testing.T) {
	var meter loadMeter
	period, start := loadPeriod{term: 3}, time.Now()
	meter.updateWindow(period, start, time.Minute)
	meter.recordBatch([]pendingCommand{{namespace: 10, cost: 9}, {namespace: 20, cost: 9}, {namespace: 20, cost: 18}, {namespace: gcQueue, cost: 8192}})
	meter.updateWindow(period, start.Add(loadWindow/2), time.Minute)
	require.Zero(t, meter.getLastWindow(period).WindowNs)

	meter.updateWindow(period, start.Add(loadWindow), time.Minute+loadWindow/4)
	window := meter.getLastWindow(period)
	require.InDelta(t, 3/loadWindow.Seconds(), window.CommandsPerSecond, 1e-9)
	require.InDelta(t, 0.25, window.Utilization, 1e-9)
	require.EqualValues(t, 20, window.BusiestNamespaces[0].Namespace)
	require.InDelta(t, 0.75, window.BusiestNamespaces[0].LoadShare, 1e-9)

	period.childCount++
	require.Zero(t, meter.getLastWindow(period).WindowNs)
	meter.updateWindow(period, start.Add(2*loadWindow), time.Minute+loadWindow)
	require.Zero(t, meter.getLastWindow(period).WindowNs)
}
