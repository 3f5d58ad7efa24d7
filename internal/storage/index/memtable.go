package index

import (
	"cmp"
	"slices"

	"github.com/tessera-drive/tessera/block"
)

// memtable holds the changes since a flush. Its log only grows, so a copy of the slice is a snapshot.
type memtable struct {
	log []Entry
	// positions holds the position in log of each hash's latest change.
	positions map[block.Hash]int32
}

func (m *memtable) get(hash *block.Hash) (Entry, bool) {
	if position, isFound := m.positions[*hash]; isFound {
		return m.log[position], true
	}
	return Entry{}, false
}

func (m *memtable) set(changed *Entry) {
	if m.positions == nil {
		m.positions = map[block.Hash]int32{}
	}
	if len(m.log) == cap(m.log) {
		m.log = slices.Grow(m.log, len(m.log)) // append would grow it by a quarter, and copy four times as much.
	}
	m.positions[changed.Hash], m.log = int32(len(m.log)), append(m.log, *changed)
}

// sortLog returns the latest change of each hash within bounds, in hash order.
func sortLog(log []Entry, bounds Range) []Entry {
	type key struct {
		prefix   uint64
		position int
	}
	var keys []key
	// One comparison, which the processor predicts, excludes nearly all entries from a narrow range.
	firstPrefix, prefixSpan := getPrefix(&bounds.First), getPrefix(&bounds.Last)-getPrefix(&bounds.First)
	for position := range log {
		if hash := &log[position].Hash; getPrefix(hash)-firstPrefix <= prefixSpan && !isLess(hash, &bounds.First) && !isLess(&bounds.Last, hash) {
			keys = append(keys, key{getPrefix(hash), position})
		}
	}
	slices.SortFunc(keys, func(a, b key) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(slices.Compare(log[a.position].Hash[:], log[b.position].Hash[:]), b.position-a.position)
	})
	sorted := make([]Entry, 0, len(keys))
	for _, next := range keys {
		if len(sorted) == 0 || sorted[len(sorted)-1].Hash != log[next.position].Hash {
			sorted = append(sorted, log[next.position])
		}
	}
	return sorted
}
