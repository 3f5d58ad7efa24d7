package syncsim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestNewFileConflictsWithADeletedFileThatWasRenamedToItsName(t *testing.T) {
	runVariants(t, snapshot{"draft": "ana"}, map[string]time.Duration{"scanned first": 0, "rename received first": time.Second}, func(t *testing.T, w *world, ana, ben *device, delay time.Duration) {
		w.editOffline(func() { ana.moveEntry("draft", "final") }, ben)
		ben.removeEntry("draft")
		w.runFor(delay)
		ben.writeFile("final", "ben")
		require.Equal(t, snapshot{"final": "ana", formatCopyName("final", "ben", ""): "ben"}, w.requireConvergence())
	})
}

func TestEveryKindOfLostCommitIsResubmittedAfterAServerRestore(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"deck.key/index": "r1", "cut": "r1", "render": "r1", "cat.db": "r1", "cat.db-wal": "r1"})
	require.NoError(t, ana.disk.MakeSymlink("r1", "latest"))
	w.requireConvergence()
	commitCount := len(simulated.commits)
	ana.writeFiles(snapshot{"deck.key/index": "r2", "cat.db-wal": "r2"})
	ana.removeEntry("latest")
	require.NoError(t, errors.Join(ana.disk.MakeSymlink("r2", "latest"), ana.disk.SetPermissions("render", 0o755)))
	w.editOffline(func() { ana.editFile("cut", "ana"); ben.editFile("cut", "ben") }, ben)
	expected := w.requireConvergence()
	require.NoError(t, simulated.restoreBackup(w.getTime, commitCount))
	ana.engine.ReportReconnection()
	ben.engine.ReportReconnection()
	require.Equal(t, expected, w.requireConvergence())
	require.Len(t, w.listConflicts(), 1)
	require.True(t, w.listFiles(client.History, client.Query{Path: "render"})[0].IsExecutable)
}

func TestSyncedDirectoryThatIsMovedInIsNotUploaded(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(nil)
	ana.writeFiles(snapshot{"mine/.tessera/binding.json": "{}", "mine/payslip": "secret", "public": "r1"})
	w.runFor(5 * time.Second)
	require.Equal(t, snapshot{"public": "r1"}, w.readServer())
	require.Equal(t, status.Blocked, ana.engine.BuildReport().State)
}
