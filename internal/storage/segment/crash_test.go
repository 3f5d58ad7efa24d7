package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

type workloadShape struct {
	maxBlockSize int
	segmentSize  int64
	stepCount    int
}

var (
	smallBlockWorkload = workloadShape{6000, 32 << 10, 24}
	// largeBlockWorkload has records that are large enough for holes.
	largeBlockWorkload = workloadShape{4 * minPunchedRecordSize, 256 << 10, 14}
)

// workload runs random operations and tracks the blocks that must survive.
type workload struct {
	workloadShape
	isPunching   atomic.Bool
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
	options := newTestOptions(filesystem)
	options.SegmentSize, options.IndexMemtableLength = w.segmentSize, 5
	var store *Store
	for step := range w.stepCount {
		if step%10 == 0 {
			if store != nil {
				require.NoError(t, store.Close())
			}
			var err error
			if store, err = Open(options); err != nil {
				store, err = Open(options)
				require.NoError(t, err)
			}
		}
		if blocks := w.listAcknowledged(); random.IntN(4) == 0 {
			random.Shuffle(len(blocks), func(a, b int) { blocks[a], blocks[b] = blocks[b], blocks[a] })
			w.setAcknowledged(blocks[len(blocks)/3:])
			removeBlocks(store, blocks[:len(blocks)/3])
			w.isPunching.Store(true)
			if _, err := store.PunchHoles(t.Context(), nil); err != nil {
				require.ErrorIs(t, err, errorfs.ErrInjected)
			}
			w.isPunching.Store(false)
			if _, err := store.Compact(t.Context(), random.Float64()/2, nil); err != nil {
				require.ErrorIs(t, err, errorfs.ErrInjected)
			}
		} else if added := makeBlocks(random, 1+random.IntN(4), w.maxBlockSize); store.Put(added, 1) == nil {
			w.setAcknowledged(append(blocks, added...))
		}
	}
	t.Cleanup(func() { store.Close() })
	return store
}

// checkRecovery also checks that recovery indexes no torn record and no hole, which a pin would count as a copy.
func checkRecovery(filesystem vfs.FS, acknowledged []Block) error {
	store, err := Open(newTestOptions(filesystem))
	if err != nil {
		return err
	}
	defer store.Close()
	verifyBlock := func(expected block.Ref) error {
		data, err := store.Read(expected.Hash)
		if err == nil && (block.Sum(data) != expected.Hash || !store.PinVerified(expected, 1)) {
			return fmt.Errorf("block %s has other bytes or cannot be pinned", expected.Hash)
		}
		return err
	}
	for _, expected := range acknowledged {
		err = cmp.Or(err, verifyBlock(expected.Ref()))
	}
	for id := range placement.PartitionID(testPartitionCount) {
		expectedCount, listedCount := store.Count(id), 0
		scanError := store.Scan(store.GetRange(id), func(listed Info) bool {
			err, listedCount = cmp.Or(err, verifyBlock(listed.Ref())), listedCount+1
			return true
		})
		if err = errors.Join(err, scanError); err == nil && listedCount != expectedCount {
			err = fmt.Errorf("partition %d lists %d blocks, expected %d", id, listedCount, expectedCount)
		}
	}
	return err
}

func requireRecoverable(t *testing.T, filesystem vfs.FS, acknowledged []Block, messageAndArguments ...any) {
	require.NoError(t, checkRecovery(filesystem, acknowledged), messageAndArguments...)
}

// captureBeforeWrites calls capture before each operation that modifies disk. The calls do not overlap.
func captureBeforeWrites(disk vfs.FS, capture func()) vfs.FS {
	var mutex sync.Mutex
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			capture()
		}
		return nil
	}))
}

// sweepPowerLosses returns the first failure to recover from a power loss during a workload, with or without the index.
func sweepPowerLosses(t *testing.T, seed int, shape workloadShape) (err error) {
	disk, random, work, operationCount := vfs.NewCrashableMem(), newRandom(seed), &workload{workloadShape: shape}, 0
	work.run(t, captureBeforeWrites(disk, func() {
		if operationCount++; err != nil {
			return
		}
		// A block that is acknowledged both before and after the clone must be in it.
		before := work.listAcknowledged()
		clone := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * random.IntN(5), RNG: random})
		after := listHashes(work.listAcknowledged())
		if operationCount%5 == 0 {
			_ = clone.Remove("/segments/" + index.ManifestName) // It may not exist yet.
		}
		if err = checkRecovery(clone, slices.DeleteFunc(before, func(stored Block) bool { return !slices.Contains(after, stored.Hash) })); err != nil {
			err = fmt.Errorf("seed %d, operation %d: %w", seed, operationCount, err)
		}
	}), seed).Close()
	require.Greater(t, operationCount, 40)
	return err
}

func TestPowerLossAtEveryOperationKeepsAcknowledgedBlocks(t *testing.T) {
	t.Parallel()
	for seed := range 12 {
		require.NoError(t, sweepPowerLosses(t, seed, smallBlockWorkload))
	}
	for seed := range 4 {
		require.NoError(t, sweepPowerLosses(t, seed, largeBlockWorkload))
	}
}

func TestErrorAtEveryOperationKeepsAcknowledgedBlocks(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]workloadShape{"small": smallBlockWorkload, "large": largeBlockWorkload} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sweepErrors(t, shape)
		})
	}
}

func sweepErrors(t *testing.T, shape workloadShape) {
	for failingIndex := int64(1); ; failingIndex++ {
		var operationCount atomic.Int64
		var isFinished atomic.Bool
		disk, work := vfs.NewCrashableMem(), &workload{workloadShape: shape}
		store := work.run(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			// Large blocks add only the punching of holes to what the small ones cover.
			isCounted := shape == smallBlockWorkload || work.isPunching.Load()
			if isCounted && !isFinished.Load() && operationCount.Add(1) == failingIndex {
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
	_, err = file.WriteAt(append(appendHeader(nil, stored.getHeader(), offset), stored.Data...), offset)
	require.NoError(t, err)

	require.True(t, openTestStore(t, disk).Pin(stored.Ref(), 1))
	requireRecoverable(t, disk.CrashClone(vfs.CrashCloneCfg{}), []Block{stored})
}
