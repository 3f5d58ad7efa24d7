package memtable

import (
	"bytes"
	"slices"
)

// SortedWriter receives the net effect of a table. *sstable.Writer implements it.
type SortedWriter interface {
	Set(key, value []byte) error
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

// groupLastRecords selects the last record of each key with two sequential
// passes over the log, which is faster than one hash lookup for each key.
func (s *Snapshot) groupLastRecords() (buckets bucketList) {
	isSuperseded := make([]bool, s.log.size/headerSize+1)
	for write := range s.log.scanRecords(0) {
		if write.previousOffset != write.offset {
			isSuperseded[write.previousOffset/headerSize] = true
		}
	}
	for write := range s.log.scanRecords(0) {
		if write.kind != kindDeleteRange && !isSuperseded[write.offset/headerSize] && !s.isRangeDeleted(write.key, write.offset) {
			buckets.addKey(write.key, write.offset)
		}
	}
	return buckets
}

func (s *Snapshot) writeRecords(output SortedWriter, offsets []uint32) (err error) {
	// Decoding several records before writing them overlaps their CPU cache misses.
	var records [32]record
	for chunk := range slices.Chunk(offsets, len(records)) {
		for index, offset := range chunk {
			records[index] = s.log.getRecord(offset)
		}
		for _, write := range records[:len(chunk)] {
			if write.kind == kindDelete {
				err = output.Delete(write.key)
			} else {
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
