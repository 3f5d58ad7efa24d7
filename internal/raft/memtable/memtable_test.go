package memtable_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/memtable"
)

// generateKey favours long common prefixes and trailing zeros, which padded words do not distinguish.
func generateKey(random *rand.Rand) []byte {
	key := bytes.Repeat([]byte{byte(random.IntN(2))}, []int{0, 4, 12, 140}[random.IntN(4)])
	for range random.IntN(4) {
		key = append(key, []byte{0, 1, 255}[random.IntN(3)])
	}
	return key
}

func listPairs(pairs memtable.Pairs, limit int) (listed []string) {
	for key, value := range pairs {
		if listed = append(listed, fmt.Sprintf("%s=%x", key, crc32.ChecksumIEEE(value))); len(listed) == limit {
			break
		}
	}
	return listed
}

// orderedStore is the older storage. It checks the order of the writes that it receives.
type orderedStore struct {
	t                  *testing.T
	state              *kv.Memory
	lastKey, lastUpper []byte
}

func (s *orderedStore) Set(key, value []byte) error {
	defer s.state.Set(key, value)
	return s.Delete(key)
}

func (s *orderedStore) Merge(key, operand []byte) error {
	s.state.Merge(key, operand)
	value, _ := s.state.Get(key)
	return s.Set(key, value)
}

func (s *orderedStore) Delete(key []byte) error {
	require.True(s.t, s.lastKey == nil || bytes.Compare(s.lastKey, key) < 0)
	s.lastKey = key
	s.state.Delete(key)
	return nil
}

func (s *orderedStore) DeleteRange(lower, upper []byte) error {
	require.True(s.t, s.lastKey == nil && bytes.Compare(s.lastUpper, lower) <= 0 && bytes.Compare(lower, upper) < 0)
	s.lastUpper = upper
	s.state.DeleteRange(lower, upper)
	return nil
}

// savedState is a snapshot of the tables and the older storage, with the expected content.
type savedState struct {
	stack           memtable.Stack
	older, expected *kv.Memory
}

func (s savedState) requireMatch(t *testing.T, random *rand.Rand) {
	for range 5 {
		key := generateKey(random)
		value, presence := s.stack.Get(key)
		found := presence == memtable.Present || presence == memtable.Merged
		if olderValue, isInOlder := s.older.Get(key); presence == memtable.Unknown {
			value, found = olderValue, isInOlder
		} else if presence == memtable.Merged && isInOlder {
			value = kv.AddCounters(olderValue, value)
		}
		expectedValue, expectedFound := s.expected.Get(key)
		require.Equal(t, expectedFound, found)
		require.Equal(t, string(expectedValue), string(value))
	}
	lower, upper := [][]byte{nil, generateKey(random)}[random.IntN(2)], [][]byte{nil, generateKey(random)}[random.IntN(2)]
	limit := random.IntN(3) * 3
	require.Equal(t, listPairs(s.expected.Scan(lower, upper), limit), listPairs(s.stack.Scan(lower, upper, s.older.Scan(lower, upper)), limit))
	require.Equal(t, listPairs(s.expected.ScanReverse(lower, upper), limit), listPairs(s.stack.ScanReverse(lower, upper, s.older.ScanReverse(lower, upper)), limit))
}

func writeRandomly(random *rand.Rand, stores ...kv.Writer) {
	for range random.IntN(100) {
		key, otherKey, choice := generateKey(random), generateKey(random), random.IntN(200)
		largeValueSize := []int{random.IntN(140_000), 64<<10 - len(key) - random.IntN(30)}[random.IntN(2)]
		for _, store := range stores {
			switch {
			case choice == 0:
				store.DeleteRange(key, otherKey)
			case choice < 40:
				store.Delete(key)
			case choice < 42:
				store.Set(key, bytes.Repeat([]byte{3}, largeValueSize))
			case choice < 120:
				store.Merge(key, []byte{8, byte(choice), byte(len(otherKey))})
			default:
				store.Set(key, otherKey[max(0, len(otherKey)-3):])
			}
		}
	}
}

func TestSnapshotsMatchOrderedMap(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			older, expected, batch := kv.NewMemory(), kv.NewMemory(), memtable.NewBatch()
			tables := []*memtable.Table{memtable.New()}
			var states []savedState
			for range 200 {
				writeRandomly(random, expected, batch)
				tables[0].AppendTable(batch)
				batch.Reset()
				state := savedState{older: older.Clone(), expected: expected.Clone()}
				for _, table := range tables {
					state.stack = append(state.stack, table.NewSnapshot())
				}
				if states = append(states, state); random.IntN(3) == 0 {
					state.requireMatch(t, random)
				}
				states[random.IntN(len(states))].requireMatch(t, random)
				if random.IntN(10) == 0 {
					tables = slices.Insert(tables, 0, tables[0].NewSuccessor())
				}
				if len(tables) > 1+random.IntN(20) {
					require.NoError(t, tables[len(tables)-1].WriteSorted(&orderedStore{t: t, state: older}))
					tables = tables[:len(tables)-1]
				}
			}
		})
	}
}

func TestConcurrentSnapshotsObserveWholeBatches(t *testing.T) {
	const batchCount = 2000
	table := memtable.New()
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for count := 0; count < batchCount; {
				stack := memtable.Stack{table.NewSnapshot()}
				if value, presence := stack.Get([]byte("count")); presence == memtable.Present {
					count = int(binary.BigEndian.Uint32(value))
				}
				assert.Len(t, listPairs(stack.Scan([]byte("item"), nil, kv.NewMemory().Scan(nil, nil)), 0), count)
			}
		})
	}
	for index := range uint32(batchCount) {
		batch := memtable.NewBatch()
		batch.Set(fmt.Append(nil, "item", index), nil)
		batch.Set([]byte("count"), binary.BigEndian.AppendUint32(nil, index+1))
		table.AppendTable(batch)
	}
	readers.Wait()
}
