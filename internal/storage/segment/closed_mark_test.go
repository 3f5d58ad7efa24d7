package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecordsThatVanishBeforeAnIndexFlushRaiseASuspicion(t *testing.T) {
	const activePath = "/segments/0000000002.seg"
	blocks := makeBlocks(newRandom(1), 3, 100)
	for name, remainingSize := range map[string]int{"deleted": -1, "empty": 0, "record boundary": headerSize + len(blocks[1].Data)} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			store := openTestStore(t, disk)
			store.AcknowledgeSuspicion()
			require.NoError(t, store.Put(blocks[:1], 1))
			require.NoError(t, store.Close())
			store = openTestStore(t, disk)
			require.False(t, store.MayLackSegments())
			require.NoError(t, store.Put(blocks[1:], 1))

			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			content := getFileBytes(t, disk, 2, segmentSuffix)
			require.NoError(t, disk.Remove(activePath))
			if remainingSize >= 0 {
				file, err := disk.Create(activePath, writeCategory)
				require.NoError(t, err)
				_, err = file.Write(content[:remainingSize])
				require.NoError(t, err)
			}
			for _, isReported := range []bool{false, true} {
				store = openTestStore(t, disk)
				require.True(t, store.MayLackSegments())
				if isReported {
					store.AcknowledgeSuspicion()
				}
				require.NoError(t, store.Close())
			}
			require.False(t, openTestStore(t, disk).MayLackSegments())
		})
	}
}

func TestSegmentThatVanishesWithTheIndexRaisesASuspicion(t *testing.T) {
	disk := vfs.NewMem()
	putSeparately(t, newTestOptions(disk), makeBlocks(newRandom(1), 2, 100))
	store := openTestStore(t, disk)
	store.AcknowledgeSuspicion()
	require.NoError(t, store.Close())
	for _, name := range []string{"0000000001.seg", "0000000001.sum", "index.manifest"} {
		require.NoError(t, disk.Remove("/segments/"+name))
	}
	for range 2 {
		store = openTestStore(t, disk)
		require.True(t, store.MayLackSegments())
		require.NoError(t, store.Close())
	}
}
