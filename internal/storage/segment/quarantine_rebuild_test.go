package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/segment/segmenttest"
)

func TestQuarantineSurvivesARebuildOfTheIndex(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		disk, blocks := vfs.NewMem(), makeBlocks(newRandom(1), 3, 100)
		store := openTestStore(t, disk)
		if require.NoError(t, store.Put(blocks, 1)); isSealed {
			require.NoError(t, store.Close())
			store = openTestStore(t, disk)
		}
		getFileBytes(t, disk, 1, segmentSuffix)[headerSize] ^= 1
		require.False(t, store.PinVerified(blocks[0].Ref(), 1))
		store.AcknowledgeDamage(store.GetDamage())
		require.NoError(t, store.Close())
		require.NoError(t, disk.Remove("/segments/"+index.ManifestName))
		store = openTestStore(t, disk)
		require.False(t, store.Pin(blocks[0].Ref(), 1))
		requireReadable(t, store, blocks[1:])
	}
}

func TestQuarantineSurvivesARestartWithoutSpaceForTheIndex(t *testing.T) {
	disk, blocks := segmenttest.NewDisk(), makeBlocks(newRandom(1), 1, 100)
	putSeparately(t, newTestOptions(disk), blocks)
	disk.CapacityBytes.Store(1)
	store := openTestStore(t, disk)
	store.Quarantine(blocks[0].Hash)
	store.AcknowledgeDamage(store.GetDamage())
	require.NoError(t, store.Close())
	require.False(t, openTestStore(t, disk).Pin(blocks[0].Ref(), 1))
}
