package throttle

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/workclass"
)

// simulateBatches runs a disk on which bulk writes of bulkSize always wait, and interactiveBytes arrive for each batch.
func simulateBatches(bytesPerSecond int64, syncTime time.Duration, bulkSize, interactiveBytes int64) (bulkShare float64, longestBatch time.Duration) {
	var selector WriteSelector[QueuedWrite]
	var totalTime, bulkTime time.Duration
	for range 3 * batchWindow {
		selector.RecordBatch(1000, syncTime)
	}
	for range 200 {
		queue := slices.Repeat([]QueuedWrite{{Size: bulkSize, Class: workclass.Bulk}}, int(2*maxBulkBytes/bulkSize))
		batch, _ := selector.Select(nil, append(queue, QueuedWrite{Size: interactiveBytes}), func(write QueuedWrite) QueuedWrite { return write })
		bulkBytes := int64(len(batch)-1) * bulkSize
		duration := syncTime + time.Duration((bulkBytes+interactiveBytes)*int64(time.Second)/bytesPerSecond)
		selector.RecordBatch(bulkBytes+interactiveBytes, duration)
		totalTime, longestBatch = totalTime+duration, max(longestBatch, duration)
		bulkTime += time.Duration(bulkBytes * int64(time.Second) / bytesPerSecond)
	}
	return bulkTime.Seconds() / totalTime.Seconds(), longestBatch
}

func TestBulkWritesKeepTheDiskBusyInShortBatches(t *testing.T) {
	for _, disk := range []struct {
		bytesPerSecond int64
		syncTime       time.Duration
	}{{40 << 20, 2 * time.Millisecond}, {150 << 20, 10 * time.Millisecond}, {500 << 20, time.Millisecond}, {2 << 30, 200 * time.Microsecond}} {
		for _, bulkSize := range []int64{64 << 10, 1 << 20, 4 << 20} {
			bulkShare, longestBatch := simulateBatches(disk.bytesPerSecond, disk.syncTime, bulkSize, 10_000)
			require.Greater(t, bulkShare, 0.8, "disk %v, size %d", disk, bulkSize)
			require.Less(t, longestBatch, 110*time.Millisecond, "disk %v, size %d", disk, bulkSize)
		}
	}
}

func TestBulkWritesKeepAShareOfADiskThatInteractiveWritesSaturate(t *testing.T) {
	for _, bulkSize := range []int64{64 << 10, 4 << 20, 16 << 20} {
		bulkShare, _ := simulateBatches(40<<20, 2*time.Millisecond, bulkSize, 8<<20)
		require.Greater(t, bulkShare, 1.0/7, "size %d", bulkSize)
	}
}

func TestInteractiveWriteDoesNotShareTheFsyncOfALargeWriteThatCanWait(t *testing.T) {
	var selector WriteSelector[QueuedWrite]
	small, large := QueuedWrite{Size: 100}, QueuedWrite{Size: 4 << 20, Class: workclass.Bulk}
	describe := func(write QueuedWrite) QueuedWrite { return write }
	batch, deferred := selector.Select(nil, []QueuedWrite{large, large, small}, describe)
	require.Equal(t, []QueuedWrite{small}, batch)
	batch, deferred = selector.Select(nil, append(deferred, small), describe)
	require.Equal(t, []QueuedWrite{small, large}, batch)
	require.Equal(t, []QueuedWrite{large}, deferred)
}

// It is the regression test of T101.
func TestBulkWritesFillBatchesOfADiskThatHasHadNoSmallBatch(t *testing.T) {
	const bytesPerSecond, batchCount = 150 << 20, 200
	for _, syncTime := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 600 * time.Millisecond} {
		for _, bulkSize := range []int64{64<<10 + 48, 1 << 20} {
			var selector WriteSelector[QueuedWrite]
			var totalTransferTime time.Duration
			for range batchCount {
				queue := slices.Repeat([]QueuedWrite{{Size: bulkSize, Class: workclass.Bulk}}, int(2*maxBulkBytes/bulkSize))
				batch, _ := selector.Select(nil, queue, func(write QueuedWrite) QueuedWrite { return write })
				byteCount := int64(len(batch)) * bulkSize
				transferTime := time.Duration(byteCount * int64(time.Second) / bytesPerSecond)
				selector.RecordBatch(byteCount, syncTime+transferTime)
				totalTransferTime += transferTime
				require.Less(t, transferTime, 2*maxTransferTime, "syncTime %v, bulkSize %d", syncTime, bulkSize)
			}
			require.Greater(t, totalTransferTime/batchCount, maxTransferTime*2/3, "syncTime %v, bulkSize %d", syncTime, bulkSize)
		}
	}
}
