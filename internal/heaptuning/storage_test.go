package heaptuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsActivityAndIndexSize(t *testing.T) {
	var tuner StorageTuner
	require.Equal(t, minStorageGCPercent, tuner.computePercent(0, 0), "an empty node starts idle")
	for range idleCallCount {
		require.Equal(t, defaultGCPercent, tuner.computePercent(1, 0), "after a write")
	}
	require.Equal(t, minStorageGCPercent, tuner.computePercent(1, 0), "after idleCallCount calls without activity")
	require.Equal(t, defaultGCPercent, tuner.computePercent(1, activeAllocationBytes), "under read-only load")
	require.Equal(t, defaultGCPercent/2, tuner.computePercent(gcPercentStep, activeAllocationBytes))
	require.Equal(t, minStorageGCPercent, tuner.computePercent(100*gcPercentStep, activeAllocationBytes))
}
