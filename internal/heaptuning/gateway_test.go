package heaptuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroomGrowsWithTheSaveRateUpToALimit(t *testing.T) {
	const liveBytes = 320_000_000
	require.Equal(t, 100, computeGatewayGCPercent(minHeapGoal/2, 0))
	require.Equal(t, minGatewayGCPercent, computeGatewayGCPercent(liveBytes, 0))
	require.Equal(t, 100, computeGatewayGCPercent(liveBytes, 2000))
	require.Equal(t, maxBusyGCPercent, computeGatewayGCPercent(liveBytes, 100_000))
}

func TestPeakRateSpansOneSecondAndThenDecays(t *testing.T) {
	var peak peakRate
	var rates []uint64
	for _, count := range []uint64{100, 400, 400, 400, 400, 400, 400} {
		rates = append(rates, peak.addSample(count, 0.5))
	}
	require.Equal(t, []uint64{100, 400, 400, 400, 300, 150, 75}, rates)
}
