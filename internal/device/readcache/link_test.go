package readcache

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWindowsShareTheMemoryByDemand(t *testing.T) {
	const rate, sharedSize, frameSize, threadCount = 1e9, 160 << 20, 2 << 20, 8
	link := linkEstimator{bytesPerSecond: rate}
	computeWindow := func(maxSize int64) int64 {
		owner, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		return link.computeWindow(owner, rate, maxSize, defaultMemorySize)
	}
	for range threadCount {
		computeWindow(frameSize)
	}
	require.EqualValues(t, sharedSize-threadCount*frameSize, computeWindow(math.MaxInt64))
	require.EqualValues(t, (sharedSize-threadCount*frameSize)/2, computeWindow(math.MaxInt64))
}
