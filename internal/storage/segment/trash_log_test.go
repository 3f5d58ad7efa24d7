package segment

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

func openLoggingStore(t *testing.T, disk vfs.FS) *Store {
	options := newTestOptions(disk)
	options.AllowsTrashLog, options.DisablesEarlyFlushes = func() bool { return true }, true
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func removeManifest(disk vfs.FS) { _ = disk.Remove("/segments/" + index.ManifestName) }

func TestTrashAndItsAgeSurviveARestorationACrashAndARebuild(t *testing.T) {
	for _, isRebuilt := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 20, 100)
			store := openLoggingStore(t, disk)
			require.NoError(t, store.Put(blocks, 1))
			store.Trash(listHashes(blocks[:10]), 2, time.Now())
			time.Sleep(time.Hour)
			require.NoError(t, store.SyncIndex())
			require.True(t, store.Pin(blocks[9].Ref(), 2))
			if disk = disk.CrashClone(vfs.CrashCloneCfg{}); isRebuilt {
				removeManifest(disk)
			}
			store = openLoggingStore(t, disk)
			require.Zero(t, store.EmptyTrash(time.Now().Add(-61*time.Minute)))
			require.Equal(t, 9, store.EmptyTrash(time.Now().Add(-time.Hour)))
			requireReadable(t, store, blocks[9:])
		})
	}
}

func TestEachDamagedByteOfTheTrashLogRestoresTheTrash(t *testing.T) {
	disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 2, 100)
	store := openLoggingStore(t, disk)
	require.NoError(t, store.Put(blocks, 1))
	store.Trash(listHashes(blocks), 2, time.Now())
	require.NoError(t, store.SyncIndex())
	require.True(t, store.Pin(blocks[0].Ref(), 2))
	for offset := range 4 * trashEntrySize {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		content, err := damaged.UnsafeGetFileDataBuffer(store.getTrashMarkPath())
		require.NoError(t, err)
		content[offset] ^= 1
		require.EqualValues(t, 2, openLoggingStore(t, damaged).Stats().BlockCount, "offset %d", offset)
	}
}

func TestRandomOperationsTrashNoPinnedBlockAndKeepTheFlushedTrash(t *testing.T) {
	for seed := range 40 {
		random, disk := newRandom(seed), vfs.NewCrashableMem()
		blocks, store := makeBlocks(random, 12, 9000), openLoggingStore(t, disk)
		isLive, isTrashFlushed := map[block.Hash]bool{}, map[block.Hash]bool{}
		for step := range 150 {
			selected := blocks[random.IntN(len(blocks))]
			switch operation := random.IntN(12); {
			case operation < 3:
				require.NoError(t, store.Put([]Block{selected}, 1))
				isLive[selected.Hash], isTrashFlushed[selected.Hash] = true, false
			case operation < 4 && store.Pin(selected.Ref(), 1):
				isLive[selected.Hash], isTrashFlushed[selected.Hash] = true, false
			case operation < 7:
				store.Trash([]block.Hash{selected.Hash}, 2, time.Now())
				isLive[selected.Hash] = false
			case operation < 8:
				store.PrepareDrop([]block.Hash{selected.Hash})
				store.Drop([]block.Hash{selected.Hash})
				isLive[selected.Hash], isTrashFlushed[selected.Hash] = false, false
				_, err := store.Compact(t.Context(), 0, nil)
				require.NoError(t, err)
			case operation < 10:
				require.NoError(t, store.SyncIndex())
				for _, stored := range blocks {
					info, _ := store.Lookup(stored.Hash)
					isTrashFlushed[stored.Hash] = info.IsTrashed
				}
			default:
				if disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random}); operation == 11 {
					removeManifest(disk)
				}
				require.NoError(t, store.Close())
				store = openLoggingStore(t, disk)
				for _, stored := range blocks {
					info, isFound := store.Lookup(stored.Hash)
					require.False(t, isLive[stored.Hash] && (!isFound || info.IsTrashed), "seed %d, step %d: a live block is absent or trashed", seed, step)
					require.False(t, isTrashFlushed[stored.Hash] && !info.IsTrashed, "seed %d, step %d: a trashed block is live", seed, step)
				}
			}
		}
	}
}

func FuzzDecodeTrashLog(f *testing.F) {
	f.Add(encodeTrashEntries([]trashEntry{{kind: entryClock, trashTime: 5}, {kind: entryTrashed, hash: block.Hash{1}}}, 0))
	f.Fuzz(func(t *testing.T, content []byte) {
		if logged, err := decodeTrashLog(content); err == nil {
			require.EqualValues(t, len(content), logged.entryCount*trashEntrySize)
		}
	})
}

func TestPinWhoseRestorationCannotBeLoggedSurvivesACrash(t *testing.T) {
	disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 2, 100)
	var isFull atomic.Bool
	store := openLoggingStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})))
	require.NoError(t, store.Put(blocks, 1))
	store.Trash(listHashes(blocks), 2, time.Now())
	require.NoError(t, store.SyncIndex())
	isFull.Store(true)
	require.True(t, store.Pin(blocks[0].Ref(), 2))
	require.Zero(t, store.trashMark.loggedCount)
	restarted := openLoggingStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	restarted.EmptyTrash(time.Now())
	requireReadable(t, restarted, blocks[:1])
}
