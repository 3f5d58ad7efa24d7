package memtable

import (
	"bytes"
	"slices"
)

// Presence is what a set of tables knows about a key.
type Presence int

const (
	// Unknown means that older storage decides.
	Unknown Presence = iota
	// Deleted means that the key is absent, whatever older storage holds.
	Deleted
	// Present means that the key has a value.
	Present
)

// Snapshot is the content of a table at one moment. The keys and values that it
// returns alias the table and must not be modified.
type Snapshot struct {
	table          *Table
	log            recordLog
	rangeDeletions []record
}

// NewSnapshot returns the current content of t.
func (t *Table) NewSnapshot() Snapshot {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return Snapshot{table: t, log: t.log, rangeDeletions: t.rangeDeletions}
}

func (s *Snapshot) findRecord(key []byte, hash uint32) (record, bool) {
	if len(s.log) == 0 {
		return record{}, false
	}
	s.table.mutex.RLock()
	newest, log := *s.table.findSlotLocked(key, hash), s.table.log
	s.table.mutex.RUnlock()
	if newest.hash == 0 {
		return record{}, false
	}
	candidate := log.getRecord(newest.offset)
	for int(candidate.offset) >= len(s.log) {
		if candidate.previousOffset == candidate.offset {
			return record{}, false
		}
		candidate = log.getRecord(candidate.previousOffset)
	}
	return candidate, true
}

// isRangeDeleted reports whether a range deletion at or after minOffset covers key.
func (s *Snapshot) isRangeDeleted(key []byte, minOffset uint32) bool {
	for index := range s.rangeDeletions {
		deletion := &s.rangeDeletions[index]
		if deletion.offset >= minOffset && bytes.Compare(deletion.key, key) <= 0 && bytes.Compare(key, deletion.value) < 0 {
			return true
		}
	}
	return false
}

func (s *Snapshot) lookUpKey(key []byte, hash uint32) ([]byte, Presence) {
	found, isFound := s.findRecord(key, hash)
	switch {
	case found.kind == kindDelete || s.isRangeDeleted(key, found.offset):
		return nil, Deleted
	case isFound:
		return found.value, Present
	default:
		return nil, Unknown
	}
}

// SortedWriter receives the net effect of a table. *sstable.Writer implements it.
type SortedWriter interface {
	Set(key, value []byte) error
	Delete(key []byte) error
	DeleteRange(lower, upper []byte) error
}

// WriteSorted writes disjoint deleted ranges in ascending order, and then, in
// ascending order, the last write to each key that no later range deletion covers.
// t must not be modified during the call.
func (t *Table) WriteSorted(output SortedWriter) error {
	snapshot := t.NewSnapshot()
	for _, deletion := range mergeRanges(snapshot.rangeDeletions) {
		if err := output.DeleteRange(deletion.key, deletion.value); err != nil {
			return err
		}
	}
	var err error
	for keys := snapshot.newCursor(nil, nil, ascending); err == nil && keys.isValid(); keys.advance() {
		key := keys.getKey()
		switch last, _ := snapshot.findRecord(key, hashKey(key)); {
		case snapshot.isRangeDeleted(key, last.offset):
		case last.kind == kindDelete:
			err = output.Delete(key)
		default:
			err = output.Set(key, last.value)
		}
	}
	return err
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
