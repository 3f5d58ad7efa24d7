package segment

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

func TestStampsTrashAndDropMarksLeaveMemoryButEndWithTheProcess(t *testing.T) {
	disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 4, 100)
	store := openTestStore(t, disk)
	require.NoError(t, store.Put(blocks, 5))
	store.Trash(listHashes(blocks[:1]), 6, time.Unix(100, 0))
	store.PrepareDrop(listHashes(blocks[1:]))
	require.NoError(t, store.SyncIndex())
	require.Zero(t, store.GetIndexStats().UnflushedCount)
	info, _ := store.Lookup(blocks[0].Hash)
	require.Equal(t, Info{Hash: blocks[0].Hash, Size: blocks[0].Ref().Size, Stamp: 5, IsTrashed: true}, info)
	require.Equal(t, 1, store.Drop(listHashes(blocks[3:])))
	require.NoError(t, store.SyncIndex())
	// These pins clear the marks only in memory.
	require.True(t, store.Pin(blocks[0].Ref(), 6) && store.Pin(blocks[1].Ref(), 6))

	restarted := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Zero(t, restarted.EmptyTrash(time.Now())+restarted.Drop(listHashes(blocks)))
	for _, kept := range blocks[:3] {
		info, _ := restarted.Lookup(kept.Hash)
		require.Equal(t, Info{Hash: kept.Hash, Size: kept.Ref().Size}, info)
	}
	require.EqualValues(t, 3, restarted.Stats().BlockCount, "the dropped copy must not be handed off again")
}

func TestOpenTouchesABoundedNumberOfSegments(t *testing.T) {
	disk, blocks := vfs.NewMem(), makeBlocks(newRandom(1), 20*eagerCheckCount, 16)
	putSeparately(t, newTestOptions(disk), blocks)
	var operationCount atomic.Int64
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount.Add(1)
		return nil
	})))
	require.Less(t, operationCount.Load(), int64(5*eagerCheckCount))
	requireReadable(t, store, blocks)
}

func TestPinChecksTheSegmentFile(t *testing.T) {
	blocks := []Block{NewBlock([]byte("original"))}
	for range eagerCheckCount {
		blocks = append(blocks, makeBlock(newRandom(len(blocks)), 8))
	}
	foreign := NewBlock([]byte("imported"))
	for name, damage := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, headerSize) },
		"replaced": func(path string) error {
			if err := os.WriteFile(path+".new", append(appendHeader(nil, foreign.getHeader(), 0), foreign.Data...), 0o600); err != nil {
				return err
			}
			return os.Rename(path+".new", path)
		},
	} {
		for _, isRunning := range []bool{false, true} {
			directory := t.TempDir()
			putSeparately(t, Options{FS: vfs.Default, Directory: directory, PartitionCount: 4}, blocks)
			var store *Store
			if isRunning {
				store = openOnDisk(t, directory)
				require.True(t, store.Pin(blocks[0].Ref(), 1))
			}
			require.NoError(t, damage(filepath.Join(directory, "0000000001.seg")))
			if isRunning {
				time.Sleep(maxVerificationAge)
			} else {
				store = openOnDisk(t, directory)
			}
			isPinned, _ := store.TryPin(blocks[0].Ref(), 1)
			require.False(t, isPinned || store.Pin(blocks[0].Ref(), 1), "%s, running %v", name, isRunning)
			require.True(t, store.Pin(blocks[1].Ref(), 1))
			store.CheckFiles()
			require.EqualValues(t, eagerCheckCount, store.Stats().BlockCount)

			require.NoError(t, store.Close())
			store = openOnDisk(t, directory)
			require.False(t, store.Pin(blocks[0].Ref(), 1), "%s, running %v, after a restart", name, isRunning)
			require.Equal(t, name == "replaced", store.PinVerified(foreign.Ref(), 1))
		}
	}
}

func TestLostOrDamagedIndexIsRebuilt(t *testing.T) {
	original, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 200, 100)
	options := newTestOptions(original)
	options.IndexDirectory = "/index"
	putSeparately(t, options, blocks)
	for name, damage := range map[string]func(*vfs.MemFS){
		"no manifest": func(disk *vfs.MemFS) { require.NoError(t, disk.Remove("/segments/"+index.ManifestName)) },
		"no runs":     func(disk *vfs.MemFS) { require.NoError(t, disk.RemoveAll("/index")) },
		"bit rot": func(disk *vfs.MemFS) {
			store, err := Open(options)
			require.NoError(t, err)
			defer store.Close()
			names, _ := disk.List("/index")
			for _, name := range names {
				data, _ := disk.UnsafeGetFileDataBuffer("/index/" + name)
				data[0] ^= 1
			}
			require.ErrorIs(t, store.Put(blocks, 1), index.ErrDamaged)
			require.False(t, slices.ContainsFunc(blocks, func(stored Block) bool { return store.Pin(stored.Ref(), 1) }))
			_, err = store.Summarize(0)
			require.ErrorIs(t, err, index.ErrDamaged)
		},
	} {
		disk := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newRandom(1)})
		options.FS = disk
		damage(disk)
		store, err := Open(options)
		require.NoError(t, err, name)
		requireReadable(t, store, blocks, name)
		require.NoError(t, store.Close())
	}
}

func TestPowerLossAtEveryOperationOfARebuildKeepsEveryBlock(t *testing.T) {
	disk, blocks, random := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 40, 100), newRandom(2)
	putSeparately(t, newTestOptions(disk), blocks)
	names, err := disk.List("/segments")
	require.NoError(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) && !strings.HasSuffix(name, summarySuffix) {
			require.NoError(t, disk.Remove("/segments/"+name)) // What remains is a store of format version 1.
		}
	}
	var crashes []vfs.FS
	options := newTestOptions(captureBeforeWrites(disk, func() {
		crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(5), RNG: random}))
	}))
	options.IndexMemtableLength = 4
	store, err := Open(options)
	require.NoError(t, err)
	require.Less(t, store.GetIndexStats().UnflushedCount, int64(options.IndexMemtableLength))
	require.NoError(t, store.Close())
	require.Greater(t, len(crashes), 50)
	for position, crashed := range crashes {
		requireRecoverable(t, crashed, blocks, "operation %d", position)
	}
}

func TestScanSeesASnapshotAndBlocksNoWrite(t *testing.T) {
	store, blocks := openTestStore(t, vfs.NewMem()), makeBlocks(newRandom(1), 200, 100)
	require.NoError(t, errors.Join(store.Put(blocks[:90], 1), store.SyncIndex(), store.Put(blocks[90:100], 1)))
	var listedHashes []block.Hash
	require.NoError(t, store.Scan(index.MakeRange(0, math.MaxUint64), func(listed Info) bool {
		position := len(listedHashes)
		removeBlocks(store, blocks[position:][:1])
		require.NoError(t, errors.Join(store.Put(blocks[100+position:][:1], 1), store.SyncIndex()))
		listedHashes = append(listedHashes, listed.Hash)
		return true
	}))
	require.ElementsMatch(t, listHashes(blocks[:100]), listedHashes)
}
