package segment

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestScrubReadsSequentially(t *testing.T) {
	disk, random := &segmenttest.SeekingDisk{FS: vfs.NewMem()}, newRandom(1)
	store, err := Open(Options{FS: disk, Directory: "/segments", PartitionCount: testPartitionCount, SegmentSize: 8 << 20})
	require.NoError(t, err)
	defer store.Close()
	for range 1600 {
		require.NoError(t, store.Put([]Block{makeBlock(random, 10<<10)}, 1))
	}
	require.NoError(t, store.SyncIndex())
	measureRate := func(read func()) float64 {
		before := disk.GetBusyTime()
		read()
		return float64(store.Stats().LiveBytes) / 1e6 / (disk.GetBusyTime() - before).Seconds()
	}
	scrubRate := measureRate(func() {
		var verifiedBytes int64
		require.NoError(t, store.Scrub(ScrubPosition{}, func(ScrubPosition, int) error { return nil }, func(byteCount, _ int) { verifiedBytes += int64(byteCount) }))
		require.Equal(t, store.Stats().DiskBytes, verifiedBytes)
	})
	hashOrderRate := measureRate(func() {
		for id := range placement.PartitionID(testPartitionCount) {
			for _, stored := range listPartition(t, store, id) {
				require.NoError(t, store.View(stored.Hash, func(Block) {}))
			}
		}
	})
	t.Logf("modelled MB/s: %.1f in segment order, %.1f in hash order", scrubRate, hashOrderRate)
	require.Greater(t, scrubRate, 40.0)
	require.Less(t, hashOrderRate, 2.0)
}

func TestInterruptedScrubResumesAndReportsOnlyLiveDamage(t *testing.T) {
	disk, blocks := vfs.NewMem(), makeBlocks(newRandom(1), 6, 100)
	misnamed := Block{Hash: block.Sum([]byte("other")), Data: []byte("data"), Checksum: ComputeChecksum([]byte("data"))}
	putSeparately(t, newTestOptions(disk), append(blocks, misnamed))
	var damagedHashes []block.Hash
	options := newTestOptions(disk)
	options.OnDamage = func(hash block.Hash) { damagedHashes = append(damagedHashes, hash) }
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	removeBlocks(store, blocks[:1])
	for _, id := range []uint32{1, 2, 5} {
		getFileBytes(t, disk, id, segmentSuffix)[headerSize] ^= 1
	}
	getFileBytes(t, disk, 5, summarySuffix)[10] ^= 1

	var position ScrubPosition
	errInterrupted, readCount := errors.New("interrupted"), 0
	for err = errInterrupted; errors.Is(err, errInterrupted); {
		endCount := readCount + 2
		err = store.Scrub(position, func(next ScrubPosition, _ int) error {
			if position = next; readCount == endCount {
				return errInterrupted
			}
			return nil
		}, func(int, int) { readCount++ })
	}
	require.NoError(t, err)
	require.Equal(t, 6, readCount)
	require.Equal(t, []block.Hash{blocks[1].Hash, blocks[4].Hash, misnamed.Hash}, damagedHashes)
}

func TestListingForRepairFollowsTheOrderOnDisk(t *testing.T) {
	store, blocks := openTestStore(t, vfs.NewMem()), makeBlocks(newRandom(1), 100, 2000)
	for batch := range slices.Chunk(blocks, 10) {
		require.NoError(t, errors.Join(store.SyncIndex(), store.Put(batch, 0)))
	}
	listed, err := store.ListByLocation(index.MakeRange(0, math.MaxUint64))
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(blocks, listed, func(expected Block, actual Info) bool { return expected.Ref() == actual.Ref() }))
}
