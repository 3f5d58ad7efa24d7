package segment

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// freeMovedBlocks stores blockCount blocks, drops one in eleven as a cluster that grows by 10% does, and
// calls free. It returns the space that the filesystem gained and the bytes rewritten, relative to the dropped bytes.
func freeMovedBlocks(t testing.TB, blockSize, blockCount int, free func(store *Store, countCopy func(int) error)) (freed, rewritten float64) {
	directory, random := t.TempDir(), newRandom(1)
	store, err := Open(Options{FS: vfs.Default, Directory: directory, PartitionCount: 4, SegmentSize: int64(blockSize * blockCount / 4)})
	require.NoError(t, err)
	var kept, moved []Block
	for range blockCount {
		added := makeBlock(random, blockSize)
		require.NoError(t, store.Put([]Block{added}, 1))
		if random.IntN(11) == 0 {
			moved = append(moved, added)
		} else {
			kept = append(kept, added)
		}
	}
	require.NoError(t, store.Close())
	getAllocatedBytes := func() (allocatedBytes float64) {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"+segmentSuffix))
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			allocatedBytes += float64(512 * info.Sys().(*syscall.Stat_t).Blocks)
		}
		return allocatedBytes
	}
	store = openOnDisk(t, directory)
	allocatedBefore, movedBytes := getAllocatedBytes(), float64(len(moved)*blockSize)
	store.PrepareDrop(listHashes(moved))
	store.Drop(listHashes(moved))
	free(store, func(byteCount int) error {
		rewritten += float64(byteCount) / movedBytes
		return nil
	})
	require.NoError(t, store.Close())
	store = openOnDisk(t, directory)
	requireReadable(t, store, kept)
	require.EqualValues(t, len(kept), store.Stats().BlockCount)
	require.InEpsilon(t, getAllocatedBytes(), store.Stats().DiskBytes, 0.02)
	return (allocatedBefore - getAllocatedBytes()) / movedBytes, rewritten
}

func punchAndCompact(t testing.TB, minDeadFraction float64) func(*Store, func(int) error) {
	return func(store *Store, countCopy func(int) error) {
		_, err := store.PunchHoles(t.Context(), nil)
		if require.NoError(t, err); store.isPunchUnsupported {
			prerequisite.ReportMissing(t, "the filesystem has no holes")
		}
		_, err = store.Compact(t.Context(), minDeadFraction, countCopy)
		require.NoError(t, err)
	}
}

func TestMovedBlocksFreeTheirSpaceWithoutARewrite(t *testing.T) {
	freed, rewritten := freeMovedBlocks(t, 64<<10, 400, punchAndCompact(t, 0.01))
	require.Greater(t, freed, 0.9)
	require.Zero(t, rewritten)
}

// BenchmarkFreeMovedSpace compares holes with compaction at several thresholds.
func BenchmarkFreeMovedSpace(b *testing.B) {
	compact := func(minDeadFraction float64) func(*Store, func(int) error) {
		return func(store *Store, countCopy func(int) error) {
			_, err := store.Compact(b.Context(), minDeadFraction, countCopy)
			require.NoError(b, err)
		}
	}
	for name, free := range map[string]func(*Store, func(int) error){"holes": punchAndCompact(b, 0.25), "compact-25%": compact(0.25), "compact-5%": compact(0.05)} {
		b.Run(name, func(b *testing.B) {
			freed, rewritten := freeMovedBlocks(b, 64<<10, 4096, free)
			b.ReportMetric(freed, "freed/moved")
			b.ReportMetric(rewritten, "rewritten/moved")
		})
	}
}
