package segment

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/internal/storage/index"
)

// rangeMarkFormat names a segment, and the offsets of its first and last unreadable record. One
// empty file thus covers any number of copies.
const rangeMarkFormat = "unreadable+%d+%d+%d"

func (s *Store) listRangeMarkNames() (names []string) {
	for _, marked := range s.index.ListUnreadableRanges() {
		names = append(names, fmt.Sprintf(rangeMarkFormat, marked.SegmentID, marked.FirstOffset, marked.LastOffset))
	}
	return names
}

// loadRangeMarks flags every copy as unreadable that a range mark among names covers.
func (s *Store) loadRangeMarks(names []string) error {
	for _, name := range names {
		var marked index.RecordRange
		if _, err := fmt.Sscanf(name, rangeMarkFormat, &marked.SegmentID, &marked.FirstOffset, &marked.LastOffset); err != nil {
			continue
		}
		records, err := s.listRecordsInRange(marked)
		if err != nil {
			return err
		}
		for _, stored := range records {
			s.visitRecord(stored, func(found *index.Entry) { found.Flags |= index.FlagUnreadable })
		}
		s.marks.stored[name] = true
	}
	return nil
}

func (s *Store) listRecordsInRange(bounds index.RecordRange) (records []record, err error) {
	file := s.files.get(bounds.SegmentID)
	if file == nil {
		return nil, nil
	}
	candidates, err := s.listReferencedRecords(file)
	for _, stored := range candidates {
		if bounds.FirstOffset <= stored.offset && stored.offset <= bounds.LastOffset {
			records = append(records, stored)
		}
	}
	return records, err
}

// RereadUnreadableCopies reads each unreadable copy from the device, so that the intact ones count
// again. After Open they include those between two unreadable records. throttle is as for Compact.
func (s *Store) RereadUnreadableCopies(ctx context.Context, throttle func(bytes int) error) error {
	for _, bounds := range s.index.ListUnreadableRanges() {
		records, err := s.listRecordsInRange(bounds)
		if err != nil {
			return err
		}
		for _, stored := range records {
			if _, isReadable := s.Lookup(stored.Hash); isReadable {
				continue
			}
			if err := waitForThrottle(ctx, throttle, max(int(stored.Size), sectorSize)); err != nil {
				return err
			}
			_, _ = s.ReadUncached(stored.Hash) // The read updates the index.
		}
	}
	return nil
}
