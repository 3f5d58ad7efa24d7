package syncsim

import (
	"errors"
	"log/slog"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
)

// restoreFiles replaces the disk of a stopped device with files, which get modifiedTime.
func (d *device) restoreFiles(files snapshot, modifiedTime time.Time) {
	d.removeEntry(".")
	d.writeFiles(files)
	for filePath := range files {
		require.NoError(d.world.t, d.disk.SetModifiedTime(filePath, modifiedTime.UnixNano()))
	}
}

func TestRestoredBackupChangesNoEntryOnTheServer(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	backupTime := w.now.Add(-time.Hour)
	ana, ben := w.startWithFiles(snapshot{"notes": "r1", "kept": "r1", "cut": "r1", "delivered/clip": "r1"})
	ana.writeFiles(snapshot{"notes": "r2", "cut": "r2"})
	require.NoError(t, ana.disk.MakeSymlink("v2", "approved"))
	expected := w.requireConvergence()
	ben.stopClient()
	ben.restoreFiles(snapshot{"notes": "r1", "kept": "r1", "cut": "uncommitted", "job/clip": "r1", "deleted": "r1"}, backupTime)
	require.NoError(t, ben.disk.MakeSymlink("v1", "approved"))
	ben.writeFile("written afterwards", "r1")
	w.runFor(time.Second)
	ben.startClient()
	maps.Copy(expected, snapshot{
		formatCopyName("cut", "ben", ""): "uncommitted", formatCopyName("approved", "ben", ""): "v1",
		formatCopyName("job", "ben", "/clip"): "r1", formatCopyName("deleted", "ben", ""): "r1", "written afterwards": "r1",
	})
	require.Equal(t, expected, w.requireConvergence())
	require.Len(t, w.readHistory("kept"), 1)
}

func TestRestoredBackupUndeletesNoPackageMemberOrTable(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	backupTime, files := w.now.Add(-time.Hour), snapshot{"notes": "r1", "talk.key/index": "index", "talk.key/slide": "slide", "customers.dbf": "table"}
	ana, _ := w.startWithFiles(files)
	ana.writeFile("notes", "r2")
	ana.removeEntry("talk.key/slide")
	ana.removeEntry("customers.dbf")
	expected := w.requireConvergence()
	ana.stopClient()
	ana.restoreFiles(files, backupTime)
	ana.startClient()
	actual := w.requireConvergence()
	requireContent(t, actual, "slide")
	maps.DeleteFunc(actual, func(filePath, _ string) bool { return strings.Contains(filePath, "(conflict") })
	require.Equal(t, expected, actual)
}

func TestWorkAfterACopyToAnotherDiskIsNoConflict(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	files := snapshot{"a": "r1", "b": "r1", "cut": "r1"}
	ana, ben := w.startWithFiles(files)
	ben.stopClient()
	ben.restoreFiles(files, w.now)
	for filePath := range files {
		original, err := ana.disk.Stat(filePath)
		require.NoError(t, errors.Join(err, ben.disk.SetModifiedTime(filePath, original.ModifiedTime)))
	}
	ben.writeFiles(snapshot{"cut": "r2", "new": "r1"})
	ben.startClient()
	require.Equal(t, snapshot{"a": "r1", "b": "r1", "cut": "r2", "new": "r1"}, w.requireConvergence())
}

func TestStatusOfAStoppedClientWritesNoState(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"cut": "r1"})
	ben.stopClient()
	ben.writeFiles(generateFiles("frames", 9000))
	logger := slog.New(slog.DiscardHandler)
	database, err := statedb.Open(ben.stateFS, "", logger)
	require.NoError(t, err)
	defer database.Close()
	inspector, err := engine.New(engine.Config{Options: ben.options, Namespace: w.namespace, Database: database, Filesystem: ben.disk, Logger: logger, Now: w.getTime, IsReadOnly: true}, inbox.New())
	require.NoError(t, err)
	report, err := inspector.BuildOfflineReport()
	require.NoError(t, err)
	require.Equal(t, 9001, report.PendingCount)
	state, err := database.Load()
	require.NoError(t, err)
	require.Equal(t, 1, state.Trees.Len())
}

func TestRollbackSurvivesANewHistory(t *testing.T) {
	for name, isRollbackLost := range map[string]bool{"device lacks it": false, "server lacks it": true} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
			original, err := ana.disk.Stat("cut")
			require.NoError(t, err)
			ana.writeFile("cut", "r2")
			w.requireConvergence()
			commitCount := len(simulated.commits)
			if !isRollbackLost {
				ben.stopClient()
				commitCount++
			}
			ana.writeFile("cut", "r1")
			require.NoError(t, ana.disk.SetModifiedTime("cut", original.ModifiedTime))
			w.runFor(time.Second)
			ana.stopClient()
			require.NoError(t, simulated.restoreBackup(w.getTime, commitCount))
			ben.restartClient()
			w.runFor(5 * time.Second)
			require.Equal(t, snapshot{"cut": "r1"}, w.readServer())
			ana.startClient()
			require.Equal(t, snapshot{"cut": "r1"}, w.requireConvergence())
		})
	}
}

func TestNewFileDoesNotDescendFromAFormerHistoryOfItsPath(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"contract": "r1"})
	require.NoError(t, simulated.restoreBackup(w.getTime, len(simulated.commits)))
	ana.restartClient()
	ben.restartClient()
	w.requireConvergence()
	original, err := ana.disk.Stat("contract")
	require.NoError(t, err)
	ana.removeEntry("contract")
	w.requireConvergence()
	w.editOffline(func() {
		ben.writeFile("contract", "unrelated")
		ana.writeFile("contract", "r1")
		require.NoError(t, ana.disk.SetModifiedTime("contract", original.ModifiedTime))
	}, ben)
	require.Equal(t, snapshot{"contract": "r1", formatCopyName("contract", "ben", ""): "unrelated"}, w.requireConvergence())
}
