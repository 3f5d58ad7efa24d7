package index

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
)

func TestIndexWithRunsOfVersion2IsDiscarded(t *testing.T) {
	for _, magic := range []string{"TSI\x02", manifestMagic} {
		disk := vfs.NewMem()
		actual := openTestIndex(t, disk)
		require.NoError(t, actual.Update(makeHash(1), func(found *Entry) { found.Size, found.Flags = 1, FlagTrashed }))
		require.NoError(t, actual.Flush())
		encoded := binary.LittleEndian.AppendUint32([]byte(magic), testPartitionCount)
		encoded = appendTable(appendTable(appendTable(encoded, []runHeader{actual.runs[0].runHeader}), actual.flushed.partitions), actual.flushed.segments)
		if magic == manifestMagic {
			encoded = binary.LittleEndian.AppendUint64(appendTable(appendTable(encoded, actual.flushed.held), []uint64{actual.runs[0].ID}), 0)
		}
		file, err := disk.Create(ManifestName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(appendChecksum(encoded))
		require.NoError(t, err)

		requireContent(t, openTestIndex(t, disk), map[block.Hash]Entry{})
	}
}
