package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

func formatDatabase(rows string) string { return "SQLite format 3\x00" + rows }

func TestConflictOfADatabaseWithoutALogWaitsUntilItIsClosed(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"db": formatDatabase("")})
	require.NoError(t, ben.disk.SetUsage("db", localfs.OpenForReading))
	w.editOffline(func() { ana.editFile("db", formatDatabase("ana")); ben.editFile("db", formatDatabase("ben")) }, ben)
	w.runFor(10 * time.Second)
	require.Equal(t, snapshot{"db": formatDatabase("ben")}, ben.takeSnapshot("."))
	require.NoError(t, ben.disk.SetUsage("db", localfs.Unused))
	require.Equal(t, snapshot{"db": formatDatabase("ana"), formatCopyName("db", "ben", ""): formatDatabase("ben")}, w.requireConvergence())
}

func TestLogOfAConnectionToTheConflictCopyIsNotCommitted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"db": formatDatabase("")})
	ben.runOnceBefore("exchange", "db", func() { require.NoError(t, ben.disk.SetUsage("db", localfs.OpenForReading)) })
	w.editOffline(func() { ana.editFile("db", formatDatabase("ana")); ben.editFile("db", formatDatabase("ben")) }, ben)
	w.runFor(5 * time.Second)
	ben.writeFile("db-wal", "log")
	w.runFor(10 * time.Second)
	require.NotContains(t, w.readServer(), "db-wal")
	ben.removeEntry("db-wal")
	require.NoError(t, ben.disk.SetUsage(formatCopyName("db", "ben", ""), localfs.Unused))
	w.requireTurnsWithoutConflict("db")
}

func TestIgnoredLogKeepsItsDatabase(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"db": formatDatabase(""), ignore.FileName: "*-wal\n*-journal\n"})
	ben.writeFiles(snapshot{"db-wal": "log", "db-journal": string(make([]byte, 512))})
	ana.editFile("db", formatDatabase("ana"))
	w.runFor(10 * time.Second)
	require.Equal(t, formatDatabase(""), ben.readFile("db"))
	require.NotEqual(t, status.Synced, ben.engine.BuildReport().State)
	ben.removeEntry("db-wal")
	w.runUntilSynced()
	require.Equal(t, formatDatabase("ana"), ben.readFile("db"))
}

func TestSaveOfADatabaseWhoseLogIsExcludedIsBlocked(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"db-wal"}
	ana, ben := w.startWithFiles(snapshot{"db": formatDatabase("")})
	ana.writeFile("db-wal", "log")
	w.runUntilSynced()
	ben.editFile("db", formatDatabase("ben"))
	w.runFor(10 * time.Second)
	require.Equal(t, status.Blocked, ben.engine.BuildReport().State)
	require.NoError(t, ben.engine.SetSelection(nil, nil))
	require.Equal(t, snapshot{"db": formatDatabase(""), "db-wal": "log", formatCopyName("db", "ben", ""): formatDatabase("ben")}, w.requireConvergence())
}

func TestCheckpointDeletesALogThatWasWrittenUnread(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"db": "r1", "db-wal": "r1"})
	ben.loadFile("db-wal")
	ana.editFile("db-wal", "ana")
	w.requireConvergence()
	ben.writeFile("db-wal", "log of ben")
	ben.editFile("db", "r2")
	ben.removeEntry("db-wal")
	require.Equal(t, snapshot{"db": "r2"}, w.requireConvergence())
}

// It is the regression test of X532.
func TestNewLogOfAnOpenDatabaseIsUploadedLikeADocument(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"catalog.db": formatDatabase("")})
	written := snapshot{"catalog.db-wal": "log", "new.db": formatDatabase(""), "new.db-wal": "log", "render.mov": "frames"}
	ben.writeFiles(written)
	for _, filePath := range []string{"catalog.db", "catalog.db-wal", "new.db", "new.db-wal", "render.mov"} {
		require.NoError(t, ben.disk.SetUsage(filePath, localfs.OpenForUpdate))
	}
	w.runFor(20 * time.Second)
	require.Equal(t, snapshot{"catalog.db": formatDatabase(""), "catalog.db-wal": "log", "new.db": formatDatabase(""), "new.db-wal": "log"}, w.readServer())
}
