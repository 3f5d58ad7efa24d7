package segment

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
)

var secondPiece = pieces.Span{Start: pieces.Size, End: 2 * pieces.Size}

func readSecondPiece(t *testing.T, store *Store, expected Block) error {
	t.Helper()
	reply, err := store.ReadPieces(expected.Ref(), secondPiece)
	if err == nil {
		require.Equal(t, expected.Data[secondPiece.Start:secondPiece.End], reply[:pieces.Size])
		_, isIntact := pieces.Verify(expected.Ref(), secondPiece, reply[:pieces.Size], reply[pieces.Size:])
		require.True(t, isIntact)
	}
	return err
}

func TestPieceTablesSurviveCrashesRebuildsAndCompaction(t *testing.T) {
	random, disk := newRandom(1), vfs.NewCrashableMem()
	options, isAllowed := newTestOptions(disk), false
	options.SegmentSize, options.AllowsPieceTables = 1<<20, func() bool { return isAllowed }
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	older, newer, removed := makeBlock(random, 2*pieces.Size), makeBlock(random, 2*pieces.Size+1), makeBlock(random, 3*pieces.Size)
	require.NoError(t, store.Put([]Block{older}, 1))
	require.EqualValues(t, plainVersion, getFileBytes(t, disk, 1, segmentSuffix)[versionIndex])
	isAllowed = true
	require.NoError(t, store.Put([]Block{removed, newer}, 1))
	requireFormats := func(store *Store, phase string) {
		require.ErrorIs(t, readSecondPiece(t, store, older), ErrNoPieceTable, phase)
		require.NoError(t, readSecondPiece(t, store, newer), phase)
		requireReadable(t, store, []Block{older, newer}, phase)
		require.Zero(t, store.Stats().DeadBytes, phase)
	}
	requireFormats(store, "written")

	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	reopened := openTestStore(t, disk)
	requireFormats(reopened, "scanned")
	removeBlocks(reopened, []Block{removed})
	for _, expectedBytes := range []int{headerSize + len(removed.Data) + len(removed.PieceTable), 0} {
		reclaimedBytes, err := reopened.Compact(t.Context(), 0, nil)
		require.NoError(t, err)
		require.EqualValues(t, expectedBytes, reclaimedBytes)
	}
	requireFormats(reopened, "compacted")
	require.NoError(t, reopened.Close())
	reopened = openTestStore(t, disk)
	requireFormats(reopened, "loaded from the index")
	require.NoError(t, reopened.Close())
	require.NoError(t, disk.Remove("/segments/"+index.ManifestName))
	requireFormats(openTestStore(t, disk), "rebuilt from summaries")
}

func TestDamagedPieceOrEntryQuarantinesTheCopy(t *testing.T) {
	const size = 3 * pieces.Size
	stored, other := makeBlock(newRandom(1), size), makeBlock(newRandom(2), size)
	for name, damage := range map[string]func(body []byte){
		"data":           func(body []byte) { body[secondPiece.End-1] ^= 1 },
		"own entry":      func(body []byte) { body[size+4] ^= 1 },
		"previous entry": func(body []byte) { body[size] ^= 1 },
		"other block":    func(body []byte) { copy(body, slices.Concat(other.Data, other.PieceTable)) },
		"other offset": func(body []byte) {
			copy(body[pieces.Size:], body[2*pieces.Size:size])
			copy(body[size:], body[size+4:])
		},
	} {
		disk := writeUnsealedSegment(t, []Block{stored})
		store := openTestStore(t, disk)
		damage(getFileBytes(t, disk, 1, segmentSuffix)[headerSize:])
		require.ErrorIs(t, readSecondPiece(t, store, stored), ErrCorrupt, name)
		require.False(t, store.Pin(stored.Ref(), 1), name)
	}
}

func TestReadPiecesReadsNoOtherPiece(t *testing.T) {
	stored := makeBlock(newRandom(1), 3*pieces.Size)
	disk := writeUnsealedSegment(t, []Block{stored})
	store := openTestStore(t, disk)
	data := getFileBytes(t, disk, 1, segmentSuffix)[headerSize:]
	data[secondPiece.Start-1] ^= 1
	data[secondPiece.End] ^= 1
	require.NoError(t, readSecondPiece(t, store, stored))
}

func TestTornPieceTableDoesNotCountAsACopy(t *testing.T) {
	stored := makeBlock(newRandom(1), 2*pieces.Size)
	disk := writeUnsealedSegment(t, []Block{stored})
	content := getFileBytes(t, disk, 1, segmentSuffix)
	clear(content[len(content)-len(stored.PieceTable):])
	require.False(t, openTestStore(t, disk).Pin(stored.Ref(), 1))
}
