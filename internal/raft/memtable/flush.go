package memtable

import (
	"bytes"
	"slices"
)

// SortedWriter receives the net effect of a table. *sstable.Writer implements it.
type SortedWriter interface {
	Set(key, value []byte) error
	Merge(key, operand []byte) error
	Delete(key []byte) error
	DeleteRange(lower, upper []byte) error
}

// WriteSorted writes disjoint deleted ranges in ascending order, and then, in
// ascending order, the last write to each key that no later range deletion covers.
func (t *Table) WriteSorted(output SortedWriter) error {
	snapshot := t.NewSnapshot()
	for _, deletion := range mergeRanges(snapshot.rangeDeletions) {
		if err := output.DeleteRange(deletion.key, deletion.value); err != nil {
			return err
		}
	}
	for _, lastRecords := range snapshot.groupLastRecords() {
		lastRecords.mergeUnsorted(snapshot.log)
		if err := snapshot.writeRecords(output, lastRecords.sorted); err != nil {
			return err
		}
	}
	return nil
}

// groupLastRecords selects the last record of each key with a sequential
// pass over the log, which is faster than one hash lookup for each key.
func (s *Snapshot) groupLastRecords() (buckets bucketList) {
	supersededBits := make([]byte, s.log.size/headerSize/8+1)
	prefetchedCount := uint32(0)
	for write := range s.log.scanRecords(0) {
		if page := write.offset / pageSize; page >= prefetchedCount {
			prefetchedCount = page + 1
			prefetchBytes(s.log.pages[page][:min(pageSize, s.log.size-page*pageSize)])
		}
		if bit := write.previousOffset / headerSize; write.previousOffset != write.offset {
			supersededBits[bit/8] |= 1 << (bit % 8)
		}
		if write.kind != kindDeleteRange && !s.isRangeDeleted(write.key, write.offset) {
			buckets.addKey(write.key, write.offset)
		}
	}
	for _, group := range buckets {
		group.unsorted = slices.DeleteFunc(group.unsorted, func(offset uint32) bool {
			bit := offset / headerSize
			return supersededBits[bit/8]&(1<<(bit%8)) != 0
		})
	}
	return buckets
}

// prefetchBytes loads data into the CPU cache with overlapping misses. Its result
// and the directive keep the compiler from removing the loads.
//
//go:noinline
func prefetchBytes(data []byte) (sum byte) {
	const cacheLineSize = 64
	for offset := 0; offset < len(data); offset += cacheLineSize {
		sum += data[offset]
	}
	return sum
}

func (s *Snapshot) writeRecords(output SortedWriter, offsets []uint32) (err error) {
	// Decoding several records before writing them overlaps their CPU cache misses.
	var records [32]record
	for chunk := range slices.Chunk(offsets, len(records)) {
		for index, offset := range chunk {
			records[index] = s.log.getRecord(offset)
		}
		for index := range chunk {
			prefetchBytes(records[index].value)
		}
		for _, write := range records[:len(chunk)] {
			switch write.kind {
			case kindDelete:
				err = output.Delete(write.key)
			case kindMerge:
				err = output.Merge(write.key, write.value)
			default:
				err = output.Set(write.key, write.value)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func mergeRanges(deletions []record) (merged []record) {
	for _, deletion := range slices.SortedFunc(slices.Values(deletions), func(a, b record) int { return bytes.Compare(a.key, b.key) }) {
		if len(merged) == 0 || bytes.Compare(merged[len(merged)-1].value, deletion.key) < 0 {
			merged = append(merged, deletion)
		} else if last := &merged[len(merged)-1]; bytes.Compare(last.value, deletion.value) < 0 {
			last.value = deletion.value
		}
	}
	return merged
}
