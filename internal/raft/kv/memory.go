package kv

import (
	"bytes"
	"iter"

	"github.com/google/btree"
)

type pair struct{ key, value []byte }

// Memory is an in-memory ReadWriter for unit tests and simulations. It is not
// safe for concurrent use.
type Memory struct {
	tree *btree.BTreeG[pair]
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	const degree = 8
	return &Memory{tree: btree.NewG(degree, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory { return &Memory{tree: m.tree.Clone()} }

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, bool) {
	item, found := m.tree.Get(pair{key: key})
	return bytes.Clone(item.value), found
}

// Scan implements Reader.
func (m *Memory) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	lower, upper = bytes.Clone(lower), bytes.Clone(upper)
	return func(yield func(key, value []byte) bool) {
		m.tree.Clone().AscendGreaterOrEqual(pair{key: lower}, func(item pair) bool {
			return isBelow(item.key, upper) && yield(item.key, item.value)
		})
	}
}

// ScanReverse implements Reader.
func (m *Memory) ScanReverse(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	lower, upper = bytes.Clone(lower), bytes.Clone(upper)
	return func(yield func(key, value []byte) bool) {
		visit := func(item pair) bool {
			if !isBelow(item.key, upper) {
				return true
			}
			return bytes.Compare(item.key, lower) >= 0 && yield(item.key, item.value)
		}
		if upper == nil {
			m.tree.Clone().Descend(visit)
		} else {
			m.tree.Clone().DescendLessOrEqual(pair{key: upper}, visit)
		}
	}
}

// Err implements Reader. It always returns nil.
func (m *Memory) Err() error { return nil }

// Set implements Writer.
func (m *Memory) Set(key, value []byte) {
	m.tree.ReplaceOrInsert(pair{key: bytes.Clone(key), value: bytes.Clone(value)})
}

// Merge implements Writer.
func (m *Memory) Merge(key, operand []byte) {
	if value, found := m.Get(key); found {
		operand = AddCounters(value, operand)
	}
	m.Set(key, operand)
}

// Delete implements Writer.
func (m *Memory) Delete(key []byte) { m.tree.Delete(pair{key: key}) }

// DeleteRange implements Writer.
func (m *Memory) DeleteRange(lower, upper []byte) {
	for key := range m.Scan(lower, upper) {
		m.Delete(key)
	}
}

func isBelow(key, upper []byte) bool { return upper == nil || bytes.Compare(key, upper) < 0 }
