package index

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestTrashFlagsInRunsOfVersion2AreNeverDecoded(t *testing.T) {
	disk, old, added := vfs.NewMem(), Entry{Hash: makeHash(1), Size: 1}, Entry{Hash: makeHash(2), Size: 1, Volatile: Volatile{Flags: FlagTrashed}}
	actual := openTestIndex(t, disk)
	require.NoError(t, actual.Update(old.Hash, func(found *Entry) { found.Size, found.Flags = old.Size, FlagTrashed }))
	require.NoError(t, actual.Flush())
	encoded := binary.LittleEndian.AppendUint32([]byte(version2ManifestMagic), testPartitionCount)
	encoded = appendTable(appendTable(appendTable(encoded, []runHeader{actual.runs[0].runHeader}), actual.flushed.partitions), actual.flushed.segments)
	file, err := disk.Create(ManifestName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(appendChecksum(encoded))
	require.NoError(t, err)

	actual = openTestIndex(t, disk)
	requireContent(t, actual, map[block.Hash]Entry{old.Hash: old})
	require.NoError(t, actual.Update(added.Hash, func(found *Entry) { *found = added }))
	require.NoError(t, actual.Flush())
	requireContent(t, openTestIndex(t, disk), map[block.Hash]Entry{old.Hash: old, added.Hash: added})
}
