package segment

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestBlocksOfEverySizeSurviveReopeningOnRealDisk(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), PartitionCount: 3, SegmentSize: 8 << 20}
	var blocks []Block
	for _, size := range []int{1, 4047, 4048, 4049, 64 << 10, 1<<20 - 1, 1 << 20, 4<<20 + 1, block.MaxSize} {
		store, err := Open(options)
		require.NoError(t, err)
		for seed := range 2 {
			blocks = append(blocks, makeBlock(newRandom(seed), size))
			require.NoError(t, store.Put(blocks[len(blocks)-1:], 1))
			requireReadable(t, store, blocks)
		}
		require.Zero(t, store.Stats().DeadBytes)
		require.NoError(t, store.Close())
	}
}

func TestPutRefusesInvalidBlocksAndClosedStore(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	require.ErrorContains(t, store.Put([]Block{NewBlock(nil)}, 1), "size 0")
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.Put([]Block{NewBlock([]byte("a"))}, 1), ErrClosed)
}

func TestDuplicatePutStampsWithoutWriting(t *testing.T) {
	store, blocks := openTestStore(t, vfs.NewMem()), makeBlocks(newRandom(1), 50, 100)
	require.NoError(t, store.Put(blocks, 1))
	statsBefore := store.Stats()
	require.NoError(t, store.Put(blocks, 7))
	require.Equal(t, statsBefore, store.Stats())

	var listedHashes []block.Hash
	for id := range placement.PartitionID(testPartitionCount) {
		require.Len(t, listPartition(t, store, id), store.Count(id))
		for _, info := range listPartition(t, store, id) {
			require.Equal(t, id, placement.FindPartition(info.Hash, testPartitionCount))
			require.EqualValues(t, 7, info.Stamp)
			listedHashes = append(listedHashes, info.Hash)
		}
	}
	require.ElementsMatch(t, listHashes(blocks), listedHashes)
}

func TestPinRequiresTheStoredSize(t *testing.T) {
	store, stored := openTestStore(t, vfs.NewMem()), NewBlock([]byte("abc"))
	require.False(t, store.Pin(stored.Ref(), 1))
	require.NoError(t, store.Put([]Block{stored}, 1))
	require.True(t, store.Pin(stored.Ref(), 1))
	require.False(t, store.Pin(block.Ref{Hash: stored.Hash, Size: 4}, 1))
	require.False(t, store.PinVerified(block.Ref{Hash: stored.Hash, Size: 2}, 1))
}

