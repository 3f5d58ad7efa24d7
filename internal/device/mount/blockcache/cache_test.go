package blockcache

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func putRandomBlock(t *testing.T, cache *Cache, seed byte) block.Block {
	data := make([]byte, 3*segmentSize+100)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	stored := block.New(data)
	require.NoError(t, cache.Put(stored.Hash, data))
	return stored
}

func TestReadReturnsTheRangeOrDiscardsACorruptBlock(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	cache, err := Open(disk, "blocks", 1<<20)
	require.NoError(t, err)
	for range 200 {
		stored := putRandomBlock(t, cache, 1)
		offset := random.IntN(len(stored.Data))
		buffer := make([]byte, 1+random.IntN(len(stored.Data)-offset))
		require.True(t, cache.Read(stored.Ref, buffer, offset))
		require.Equal(t, stored.Data[offset:offset+len(buffer)], buffer)

		file, err := disk.OpenReadWrite(cache.getPath(stored.Hash), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		position := offset + random.IntN(len(buffer))
		_, err = file.WriteAt([]byte{^stored.Data[position]}, int64(position))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.False(t, cache.Read(stored.Ref, buffer, offset))
		require.False(t, cache.Contains(stored.Hash))
	}
}

func TestEvictionSparesPinnedBlocksAcrossARestart(t *testing.T) {
	const limit = 10 * segmentSize
	disk := vfs.NewMem()
	var pinned block.Block
	for round := range byte(2) {
		cache, err := Open(disk, "blocks", limit)
		require.NoError(t, err)
		if round == 0 {
			pinned = putRandomBlock(t, cache, 0)
		}
		for seed := range byte(10) {
			if putRandomBlock(t, cache, 1+10*round+seed); seed == 5 {
				cache.SetPinned(map[block.Hash]bool{pinned.Hash: true})
			}
		}
		evictableSize, _ := cache.GetUsage()
		require.LessOrEqual(t, evictableSize, int64(limit))
		require.True(t, cache.Read(pinned.Ref, make([]byte, 1), 0))
	}
}
