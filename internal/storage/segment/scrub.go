package segment

import (
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/block"
)

// scrubReadSize is the span of one read. With 8 ms seeks and 150 MB/s, it allows 70 MB/s.
const scrubReadSize = 1 << 20

// ScrubPosition is a position in the order of segments and offsets. The zero value is the start.
type ScrubPosition struct {
	SegmentID uint32 `json:"segment"`
	Offset    uint32 `json:"offset"`
}

// Scrub verifies the SHA-256 of every block from start to the end of the newest segment, with large
// sequential reads of the device, and quarantines the bad copies. It calls admit before each read, with a position
// from which a later call can resume. An error of admit ends the scrub. It calls report after each read.
func (s *Store) Scrub(start ScrubPosition, admit func(position ScrubPosition, byteCount int) error, report func(byteCount, damagedCount int)) error {
	var buffer []byte
	files := slices.DeleteFunc(s.files.list(), func(file *segmentFile) bool { return file.id < start.SegmentID })
	for _, file := range files {
		if s.index.GetSegment(file.id).BlockCount == 0 {
			continue
		}
		records, err := s.listCandidateRecords(file)
		if err != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(stored record) bool { return stored.compare(location{start.SegmentID, start.Offset}) < 0 })
		for len(records) > 0 {
			first, count := records[0], 1
			for count < len(records) && records[count].getEnd()-int64(first.offset) <= scrubReadSize {
				count++
			}
			size := int(records[count-1].getEnd() - int64(first.offset))
			if err := admit(ScrubPosition{first.segmentID, first.offset}, size); err != nil {
				return err
			}
			buffer = slices.Grow(buffer[:0], size)[:size]
			report(size, s.scrubSpan(records[:count], buffer))
			records = records[count:]
		}
	}
	return s.index.GetError()
}

// scrubSpan consults the index only about a record that fails.
func (s *Store) scrubSpan(records []record, buffer []byte) (damagedCount int) {
	_ = s.readSemaphore.Acquire(context.Background(), minReadWeight) // Fails only when its context ends.
	defer s.readSemaphore.Release(minReadWeight)
	spanError := s.files.readUncachedAt(buffer, records[0].location)
	for _, stored := range records {
		recordBuffer := buffer[stored.offset-records[0].offset:][:stored.getDiskSize()]
		found, err := verifyRecord(stored, recordBuffer)
		if spanError != nil || err != nil {
			found, err = s.readRecord(stored, recordBuffer, s.files.readUncachedAt)
		}
		if err == nil && block.Sum(found.Data) != stored.Hash && s.visitRecord(stored, s.quarantineEntry) {
			err = ErrCorrupt
			s.reportDamage(stored, err)
		}
		if errors.Is(err, ErrCorrupt) {
			damagedCount++
		}
	}
	return damagedCount
}
