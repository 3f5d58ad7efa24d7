package memtable

import "bytes"

// Presence is what a set of tables knows about a key.
type Presence int

const (
	// Unknown means that older storage decides.
	Unknown Presence = iota
	// Deleted means that the key is absent, whatever older storage holds.
	Deleted
	// Present means that the key has a value.
	Present
	// Merged means that the key has an operand for the value that older storage may hold.
	Merged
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
	if !t.isBatch {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
	}
	return Snapshot{table: t, log: t.log, rangeDeletions: t.rangeDeletions}
}

func (s *Snapshot) findRecord(key []byte, hash uint32) (record, bool) {
	if s.log.size == 0 {
		return record{}, false
	}
	if !s.table.isBatch {
		s.table.mutex.RLock()
		defer s.table.mutex.RUnlock()
	}
	newest, log := *s.table.findSlotLocked(key, hash), &s.table.log
	if newest.hash == 0 {
		return record{}, false
	}
	candidate := log.getRecord(newest.offset)
	for candidate.offset >= s.log.size {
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
	case found.kind == kindMerge:
		return found.value, Merged
	case isFound:
		return found.value, Present
	default:
		return nil, Unknown
	}
}