func TestTrashRespectsStampsPinsAndItsPeriod(t *testing.T) {
	store, blocks, now := openTestStore(t, vfs.NewMem()), makeBlocks(newRandom(1), 4, 100), time.Unix(100, 0)
	require.NoError(t, store.Put(blocks, 1))
	require.True(t, store.Pin(blocks[0].Ref(), 2))
	require.True(t, store.Pin(blocks[0].Ref(), 1), "an older epoch must not lower the stamp")
	require.Equal(t, 3, store.Trash(listHashes(blocks), 2, now))
	requireReadable(t, store, blocks)
	require.EqualValues(t, 3, store.Stats().TrashedCount)

	require.True(t, store.Pin(blocks[1].Ref(), 2))
	require.NoError(t, store.Put(blocks[2:3], 2))
	require.Zero(t, store.EmptyTrash(now.Add(-time.Nanosecond)))
	require.Equal(t, 1, store.EmptyTrash(now))
	requireReadable(t, store, blocks[:3])
	_, err := store.Read(blocks[3].Hash)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestPinOrWriteCancelsPreparedDrop(t *testing.T) {
	store, blocks := openTestStore(t, vfs.NewMem()), makeBlocks(newRandom(1), 4, 100)
	require.NoError(t, store.Put(blocks, 1))
	store.PrepareDrop(listHashes(blocks[1:]))
	require.True(t, store.Pin(blocks[1].Ref(), 1))
	require.NoError(t, store.Put(blocks[2:3], 1))
	require.Equal(t, 1, store.Drop(listHashes(blocks)))
	requireReadable(t, store, blocks[:3])
}

func TestCompactionReclaimsActiveSegmentAndKeepsState(t *testing.T) {
	disk := segmenttest.NewDisk()
	store, blocks := openTestStore(t, disk), makeBlocks(newRandom(1), 20, 1000)
	require.NoError(t, store.Put(blocks, 5))
	removeBlocks(store, blocks[2:])
	store.Trash(listHashes(blocks[:1]), 6, time.Unix(100, 0))
	usedBefore, deadBytes := sumSegmentSizes(t, disk), store.Stats().DeadBytes

	reclaimedBytes, err := store.Compact(t.Context(), 0.999, nil)
	require.NoError(t, err)
	require.Zero(t, reclaimedBytes)
	throttleError := errors.New("throttle refused")
	_, err = store.Compact(t.Context(), 0, func(int) error { return throttleError })
	require.ErrorIs(t, err, throttleError)

	reclaimedBytes, err = store.Compact(t.Context(), 0, nil)
	require.NoError(t, err)
	require.Equal(t, deadBytes, reclaimedBytes)
	require.Equal(t, usedBefore-deadBytes, sumSegmentSizes(t, disk))
	requireReadable(t, store, blocks[:2])
	info, _ := store.Lookup(blocks[0].Hash)
	require.Equal(t, Info{Hash: blocks[0].Hash, Size: blocks[0].Ref().Size, Stamp: 5, IsTrashed: true}, info)
}

func TestFullDiskStillRestartsReadsAndCompacts(t *testing.T) {
	disk, random := segmenttest.NewDisk(), newRandom(1)
	disk.CapacityBytes.Store(512 << 10)
	store := openTestStore(t, disk)
	var kept, garbage []Block
	for {
		pair := makeBlocks(random, 2, 2000)
		if err := store.Put(pair, 1); err != nil {
			require.ErrorIs(t, err, ErrFull)
			break
		}
		kept, garbage = append(kept, pair[0]), append(garbage, pair[1])
	}
	require.True(t, store.Stats().IsFull)
	require.NoError(t, store.Put(kept, 2), "deduplicated blocks need no space")

	restartedDisk := &segmenttest.Disk{MemFS: disk.CrashClone(vfs.CrashCloneCfg{})}
	restartedDisk.CapacityBytes.Store(restartedDisk.GetUsedBytes())
	store = openTestStore(t, restartedDisk)
	requireReadable(t, store, kept)
	removeBlocks(store, garbage)
	_, err := store.Compact(t.Context(), 0, nil)
	require.ErrorIs(t, err, ErrFull, "another program has taken the reserve")

	restartedDisk.CapacityBytes.Store(512 << 10)
	_, err = store.Compact(t.Context(), 0, nil)
	require.NoError(t, err)
	require.False(t, store.Stats().IsFull)
	require.NoError(t, store.Put(makeBlocks(random, 100, 2000), 1))
	requireReadable(t, store, kept)
}

func TestReadsAndWritesSucceedDuringCompaction(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.OnDamage = func(hash block.Hash) { t.Errorf("intact block %s was quarantined", hash) }
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var workers, compactor sync.WaitGroup
	compactor.Go(func() {
		for ctx.Err() == nil {
			_, err := store.Compact(t.Context(), 0, nil)
			assert.NoError(t, err)
		}
	})
	for seed := range 4 {
		workers.Go(func() {
			var kept []Block
			for random := newRandom(seed); len(kept) < 100; {
				pair := makeBlocks(random, 2, 1000)
				result := make(chan error, 1)
				store.StartPut(pair, 1, Schedule{}, func(err error) { result <- err })
				assert.NoError(t, <-result)
				removeBlocks(store, pair[1:])
				kept = append(kept, pair[0])
				for _, expected := range kept {
					assert.True(t, store.PinVerified(expected.Ref(), 1))
				}
			}
		})
	}
	workers.Wait()
	cancel()
	compactor.Wait()
	require.EqualValues(t, 400, store.Stats().BlockCount)
}

func TestOpenDescriptorsAreBounded(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.SegmentSize = 1
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	blocks := makeBlocks(newRandom(1), maxOpenFiles+50, 16)
	for index := range blocks {
		require.NoError(t, store.Put(blocks[index:index+1], 1))
	}
	requireReadable(t, store, append(blocks, blocks...))
	require.Len(t, store.files.openFiles, maxOpenFiles)
}
