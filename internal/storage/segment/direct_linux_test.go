package segment

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault/powerloss"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

// openDirectStore returns a store on the real disk that has switched to direct writes, and the blocks that it holds.
func openDirectStore(t *testing.T, filesystem vfs.FS, isDisallowed *atomic.Bool) (*Store, []Block) {
	directory := t.TempDir()
	probe, err := os.OpenFile(filepath.Join(t.TempDir(), "probe"), os.O_CREATE|os.O_WRONLY|syscall.O_DIRECT, 0o600)
	if err == nil {
		page := mapAlignedMemory(4096) // Not directAlignment, so that a wrong value of it fails the tests.
		defer unmapAlignedMemory(page)
		_, err = probe.Write(page)
		require.NoError(t, probe.Close())
	}
	if errors.Is(err, syscall.EINVAL) {
		prerequisite.ReportMissing(t, "the temporary directory does not support O_DIRECT writes of 4 KiB")
	}
	require.NoError(t, err)
	store, err := Open(Options{
		FS: filesystem, Directory: directory, PartitionCount: testPartitionCount, SegmentSize: 32 << 20,
		AllowsDirectWrites: func() bool { return !isDisallowed.Load() },
	})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	blocks := []Block{NewBlock(make([]byte, 12<<20)), makeBlock(newRandom(0), 1000)}
	require.NoError(t, store.Put(blocks, 1))
	require.True(t, store.writer.appender.isDirect)
	return store, blocks
}

func reopenOnDisk(t *testing.T, closed *Store) *Store {
	options := closed.options
	options.FS = vfs.Default
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func TestDirectAndBufferedWritesAlternateWithoutLeavingPadding(t *testing.T) {
	var isDisallowed atomic.Bool
	store, blocks := openDirectStore(t, vfs.Default, &isDisallowed)
	random := newRandom(1)
	for range 40 {
		isDisallowed.Store(random.IntN(4) == 0)
		blocks = append(blocks, makeBlock(random, 8+random.IntN(1<<(8+random.IntN(14)))))
		require.NoError(t, store.Put(blocks[len(blocks)-1:], 1))
		requireReadable(t, store, blocks[len(blocks)-2:]) // This caches the page that the next write replaces.
	}
	require.False(t, store.writer.appender.isDirectUnsupported)
	require.NoError(t, store.Close())
	store = reopenOnDisk(t, store)
	requireReadable(t, store, blocks)
	require.Zero(t, store.Stats().DeadBytes)
}

func TestPowerLossDuringADirectWriteKeepsAcknowledgedBlocks(t *testing.T) {
	for _, retainedFraction := range []float64{0, 0.01, 0.5} {
		logPath := filepath.Join(t.TempDir(), "undo")
		filesystem, err := powerloss.WrapFS(vfs.Default, logPath)
		require.NoError(t, err)
		var isDisallowed atomic.Bool
		store, blocks := openDirectStore(t, filesystem, &isDisallowed)
		random := newRandom(1)
		for index := range 3 {
			isDisallowed.Store(index == 0)
			blocks = append(blocks, makeBlock(random, 5000))
			require.NoError(t, store.Put(blocks[len(blocks)-1:], 1))
		}
		// The writer is idle, so the test can leave a write without its fsync.
		unsynced, active := makeBlock(random, 100_000), &store.writer.appender
		require.NoError(t, errors.Join(active.appendRecord(unsynced), active.flush()))
		require.True(t, active.isDirect)
		require.NoError(t, powerloss.RevertUnsyncedWrites(store.options.Directory, logPath, retainedFraction))

		recovered := reopenOnDisk(t, store)
		requireReadable(t, recovered, blocks)
		require.EqualValues(t, len(blocks), recovered.Stats().BlockCount)
	}
}

func TestRejectedDirectWriteIsRepeatedThroughThePageCache(t *testing.T) {
	var shouldReject atomic.Bool
	store, blocks := openDirectStore(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && shouldReject.Swap(false) {
			return syscall.EINVAL
		}
		return nil
	})), new(atomic.Bool))
	shouldReject.Store(true)
	added := makeBlocks(newRandom(1), 3, 10_000)
	require.NoError(t, store.Put(added, 1))
	require.False(t, store.writer.appender.isDirect)
	requireReadable(t, store, append(blocks, added...))
}

func TestTryViewCachedLeavesADamagedCopyToView(t *testing.T) {
	store, blocks := openDirectStore(t, vfs.Default, new(atomic.Bool))
	requireReadable(t, store, blocks)
	failVisit := func(Block) { require.Fail(t, "visit was called") }
	require.False(t, store.TryViewCached(blocks[0].Hash, failVisit), "the block exceeds maxCachedViewSize")
	isSupported := store.files.readCached(make([]byte, 1), location{segmentID: 1})
	require.Equal(t, isSupported, store.TryViewCached(blocks[1].Hash, func(stored Block) { require.Equal(t, blocks[1], stored) }))

	file, err := os.OpenFile(store.files.getPath(1, segmentSuffix), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), store.Stats().DiskBytes-10)
	require.NoError(t, errors.Join(err, file.Close()))
	require.False(t, store.TryViewCached(blocks[1].Hash, failVisit))
	require.ErrorIs(t, store.View(blocks[1].Hash, failVisit), ErrCorrupt)
}
