package block

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// revisionStore hashes the successive revisions of one file, and keeps their blocks.
type revisionStore struct {
	t          *testing.T
	chunking   Chunking
	blocks     map[Hash][]byte
	list       List
	fetchCount int
}

// addRevision checks that the new list describes data, and returns the size of its new blocks.
func (s *revisionStore) addRevision(data []byte) (newSize int) {
	list, err := s.chunking.HashRevision(s.t.Context(), bytes.NewReader(data), int64(len(data)), s.list, func(_ context.Context, ref Ref) ([]byte, error) {
		s.fetchCount++
		return s.blocks[ref.Hash], nil
	})
	require.NoError(s.t, err)
	require.EqualValues(s.t, len(data), list.Size())
	for _, ref := range list {
		require.True(s.t, ref.Size > 0 && int(ref.Size) <= s.chunking.BlockSize && Sum(data[:ref.Size]) == ref.Hash)
		if s.blocks[ref.Hash] == nil {
			s.blocks[ref.Hash], newSize = data[:ref.Size], newSize+int(ref.Size)
		}
		data = data[ref.Size:]
	}
	s.list = list
	return newSize
}

const realignedBlockSize = 1024

func newRevisionStore(t *testing.T) *revisionStore {
	return &revisionStore{t: t, chunking: Chunking{Fixed, realignedBlockSize}, blocks: map[Hash][]byte{}}
}

func generateBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func TestHeaderEditsAddFewBlocksAndDoNotFragmentTheList(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 0)), newRevisionStore(t)
	data := generateBytes(random, 60*realignedBlockSize+700)
	store.addRevision(data)
	data = slices.Concat(data[:32], generateBytes(random, 90), data[32:len(data)-90]) // The index moves to the start.
	require.LessOrEqual(t, store.addRevision(data), 3*realignedBlockSize)
	for range 100 {
		data = slices.Concat(data[:40], generateBytes(random, random.IntN(20)), data[50:])
		require.LessOrEqual(t, store.addRevision(data), 2*realignedBlockSize)
	}
	require.Equal(t, 1, store.fetchCount)
	require.Less(t, len(store.list), 65)
	require.Zero(t, store.addRevision(data))
}

func TestRevisionsWithoutAShiftKeepFixedBoundaries(t *testing.T) {
	random, store := rand.New(rand.NewPCG(2, 0)), newRevisionStore(t)
	data := generateBytes(random, 20*realignedBlockSize+900)
	for _, next := range [][]byte{data, slices.Concat(data, generateBytes(random, 5000)), slices.Concat(data[:5000], []byte("x"), data[5001:]), data[:15000], generateBytes(random, 30000)} {
		store.addRevision(next)
		expected, err := store.chunking.HashFile(t.Context(), bytes.NewReader(next), int64(len(next)))
		require.NoError(t, err)
		require.Equal(t, expected, store.list)
	}
	require.Equal(t, 1, store.fetchCount)
}

func TestRandomEditsGiveListsOfTheNewBytes(t *testing.T) {
	for seed := range uint64(100) {
		random, store := rand.New(rand.NewPCG(seed, 0)), newRevisionStore(t)
		data := generateBytes(random, random.IntN(80*realignedBlockSize))
		for range 12 {
			store.addRevision(data)
			for range 1 + random.IntN(3) {
				start := random.IntN(len(data) + 1)
				inserted := [][]byte{nil, generateBytes(random, random.IntN(3000)), make([]byte, random.IntN(9000)), data[start/2 : start]}[random.IntN(4)]
				data = slices.Concat(data[:start], inserted[:min(len(inserted), 9000)], data[min(len(data), start+random.IntN(6000)):])
			}
		}
	}
}
