package segment

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTrashKeepsItsAgeAcrossCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trashPeriod = 3 * time.Hour
		disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 20, 100)
		store := openTestStore(t, disk)
		require.NoError(t, store.Put(blocks, 1))
		require.Equal(t, 10, store.Trash(listHashes(blocks[:10]), 2, time.Now()))
		for _, expectedCount := range []int{0, 0, 10} {
			time.Sleep(time.Hour)
			require.EqualValues(t, 10, store.Stats().TrashedCount)
			require.Equal(t, expectedCount, store.EmptyTrash(time.Now().Add(-trashPeriod)))
			_, err := store.Compact(t.Context(), 0, nil)
			require.NoError(t, err)
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			time.Sleep(1000 * time.Hour) // A wrong clock at the start must empty nothing.
			store = openTestStore(t, disk)
			require.EqualValues(t, 10, store.Stats().BlockCount)
		}
		requireReadable(t, store, blocks[10:])
	})
}

func TestPinOfATrashedBlockSurvivesACrashDuringFlushes(t *testing.T) {
	disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 100, 100)
	store := openTestStore(t, disk)
	require.NoError(t, store.Put(blocks, 1))
	store.Trash(listHashes(blocks), 2, time.Now())
	for position, pinned := range blocks {
		var flush sync.WaitGroup
		if flush.Go(func() { assert.NoError(t, store.SyncIndex()) }); position%3 == 0 {
			flush.Wait()
		}
		isPinned, isDone := store.TryPin(pinned.Ref(), 2)
		require.True(t, isPinned || !isDone && store.Pin(pinned.Ref(), 2))
		flush.Wait()
		restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (position % 2), RNG: newRandom(position)}))
		restarted.EmptyTrash(time.Now())
		requireReadable(t, restarted, blocks[:position+1], "block %d", position)
		require.NoError(t, restarted.Close())
	}
}

func TestPinAtEachStepOfAFlushSurvivesACrash(t *testing.T) {
	for pinnedStep, isPinned := 1, true; isPinned; pinnedStep++ {
		disk, blocks, onWrite := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 2, 100), func() {}
		store := openTestStore(t, captureBeforeWrites(disk, func() { onWrite() }))
		require.NoError(t, store.Put(blocks, 1))
		store.Trash(listHashes(blocks), 2, time.Now())
		store.files.get(1).verificationExpiry.Store(1 << 62)
		store.stopIndexWorkers() // They would flush the pin.
		store.indexWorkers.Wait()
		step := 0
		isPinned, onWrite = false, func() {
			if step++; step == pinnedStep {
				isPinned, _ = store.TryPin(blocks[0].Ref(), 2)
			}
		}
		require.NoError(t, store.SyncIndex())
		if step = pinnedStep; isPinned {
			restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			restarted.EmptyTrash(time.Now())
			requireReadable(t, restarted, blocks[:1], "step %d", pinnedStep)
		}
		require.True(t, isPinned || pinnedStep > 4, "step %d", pinnedStep)
	}
}

func TestAnotherHistoryRestoresTheTrash(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 20, 100)
		store := openTestStore(t, disk)
		require.NoError(t, store.SetHistory("first"))
		require.NoError(t, store.Put(blocks, 1))
		store.Trash(listHashes(blocks), 2, time.Now())
		if require.NoError(t, store.SyncIndex()); isRestarted {
			require.NoError(t, store.Close())
			store = openTestStore(t, disk)
		}
		require.NoError(t, store.SetHistory("first"))
		require.Zero(t, store.Stats().BlockCount)
		require.NoError(t, store.SetHistory("second"))
		for _, actual := range []*Store{store, openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))} {
			require.Zero(t, actual.EmptyTrash(time.Now()))
			require.EqualValues(t, len(blocks), actual.Stats().BlockCount)
		}
	}
}

func TestIndexThatWasUnavailableTrashesNoBlockThatWasPinnedMeanwhile(t *testing.T) {
	disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 1, 100)
	options := newTestOptions(disk)
	options.IndexDirectory = "/index"
	openStore := func() *Store {
		store, err := Open(options)
		require.NoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	store := openStore()
	require.NoError(t, store.Put(blocks, 1))
	store.Trash(listHashes(blocks), 2, time.Now())
	require.NoError(t, store.Close())
	options.IndexDirectory = "/unmounted"
	require.True(t, openStore().Pin(blocks[0].Ref(), 2))
	options.FS, options.IndexDirectory = disk.CrashClone(vfs.CrashCloneCfg{}), "/index"
	require.Zero(t, openStore().EmptyTrash(time.Now()))
}
