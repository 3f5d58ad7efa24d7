package syncsim

import (
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func newRestoreScenario(restoresFiles, restoresState bool) scenario {
	return func(t *testing.T, w *world) {
		backupFiles := snapshot{"d/kept": "r1", "d/edited": "r1", "other": "r1"}
		ana, _ := w.startWithFiles(backupFiles)
		backupState := ana.stateFS.CrashClone(vfs.CrashCloneCfg{})
		ana.writeFiles(snapshot{"d/edited": "r2", "d/added": "r2", "e/added": "r2"})
		expected, seq := w.requireConvergence(), w.getSeq()
		if ana.stopClient(); restoresFiles {
			ana.removeEntry(".")
			ana.writeFiles(backupFiles)
		}
		if restoresState {
			ana.stateFS = backupState
		}
		ana.startClient()
		require.Equal(t, expected, w.requireConvergence())
		if !restoresFiles {
			require.Equal(t, seq, w.getSeq())
		}
		ana.editFile("d/edited", "r3")
		require.Equal(t, "r3", w.requireConvergence()["d/edited"])
	}
}

var damageScenarios = map[string]scenario{
	"restored files and state catch up": newRestoreScenario(true, true),
	"restored files catch up":           newRestoreScenario(true, false),
	"restored state catches up":         newRestoreScenario(false, true),
	"lost state with stale files catches up without conflicts": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"d/f": "r1", "g": "r1"})
		ben.stopClient()
		ana.writeFile("d/f", "r2")
		w.runFor(time.Second)
		ben.stateFS = vfs.NewCrashableMem()
		ben.removeEntry("g")
		ben.startClient()
		require.Equal(t, snapshot{"d/f": "r2", "g": "r1"}, w.requireConvergence())
	},
	"edits and deletions made while stopped are committed": func(t *testing.T, w *world) {
		ana, _ := w.startWithFiles(snapshot{"saved": "r1", "deleted": "r1"})
		ana.stopClient()
		ana.removeEntry(".")
		ana.writeFile("saved", "r2")
		ana.startClient()
		require.Equal(t, snapshot{"saved": "r2"}, w.requireConvergence())
	},
	"full disk blocks downloads and commits nothing": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"f": "r1"})
		ben.disk.CapacityBytes = 1000
		ana.writeFile("f", strings.Repeat("x", 5000))
		w.runFor(2 * time.Second)
		seq := w.getSeq()
		ben.stopClient()
		ben.startClient()
		w.runFor(5 * time.Second)
		require.Contains(t, ben.engine.BuildReport().Blocked[0].Reason, "ENOSPC")
		require.Equal(t, "r1", ben.readFile("f"))
		ben.disk.CapacityBytes = 0
		w.requireConvergence()
		require.Equal(t, seq, w.getSeq())
	},
	"unreadable block blocks only its own file": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(nil)
		files := generateFiles("d", 40)
		ben.unreadableData = files["d/00020"]
		ana.writeFiles(files)
		w.runFor(10 * time.Second)
		files["d"] = directoryMarker
		delete(files, "d/00020")
		require.Equal(t, files, ben.takeSnapshot("."))
	},
	"inaccessible directory blocks only itself and is not deleted": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"d/f": "r1"})
		ben.intercept = func(operation, entryPath string) error {
			if strings.HasPrefix(entryPath, "d/") || entryPath == "d" && operation != "stat" {
				return fs.ErrPermission
			}
			return nil
		}
		ben.engine.RequestScan(".", true)
		ana.writeFiles(snapshot{"d/g": "r1", "other": "r1"})
		w.runFor(10 * time.Second)
		require.Equal(t, "r1", ben.readFile("other"))
		require.Equal(t, status.Blocked, ben.engine.BuildReport().State)
		ben.intercept = nil
		ben.engine.RequestScan("d", false)
		require.Len(t, w.requireConvergence(), 3)
	},
	"power failures during a download commit nothing": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(nil)
		ben.stopClient()
		ana.writeFiles(generateFiles("d", 500))
		w.runFor(time.Second)
		seq := w.getSeq()
		for _, point := range [][2]string{{"fetch", ""}, {"rename", "d/00250"}, {"rename", "d/00250"}, {"fsync", "d"}} {
			ben.runOnceBefore(point[0], point[1], ben.crashClient)
			ben.startClient()
			w.runFor(2 * time.Second)
			require.Nil(t, ben.engine, "the client did not reach %v", point)
			ben.disk.CutPower(50)
		}
		ben.startClient()
		require.Equal(t, generateFiles("d", 500), w.requireConvergence())
		require.Equal(t, seq, w.getSeq())
	},
	"mass deletion is held until it is confirmed or restored": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(generateFiles("d", 60))
		for _, decide := range []func(){func() { ana.engine.RestoreDeletions() }, func() { ana.engine.ConfirmDeletions() }} {
			ana.removeEntry("d")
			w.runFor(5 * time.Second)
			ana.stopClient()
			ana.startClient()
			w.runFor(5 * time.Second)
			require.Equal(t, 60, ana.engine.BuildReport().HeldDeletionCount)
			require.Len(t, ben.takeSnapshot("."), 61)
			decide()
			w.requireConvergence()
		}
		require.Empty(t, ben.takeSnapshot("."))
	},
	"exclusion deletes nothing on either side": func(t *testing.T, w *world) {
		ana, _ := w.startWithFiles(snapshot{"d/old": "r1", "e/old": "r1"})
		seq := w.getSeq()
		ana.stopClient()
		ana.writeFile("d/new", "unsent")
		ana.removeEntry("e")
		ana.options.ExcludedPaths = []string{"d", "e"}
		ana.startClient()
		w.runUntilSynced()
		require.NoError(t, ana.disk.MakeDirectory("e"))
		w.runUntilSynced()
		require.Equal(t, seq, w.getSeq())
		ana.stopClient()
		ana.options.ExcludedPaths = nil
		ana.startClient()
		require.Equal(t, snapshot{"d/old": "r1", "d/new": "unsent", "e/old": "r1"}, w.requireConvergence())
	},
	"moves into and out of an excluded directory are followed": func(t *testing.T, w *world) {
		w.devices[1].options.ExcludedPaths = []string{"archive"}
		ana, ben := w.startWithFiles(snapshot{"job/a/f": "r1"})
		require.NoError(t, ana.disk.MakeDirectory("archive"))
		ana.moveEntry("job", "archive/job")
		w.runUntilSynced()
		require.Empty(t, ben.takeSnapshot("."))
		ana.moveEntry("archive", "current")
		w.runUntilSynced()
		require.Empty(t, ben.takeSnapshot("."))
		ana.moveEntry("current/job", "job")
		ana.removeEntry("current")
		require.Equal(t, snapshot{"job/a/f": "r1"}, w.requireConvergence())
	},
	"newly ignored file is neither synced nor deleted": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"old.tmp": "r1"})
		ana.writeFiles(snapshot{".tesseraignore": "\ufeff*.tmp\r\n\r\n", "old.tmp": "r2", "new.tmp": "r1"})
		w.runUntilSynced()
		require.Equal(t, "r1", w.readServer()["old.tmp"])
		require.Equal(t, "r1", ben.readFile("old.tmp"))
		require.NotContains(t, w.readServer(), "new.tmp")
		require.Equal(t, status.Synced, ana.engine.BuildReport().State)
	},
}

