package statedb

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// createStateWithTable returns a closed database in "state" whose table starts with the block index, and the path of its file whose name has part.
func createStateWithTable(t *testing.T, part string) (vfs.FS, string) {
	filesystem := vfs.NewMem()
	database, err := Open(filesystem, "state", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var list block.List
	for index := range 1000 {
		list = append(list, block.Ref{Hash: block.Sum([]byte(fmt.Sprint(index))), Size: minIndexedBlockSize})
	}
	state := &State{Trees: tree.New(), Metadata: Metadata{Cursor: 1}}
	require.NoError(t, errors.Join(database.RecordLocalBlocks(map[tree.NodeID]block.List{1: list}), database.store.Flush(), database.Save(state, true), database.Close()))
	fileNames, err := filesystem.List("state")
	require.NoError(t, err)
	return filesystem, "state/" + fileNames[slices.IndexFunc(fileNames, func(name string) bool { return strings.Contains(name, part) })]
}

func TestStateWithoutItsManifestMarkerIsCorrupt(t *testing.T) {
	filesystem, markerPath := createStateWithTable(t, "marker.manifest")
	require.NoError(t, filesystem.Remove(markerPath))
	_, err := Open(filesystem, "state", slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDamagedBlockIndexIsCorrupt(t *testing.T) {
	filesystem, tablePath := createStateWithTable(t, ".sst")
	file, err := filesystem.OpenReadWrite(tablePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 100)
	require.NoError(t, errors.Join(err, file.Close()))
	database, err := Open(filesystem, "state", slog.New(slog.DiscardHandler))
	if err == nil {
		_, err = database.Load()
		require.NoError(t, database.Close())
	}
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestReadOnlyStateIsLoadedWithoutAWrite(t *testing.T) {
	filesystem, _ := createStateWithTable(t, "")
	observed := errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			t.Errorf("unexpected write to %s", operation.Path)
		}
		return nil
	}))
	for directory, expectedCursor := range map[string]api.Seq{"state": 1, "absent": 0} {
		database, err := OpenReadOnly(observed, directory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		state, err := database.Load()
		require.NoError(t, errors.Join(err, database.Close()))
		require.Equal(t, expectedCursor, state.Cursor)
	}
}
