package segment

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/placement"
	"github.com/tessera-drive/tessera/internal/segment/segmenttest"
)

// workload runs random operations and tracks the blocks that must survive.
type workload struct {
	mutex        sync.Mutex
	acknowledged []Block
}

func (w *workload) listAcknowledged() []Block {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.acknowledged)
}

func (w *workload) setAcknowledged(blocks []Block) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.acknowledged = blocks
}

// run tolerates one injected error and returns the open store.
func (w *workload) run(t *testing.T, filesystem vfs.FS, seed int) *Store {
	random := newRandom(seed)
	var store *Store
	for step := range 24 {
		if step%10 == 0 {
			if store != nil {
				require.NoError(t, store.Close())
			}
			var err error
			if store, err = Open(newTestOptions(filesystem)); err != nil {
				store = openTestStore(t, filesystem)
			}
		}
		if blocks := w.listAcknowledged(); random.IntN(4) == 0 {
			random.Shuffle(len(blocks), func(a, b int) { blocks[a], blocks[b] = blocks[b], blocks[a] })
			w.setAcknowledged(blocks[len(blocks)/3:])
			removeBlocks(store, blocks[:len(blocks)/3])
			if _, err := store.Compact(t.Context(), random.Float64()/2, nil); err != nil {
				require.ErrorIs(t, err, errorfs.ErrInjected)
			}
		} else if added := makeBlocks(random, 1+random.IntN(4), 6000); store.Put(added, 1) == nil {
			w.setAcknowledged(append(blocks, added...))
		}
	}
	t.Cleanup(func() { store.Close() })
	return store
}

// requireRecoverable also checks that recovery indexes no torn record, which a pin would count as a copy.
func requireRecoverable(t *testing.T, filesystem vfs.FS, acknowledged []Block, messageAndArguments ...any) {
	store, err := Open(newTestOptions(filesystem))
	require.NoError(t, err, messageAndArguments...)
	defer store.Close()
	requireReadable(t, store, acknowledged, messageAndArguments...)
	for id := range placement.PartitionID(testPartitionCount) {
		for _, info := range store.List(id) {
			require.True(t, store.PinVerified(block.Ref{Hash: info.Hash, Size: info.Size}, 1), messageAndArguments...)
		}
	}
}

func TestPowerLossAtEveryOperationKeepsAcknowledgedBlocks(t *testing.T) {
	type crash struct {
		filesystem   vfs.FS
		acknowledged []Block
	}
	for seed := range 12 {
		var crashes []crash
		var mutex sync.Mutex
		disk, random, work := vfs.NewCrashableMem(), newRandom(seed), &workload{}
		work.run(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				clone := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(5), RNG: random})
				crashes = append(crashes, crash{clone, work.listAcknowledged()})
			}
			return nil
		})), seed).Close()
		require.Greater(t, len(crashes), 40)
		for index, state := range crashes {
			requireRecoverable(t, state.filesystem, state.acknowledged, "seed %d, operation %d", seed, index)
		}
	}
}

func TestErrorAtEveryOperationKeepsAcknowledgedBlocks(t *testing.T) {
	for failingIndex := int64(1); ; failingIndex++ {
		var operationCount atomic.Int64
		var isFinished atomic.Bool
		disk, work := vfs.NewCrashableMem(), &workload{}
		store := work.run(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if !isFinished.Load() && operationCount.Add(1) == failingIndex {
				return errorfs.ErrInjected
			}
			return nil
		})), 1)
		isFinished.Store(true)
		requireReadable(t, store, work.listAcknowledged(), "operation %d", failingIndex)
		require.NoError(t, store.Put(makeBlocks(newRandom(2), 1, 100), 1), "operation %d", failingIndex)
		requireRecoverable(t, disk.CrashClone(vfs.CrashCloneCfg{}), work.listAcknowledged(), "operation %d", failingIndex)
		if operationCount.Load() < failingIndex {
			require.Greater(t, failingIndex, int64(100))
			return
		}
	}
}

func TestFailedFsyncIsNotRetriedAsIfItHadWorked(t *testing.T) {
	disk := segmenttest.NewDisk()
	store, blocks := openTestStore(t, disk), makeBlocks(newRandom(1), 3, 100)
	require.NoError(t, store.Put(blocks[:1], 1))
	disk.IsSyncFailing.Store(true)
	for range 100 {
		require.Error(t, store.Put(blocks[1:2], 1))
	}
	require.Len(t, store.files.list(), 1, "failed writes must not accumulate segments")
	disk.IsSyncFailing.Store(false)
	require.NoError(t, store.Put(blocks[2:], 1))
	require.False(t, store.Pin(blocks[1].Ref(), 1))
	require.NoError(t, store.Put(blocks[1:2], 1))
	requireRecoverable(t, disk.CrashClone(vfs.CrashCloneCfg{}), blocks)
}

func TestRecordsFoundAfterProcessCrashAreSyncedBeforeTheyArePinned(t *testing.T) {
	disk, stored := vfs.NewCrashableMem(), NewBlock([]byte("written but never synced"))
	require.NoError(t, openTestStore(t, disk).Put([]Block{NewBlock([]byte("a"))}, 1))
	file, err := disk.OpenReadWrite("/segments/0000000001.seg", writeCategory)
	require.NoError(t, err)
	const offset = headerSize + 1
	_, err = file.WriteAt(append(appendHeader(nil, recordHeader{stored.Ref(), stored.Checksum}, offset), stored.Data...), offset)
	require.NoError(t, err)

	require.True(t, openTestStore(t, disk).Pin(stored.Ref(), 1))
	requireRecoverable(t, disk.CrashClone(vfs.CrashCloneCfg{}), []Block{stored})
}