func TestClientResubmitsNewerFilesAfterServerRestore(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"edited": "r1", "edited by both": "r1", "edited by ben": "r1"})
	backupCommitCount := len(simulated.commits)
	ben.stopClient()
	ana.writeFiles(snapshot{"edited": "r2", "edited by both": "ana", "d/added": "r2"})
	w.runFor(2 * time.Second)
	ana.isOffline = true
	require.NoError(t, simulated.restoreBackup(w.getTime, backupCommitCount))
	ben.startClient()
	for _, name := range []string{"edited by both", "edited by ben", "x", "y"} {
		w.runFor(2 * time.Second)
		ben.writeFile(name, "ben")
	}
	w.runFor(2 * time.Second)
	ana.isOffline = false
	require.Equal(t, snapshot{
		"edited": "r2", "d/added": "r2", "x": "ben", "y": "ben", "edited by ben": "ben",
		"edited by both": "ben", formatCopyName("edited by both", "ana", ""): "ana",
	}, w.requireConvergence())
}

func TestAncestryOfFilesSurvivesTwoHistoryChanges(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(snapshot{"f": "r1"})
	ana.writeFile("f", "r2")
	w.requireConvergence()
	for _, commitCount := range []int{2, 1} {
		require.NoError(t, simulated.restoreBackup(w.getTime, commitCount))
		for _, current := range w.devices {
			current.engine.ReportReconnection()
		}
		require.Equal(t, snapshot{"f": "r2"}, w.requireConvergence())
	}
}
