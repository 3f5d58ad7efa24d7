package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroomGrowsWithTheSaveRateUpToALimit(t *testing.T) {
	const liveBytes = 400 << 20
	require.Equal(t, minGCPercent, computeGCPercent(liveBytes, 0))
	require.Equal(t, 200, computeGCPercent(liveBytes, 800))
	require.Equal(t, maxBusyGCPercent, computeGCPercent(liveBytes, 100000))
}
