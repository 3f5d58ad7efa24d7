package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestUnreadableCopyCountsAfterARestartOnlyOnceItWasRead(t *testing.T) {
	disk, blocks := segmenttest.NewDisk(), makeBlocks(newRandom(1), 1, 100)
	store := openTestStore(t, disk)
	require.NoError(t, store.Put(blocks, 1))
	disk.UnreadablePath.Store(new("/segments/0000000001.seg"))
	_, err := store.Read(blocks[0].Hash)
	require.ErrorIs(t, err, ErrUnreadable)
	for range 2 {
		store.AcknowledgeDamage(store.GetDamage())
		require.NoError(t, store.Close())
		store = openTestStore(t, disk)
		require.False(t, store.Pin(blocks[0].Ref(), 1))
	}
	disk.UnreadablePath.Store(nil)
	requireReadable(t, store, blocks)
	require.NoError(t, store.Close())
	require.Empty(t, openTestStore(t, disk).GetDamage())
}

func TestLostSegmentIsRememberedUntilItsReportIsAcknowledged(t *testing.T) {
	disk := vfs.NewMem()
	putSeparately(t, newTestOptions(disk), makeBlocks(newRandom(1), 2, 100))
	require.NoError(t, disk.Remove("/segments/0000000001.seg"))
	require.NoError(t, openTestStore(t, disk).Close())
	store := openTestStore(t, disk)
	require.Len(t, store.GetDamage().ListPartitions(testPartitionCount), testPartitionCount)
	store.AcknowledgeDamage(store.GetDamage())
	require.NoError(t, store.Close())
	require.Empty(t, openTestStore(t, disk).GetDamage())
}

func TestStoreThatNeverHadASegmentIsNotDamaged(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	for _, options.WasUsed = range []bool{false, true} {
		store, err := Open(options)
		require.NoError(t, err)
		require.Empty(t, store.GetDamage())
		require.NoError(t, store.Close())
	}
}
