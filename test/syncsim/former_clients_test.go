package syncsim

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func TestDirectoryWithFormerlySyncedLockAndIndexFilesCanBeDeleted(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(deckFiles)
	w.commitDirectly(simulated, api.Operation{Op: api.OpPut, Path: "deck.key/library.db-shm"}, api.Operation{Op: api.OpPut, Path: "deck.key/.#index"})
	w.runUntilSynced()
	ben.removeEntry("deck.key")
	w.requireConvergence()
	require.Empty(t, w.readServer())
}

func TestLockFileThatAFormerClientDownloadedBlocksNothing(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"notes.txt": "r1", "lock": "ana"})
	ben.stopClient()
	ben.moveEntry("lock", ".#notes.txt")
	info, err := ben.disk.Stat(".#notes.txt")
	require.NoError(t, err)
	database, err := statedb.Open(ben.stateFS, "", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	state, err := database.Load()
	require.NoError(t, err)
	lock := state.Trees.FindChild(tree.Local, tree.Location{Parent: state.Trees.Root(), Name: "lock"})
	entry := lock.Local.WithLocation(tree.Location{Parent: state.Trees.Root(), Name: info.Name})
	lock.Fingerprint = info.Fingerprint()
	state.Trees.SetEntries(lock, entry, entry, entry)
	require.NoError(t, errors.Join(database.Save(state, true), database.Close()))
	ana.editFile("notes.txt", "r2")
	ana.removeEntry("lock")
	ben.startClient()
	require.Equal(t, snapshot{"notes.txt": "r2"}, w.requireConvergence())
}
