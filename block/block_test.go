package block_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

var chunkings = []block.Chunking{{Chunker: block.Fixed, BlockSize: 1024}, {Chunker: block.ContentDefined, BlockSize: 1024}}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func TestEverySplitMethodGivesTheSameBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sizes := []int{0, 1, 1023, 1024, 1025, 2048, 17 << 20}
	for range 100 {
		sizes = append(sizes, random.IntN(20000))
	}
	for _, chunking := range chunkings {
		for _, size := range sizes {
			content := generateContent(size)
			expected, err := chunking.HashFile(t.Context(), bytes.NewReader(content), int64(size))
			require.NoError(t, err)

			blocks, err := chunking.SplitBytes(content)
			require.NoError(t, err)
			var fromBytes, fromStream block.List
			var joined []byte
			for _, part := range blocks {
				fromBytes, joined = append(fromBytes, part.Ref), append(joined, part.Data...)
			}
			for data, err := range chunking.Split(iotest.HalfReader(bytes.NewReader(content)), int64(random.IntN(size+2)-1)) {
				require.NoError(t, err)
				fromStream = append(fromStream, block.New(data).Ref)
			}
			require.True(t, bytes.Equal(content, joined), "%v, size %d", chunking, size)
			require.Equal(t, expected, fromBytes, "%v, size %d", chunking, size)
			require.Equal(t, expected, fromStream, "%v, size %d", chunking, size)
		}
	}
}

func TestTruncatedInputIsAnError(t *testing.T) {
	for _, chunking := range chunkings {
		var lastError error
		for _, err := range chunking.Split(io.MultiReader(bytes.NewReader(generateContent(1500)), iotest.ErrReader(io.ErrUnexpectedEOF)), -1) {
			lastError = err
		}
		require.ErrorIs(t, lastError, io.ErrUnexpectedEOF)
		_, err := chunking.HashFile(t.Context(), bytes.NewReader(generateContent(1500)), 1501)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestContentIDDependsOnOrder(t *testing.T) {
	list, err := chunkings[0].HashFile(t.Context(), bytes.NewReader(generateContent(3<<20)), 3<<20)
	require.NoError(t, err)
	require.Len(t, list.PageHashes(), 3)
	reversed := slices.Clone(list)
	slices.Reverse(reversed)
	require.NotEqual(t, list.ContentID(), reversed.ContentID())
}

func FuzzUnpackList(f *testing.F) {
	f.Add(block.List{block.New([]byte("a")).Ref}.Pack())
	f.Fuzz(func(t *testing.T, packed []byte) {
		if list, err := block.UnpackList(packed); err == nil {
			require.True(t, bytes.Equal(packed, list.Pack()))
		}
	})
}
