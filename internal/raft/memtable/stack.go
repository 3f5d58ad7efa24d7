package memtable

import (
	"bytes"
	"iter"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// direction is the sign of the comparison of a key with its predecessor in a scan.
type direction int

const (
	ascending  direction = 1
	descending direction = -1
)

// Pairs is an ordered sequence of keys and values.
type Pairs = iter.Seq2[[]byte, []byte]

// cursor iterates over the keys of one table, including deleted ones.
type cursor struct {
	log       recordLog
	runs      [][]uint32
	direction direction
}

func (s *Snapshot) newCursor(lower, upper []byte, order direction) cursor {
	log, runs := s.table.order.selectRange(s.log, lower, upper)
	return cursor{log: log, runs: runs, direction: order}
}

func (c *cursor) isValid() bool { return len(c.runs) > 0 }

func getFirst[T any](elements []T, order direction) *T {
	if order == ascending {
		return &elements[0]
	}
	return &elements[len(elements)-1]
}

func removeFirst[T any](elements []T, order direction) []T {
	if order == ascending {
		return elements[1:]
	}
	return elements[:len(elements)-1]
}

func (c *cursor) getKey() []byte {
	return c.log.getKey(*getFirst(*getFirst(c.runs, c.direction), c.direction))
}

func (c *cursor) advance() {
	run := getFirst(c.runs, c.direction)
	if *run = removeFirst(*run, c.direction); len(*run) == 0 {
		c.runs = removeFirst(c.runs, c.direction)
	}
}

// Stack is the combined content of tables, listed from the newest to the oldest.
type Stack []Snapshot

// Get returns the value of key if it is Present, or its operand if it is Merged.
func (s Stack) Get(key []byte) (value []byte, presence Presence) {
	hash := hashKey(key)
	for index := range s {
		switch olderValue, olderPresence := s[index].lookUpKey(key, hash); {
		case olderPresence == Unknown:
			continue
		case presence == Unknown:
			value, presence = olderValue, olderPresence
		case olderPresence == Deleted:
			presence = Present
		default:
			value, presence = kv.AddCounters(olderValue, value), olderPresence
		}
		if presence != Merged {
			break
		}
	}
	return value, presence
}

// Scan applies the tables to older, which holds the pairs of older storage in
// [lower, upper) in ascending order. A nil bound is unbounded.
func (s Stack) Scan(lower, upper []byte, older Pairs) Pairs {
	return s.mergePairs(lower, upper, older, ascending)
}

// ScanReverse is Scan in descending order.
func (s Stack) ScanReverse(lower, upper []byte, older Pairs) Pairs {
	return s.mergePairs(lower, upper, older, descending)
}

func (s Stack) mergePairs(lower, upper []byte, older Pairs, order direction) Pairs {
	return func(yield func(key, value []byte) bool) {
		keys := mergedCursor{direction: order}
		hasRangeDeletions := false
		for index := range s {
			hasRangeDeletions = hasRangeDeletions || len(s[index].rangeDeletions) > 0
			keys.cursors = append(keys.cursors, s[index].newCursor(lower, upper, order))
		}
		yieldAndAdvance := func() bool {
			value, presence := s.Get(keys.key)
			defer keys.advance()
			return presence == Unknown || presence == Deleted || yield(keys.key, value)
		}
		keys.advance()
		for key, value := range older {
			for keys.isValid && direction(bytes.Compare(key, keys.key)) == order {
				if !yieldAndAdvance() {
					return
				}
			}
			operand, presence := []byte(nil), Unknown
			if hasRangeDeletions || (keys.isValid && bytes.Equal(key, keys.key)) {
				operand, presence = s.Get(key)
			}
			if presence == Merged {
				value = kv.AddCounters(value, operand)
				keys.advance()
			}
			if (presence == Unknown || presence == Merged) && !yield(key, value) {
				return
			}
		}
		for keys.isValid && yieldAndAdvance() {
		}
	}
}

// mergedCursor iterates over the distinct keys of several cursors. It starts before the first key.
type mergedCursor struct {
	cursors   []cursor
	direction direction
	key       []byte
	isValid   bool
}

func (m *mergedCursor) advance() {
	m.isValid = false
	for index := range m.cursors {
		if source := &m.cursors[index]; source.isValid() && (!m.isValid || direction(bytes.Compare(m.key, source.getKey())) == m.direction) {
			m.key, m.isValid = source.getKey(), true
		}
	}
	for index := range m.cursors {
		if source := &m.cursors[index]; source.isValid() && bytes.Equal(m.key, source.getKey()) {
			source.advance()
		}
	}
}
