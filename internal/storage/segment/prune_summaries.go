package segment

import (
	"maps"
	"slices"
	"sync"
)

// corruptRecords holds, by segment ID, the offsets of the quarantined records that a summary may still list.
type corruptRecords struct {
	mutex   sync.Mutex
	offsets map[uint32][]uint32
}

func (c *corruptRecords) add(position location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.offsets == nil {
		c.offsets = map[uint32][]uint32{}
	}
	c.offsets[position.segmentID] = append(c.offsets[position.segmentID], position.offset)
}

func (c *corruptRecords) listSegments() []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.offsets))
}

func (c *corruptRecords) takeOffsets(id uint32) []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer delete(c.offsets, id)
	return c.offsets[id]
}

// pruneSummaries removes the quarantined records from the summaries of complete segments, so that
// a rebuild of the index does not count them again.
func (s *Store) pruneSummaries() {
	for _, id := range s.corrupt.listSegments() {
		if s.index.GetSegment(id).IsComplete || s.files.get(id) == nil {
			s.pruneSummary(id, s.corrupt.takeOffsets(id))
		}
	}
}

// pruneSummary needs no retry: a summary that is missing or torn is rebuilt by a scan, which verifies each record.
func (s *Store) pruneSummary(id uint32, offsets []uint32) {
	s.summaryMutex.Lock()
	defer s.summaryMutex.Unlock()
	entries, err := readSummary(s.options.FS, s.files.getPath(id, summarySuffix))
	if err != nil {
		return
	}
	slices.Sort(offsets)
	s.saveSummary(id, summarize(slices.DeleteFunc(slices.Collect(entries.iterateRecords(id)), func(stored record) bool {
		_, isCorrupt := slices.BinarySearch(offsets, stored.offset)
		return isCorrupt
	})))
}
