package segment

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

const testPartitionCount = 4

func openTestStore(t testing.TB, filesystem vfs.FS) *Store {
	t.Helper()
	store, err := Open(newTestOptions(filesystem))
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func newTestOptions(filesystem vfs.FS) Options {
	return Options{FS: filesystem, Directory: "/segments", PartitionCount: testPartitionCount, SegmentSize: 32 << 10, AllowsPieceTables: func() bool { return true }}
}

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// makeBlock repeats a pattern of prime length in a large block, because drawing every byte is slow.
func makeBlock(random *rand.Rand, size int) Block {
	data := make([]byte, min(size, 6007))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return NewBlock(bytes.Repeat(data, size/len(data)+1)[:size])
}

func makeBlocks(random *rand.Rand, count, maxSize int) []Block {
	blocks := make([]Block, count)
	for index := range blocks {
		blocks[index] = makeBlock(random, 8+random.IntN(maxSize-7))
	}
	return blocks
}

func listHashes(blocks []Block) (hashes []block.Hash) {
	for _, listed := range blocks {
		hashes = append(hashes, listed.Hash)
	}
	return hashes
}

func listPartition(t testing.TB, store *Store, id placement.PartitionID) (infos []Info) {
	require.NoError(t, store.Scan(store.GetRange(id), func(listed Info) bool {
		infos = append(infos, listed)
		return true
	}))
	return infos
}

func requireReadable(t testing.TB, store *Store, blocks []Block, messageAndArguments ...any) {
	t.Helper()
	for _, expected := range blocks {
		data, err := store.Read(expected.Hash)
		require.NoError(t, err, messageAndArguments...)
		require.Equal(t, expected.Hash, block.Sum(data), messageAndArguments...)
	}
}

func removeBlocks(store *Store, blocks []Block) {
	store.Trash(listHashes(blocks), 1000, time.Unix(1, 0))
	store.EmptyTrash(time.Unix(1, 0))
}

// getFileBytes returns the memory of a file of segment id, so that a test can damage it.
func getFileBytes(t testing.TB, filesystem *vfs.MemFS, id uint32, suffix string) []byte {
	t.Helper()
	data, err := filesystem.UnsafeGetFileDataBuffer(newFileSet(filesystem, "/segments").getPath(id, suffix))
	require.NoError(t, err)
	return data
}

func sumSegmentSizes(t testing.TB, filesystem vfs.FS) (size int64) {
	names, err := filesystem.List("/segments")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			info, err := filesystem.Stat("/segments/" + name)
			require.NoError(t, err)
			size += info.Size()
		}
	}
	return size
}

// putSeparately gives each of blocks its own segment.
func putSeparately(t *testing.T, options Options, blocks []Block) {
	options.SegmentSize = 1
	store, err := Open(options)
	require.NoError(t, err)
	for position := range blocks {
		require.NoError(t, store.Put(blocks[position:position+1], 1))
	}
	require.NoError(t, store.Close())
}
