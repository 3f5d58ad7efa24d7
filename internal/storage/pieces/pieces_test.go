package pieces

import (
	"encoding/hex"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

type digestedBlock struct {
	block.Block
	table []byte
}

func newDigestedBlock(data []byte) digestedBlock {
	hash, _, table := Digest(data)
	return digestedBlock{block.Block{Ref: block.Ref{Hash: hash, Size: uint32(len(data))}, Data: data}, table}
}

func generateData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // ChaCha8 never fails.
	return data
}

func (b digestedBlock) copySpan(span Span) (data, entries []byte) {
	entrySpan := span.LocateEntries()
	return slices.Clone(b.Data[span.Start:span.End]), slices.Clone(b.table[entrySpan.Start:entrySpan.End])
}

func TestTableFormatIsFrozen(t *testing.T) {
	_, _, table := Digest(make([]byte, 2*Size+1))
	require.Equal(t, "ac7a28692f5c318ba5ed80ff", hex.EncodeToString(table))
	_, _, table = Digest(make([]byte, Size))
	require.Empty(t, table)
}

func TestRandomSpansVerifyUntilOneBitFlips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for seed, size := range []int{Size + 1, 2 * Size, 5*Size - 1} {
		stored := newDigestedBlock(generateData(byte(seed), size))
		require.Equal(t, block.Sum(stored.Data), stored.Hash)
		require.Len(t, stored.table, GetTableSize(stored.Size))
		for range 100 {
			start := random.Uint32N(stored.Size)
			requested := Span{start, start + 1 + random.Uint32N(stored.Size-start)}
			span := requested.Align(stored.Size)
			require.True(t, requested.Start-span.Start < Size && span.End-requested.End < Size, "%v covers %v", span, requested)
			data, entries := stored.copySpan(span)
			checksum, isIntact := Verify(stored.Ref, span, data, entries)
			require.True(t, isIntact, "span %v", span)
			require.Equal(t, crc32.Checksum(stored.Data[:span.End], castagnoliTable), checksum)
			damaged := [][]byte{data, entries}[random.IntN(2)]
			damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
			_, isIntact = Verify(stored.Ref, span, data, entries)
			require.False(t, isIntact, "span %v", span)
		}
	}
}

func TestPieceFailsUnderAnotherBlockOrOffset(t *testing.T) {
	first, second := newDigestedBlock(generateData(1, 4*Size)), newDigestedBlock(generateData(2, 4*Size))
	for sourceStart := uint32(0); sourceStart < first.Size; sourceStart += Size {
		data, entries := first.copySpan(Span{sourceStart, sourceStart + Size})
		for start := uint32(0); start < first.Size; start += Size {
			_, isIntact := Verify(first.Ref, Span{start, start + Size}, data, entries)
			require.Equal(t, start == sourceStart, isIntact)
			_, isIntact = Verify(second.Ref, Span{start, start + Size}, data, entries)
			require.False(t, isIntact)
		}
	}
}

func FuzzVerify(f *testing.F) {
	stored := newDigestedBlock(generateData(1, Size+3))
	data, entries := stored.copySpan(Span{Size, Size + 3})
	f.Add(stored.Size, uint32(Size), stored.Size, data, entries)
	f.Fuzz(func(t *testing.T, size, start, end uint32, data, entries []byte) {
		if _, isIntact := Verify(block.Ref{Hash: stored.Hash, Size: size}, Span{start, end}, data, entries); isIntact {
			require.Equal(t, stored.Size, size)
			require.Equal(t, stored.Data[start:end], data)
		}
	})
}
