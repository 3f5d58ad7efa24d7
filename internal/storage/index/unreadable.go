package index

import (
	"maps"
	"slices"
)

// RecordRange is the records of a segment that start from FirstOffset to LastOffset, inclusive.
type RecordRange struct{ SegmentID, FirstOffset, LastOffset uint32 }

// unreadableRange covers the entries of one segment that have FlagUnreadable. It only grows until none is left.
type unreadableRange struct {
	RecordRange
	entryCount int64
}

func (x *Index) countUnreadableLocked(counted *Entry, sign int64) {
	bounds, isKnown := x.unreadableRanges[counted.SegmentID]
	if !isKnown {
		bounds.RecordRange = RecordRange{counted.SegmentID, counted.Offset, counted.Offset}
	}
	bounds.FirstOffset, bounds.LastOffset = min(bounds.FirstOffset, counted.Offset), max(bounds.LastOffset, counted.Offset)
	bounds.entryCount += sign
	if x.unreadableRanges[counted.SegmentID] = bounds; bounds.entryCount == 0 {
		delete(x.unreadableRanges, counted.SegmentID)
	}
}

// ListUnreadableRanges returns, in the order of the segments, ranges that cover every entry with FlagUnreadable.
func (x *Index) ListUnreadableRanges() (ranges []RecordRange) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(x.unreadableRanges)) {
		ranges = append(ranges, x.unreadableRanges[id].RecordRange)
	}
	return ranges
}
