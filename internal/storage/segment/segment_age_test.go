package segment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestOnlyAFullCompactionRewritesASegmentBelowTheMinimumAge(t *testing.T) {
	options, minAge := newTestOptions(segmenttest.NewDisk()), time.Hour
	options.GetMinSegmentAge = func() time.Duration { return minAge }
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	compactDeadBlocks := func(seed int, minDeadFraction float64) int64 {
		blocks := makeBlocks(newRandom(seed), 20, 1000)
		require.NoError(t, store.Put(blocks, 1))
		removeBlocks(store, blocks[1:])
		reclaimedBytes, err := store.Compact(t.Context(), minDeadFraction, nil)
		require.NoError(t, err)
		requireReadable(t, store, blocks[:1])
		return reclaimedBytes
	}
	require.Zero(t, compactDeadBlocks(1, 0.25))
	require.Positive(t, compactDeadBlocks(2, 0))
	minAge = 0
	require.Positive(t, compactDeadBlocks(3, 0.25))
}
