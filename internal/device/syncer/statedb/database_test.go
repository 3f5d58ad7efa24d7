package statedb

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func openDatabase(t *testing.T, filesystem vfs.FS) (*Database, *State) {
	database, err := Open(filesystem, "", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, database.Close()) })
	state, err := database.Load()
	require.NoError(t, err)
	return database, state
}

func addEditedFile(trees *tree.Tree) *tree.Node {
	node := trees.AddNode(localfs.KindFile)
	node.Flags, node.Revision, node.ConflictOf, node.Fingerprint = tree.AuthoredHere, 7, 8, localfs.Fingerprint{Identity: 1 << 63, Stamp: 9}
	synced := &tree.Entry{Location: tree.Location{Parent: trees.Root(), Name: "é"}, Content: tree.Content{ID: block.Hash{1}, Size: 5, ModifiedTime: -1}}
	trees.SetFileID(node, 6)
	trees.SetEntries(node, synced.WithContent(tree.Content{IsExecutable: true}), synced, synced)
	return node
}

func TestDurableSaveSurvivesAPowerFailure(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	database, state := openDatabase(t, filesystem)
	node := addEditedFile(state.Trees)
	state.Metadata = Metadata{HasRemoteTree: true, HistoryID: "history", Cursor: 7}
	state.Commit = &PendingCommit{IdempotencyKey: "key", Operations: []api.Operation{{Op: api.OpPut, FileID: 6}}, Effects: []Effect{{node, node.Local}}}
	require.NoError(t, database.Save(state, true))

	_, loaded := openDatabase(t, filesystem.CrashClone(vfs.CrashCloneCfg{}))
	assert.Equal(t, state.Metadata, loaded.Metadata)
	assert.Equal(t, node, loaded.Trees.FindByFileID(6))
	assert.Equal(t, state.Commit, loaded.Commit)
}

func TestBlockIndexFollowsEditsAndDeletions(t *testing.T) {
	database, state := openDatabase(t, vfs.NewMem())
	node := addEditedFile(state.Trees)
	first, second := block.Ref{Hash: block.Hash{1}, Size: 2000}, block.Ref{Hash: block.Hash{2}, Size: 3000}
	require.NoError(t, database.RecordLocalBlocks(map[tree.NodeID]block.List{node.ID: {first, second}}))
	require.NoError(t, database.RecordLocalBlocks(map[tree.NodeID]block.List{node.ID: {second, first}}))
	id, offset, _ := database.LocateBlock(first)
	assert.Equal(t, node.ID, id)
	assert.EqualValues(t, 3000, offset)

	state.Trees.SetEntries(node, nil, nil, nil)
	require.NoError(t, database.Save(state, false))
	_, _, isFound := database.LocateBlock(first)
	assert.False(t, isFound)
}

func TestParentIDAboveTheStoredLimitIsCorruption(t *testing.T) {
	database, err := Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer database.Close()
	state := &State{Trees: tree.New()}
	file := addEditedFile(state.Trees)
	require.NoError(t, database.Save(state, false))
	file.Local = file.Local.WithLocation(tree.Location{Parent: &tree.Node{ID: defaultNodeIDLimit}, Name: "file"})
	require.NoError(t, database.store.Set(encodeNodeKey(nodePrefix, file.ID), appendNode(nil, file), nil))
	_, err = database.Load()
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzNodeRecordRoundTrips(f *testing.F) {
	const idLimit = 1 << 10
	f.Add(appendNode(nil, addEditedFile(tree.New())))
	f.Fuzz(func(t *testing.T, record []byte) {
		first, second := tree.New(), tree.New()
		if err := decodeNode(first, idLimit, 1, record); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		encoded := appendNode(nil, first.LoadNode(1))
		require.NoError(t, decodeNode(second, idLimit, 1, encoded))
		require.Equal(t, encoded, appendNode(nil, second.LoadNode(1)))
	})
}

func TestDurableSaveWithoutChangesSyncsEarlierSaves(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	database, state := openDatabase(t, filesystem)
	state.Cursor = 7
	require.NoError(t, database.Save(state, false))
	require.NoError(t, database.Save(state, true))

	_, loaded := openDatabase(t, filesystem.CrashClone(vfs.CrashCloneCfg{}))
	assert.Equal(t, state.Cursor, loaded.Cursor)
}
