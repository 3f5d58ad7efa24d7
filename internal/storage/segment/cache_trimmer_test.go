package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestCacheTrimmerEvictsTheOldestRangesOfLargeRecords(t *testing.T) {
	for name, testCase := range map[string]struct {
		limit, recordSize  int64
		expectedSegmentIDs []uint32
	}{
		"large records": {limit: 2 * trimRangeSize, recordSize: 64 << 10, expectedSegmentIDs: []uint32{1, 1, 2}},
		"small records": {limit: 2 * trimRangeSize, recordSize: 2 << 10},
		"no limit":      {recordSize: 64 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			var segmentIDs []uint32
			evictedBytes := int64(0)
			trimmer := startCacheTrimmer(testCase.limit, func(evicted writtenRange) {
				segmentIDs, evictedBytes = append(segmentIDs, evicted.segmentID), evictedBytes+evicted.getSize()
			})
			for segmentID := uint32(1); segmentID <= 3; segmentID++ {
				for offset := int64(0); offset < 2*trimRangeSize; offset += testCase.recordSize {
					trimmer.addRecord(record{
						Ref:      block.Ref{Size: uint32(testCase.recordSize - headerSize)},
						location: location{segmentID: segmentID, offset: uint32(offset)},
					})
				}
			}
			trimmer.stop()
			require.Equal(t, testCase.expectedSegmentIDs, segmentIDs)
			require.EqualValues(t, len(segmentIDs)*trimRangeSize, evictedBytes)
		})
	}
}
