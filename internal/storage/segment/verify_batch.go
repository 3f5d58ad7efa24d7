package segment

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// maxSkippedBytes between two records take a hard disk much less time to read than a seek.
const maxSkippedBytes = 256 << 10

// PrepareVerifiedPins returns PinVerified for the blocks of one request. It verifies neighbouring
// records with one read, so that many small blocks do not cost one seek each.
func (s *Store) PrepareVerifiedPins(refs block.List) (pinVerified func(ref block.Ref, epoch uint64) bool) {
	var records []record
	for _, ref := range refs {
		s.visitEntry(ref.Hash, func(found *index.Entry) { records = append(records, getRecord(found)) })
	}
	slices.SortFunc(records, func(a, b record) int { return a.compare(b.location) })
	isIntact := map[block.Hash]bool{}
	for len(records) > 0 {
		count := countNeighbours(records)
		if count > 1 {
			s.verifyNeighbours(records[:count], isIntact)
		}
		records = records[count:]
	}
	return func(ref block.Ref, epoch uint64) bool {
		return isIntact[ref.Hash] && s.Pin(ref, epoch) || s.PinVerified(ref, epoch)
	}
}

// countNeighbours returns the length of the prefix of records, which are in disk order, that one read covers.
func countNeighbours(records []record) int {
	first, count := records[0], 1
	for ; count < len(records); count++ {
		next := records[count]
		if next.segmentID != first.segmentID || next.getEnd()-int64(first.offset) > scrubReadSize ||
			int64(next.offset)-records[count-1].getEnd() > maxSkippedBytes {
			break
		}
	}
	return count
}

// verifyNeighbours leaves the quarantine of a record that fails to PinVerified.
func (s *Store) verifyNeighbours(records []record, isIntact map[block.Hash]bool) {
	_ = s.readSemaphore.Acquire(context.Background(), minReadWeight) // Fails only when its context ends.
	defer s.readSemaphore.Release(minReadWeight)
	buffer := bufferpool.Get(int(records[len(records)-1].getEnd()) - int(records[0].offset))
	defer bufferpool.Put(buffer)
	if s.files.readUncachedAt(buffer, records[0].location) != nil {
		return
	}
	if file := s.files.get(records[0].segmentID); file == nil || s.checkDirectory() != nil || !s.verifyIdentity(file) {
		return
	}
	for _, stored := range records {
		_, err := verifyRecord(stored, buffer[stored.offset-records[0].offset:][:stored.getDiskSize()])
		isIntact[stored.Hash] = err == nil
	}
}
