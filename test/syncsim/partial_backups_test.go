package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

// setModifiedTimes is the last step of a copy that keeps timestamps.
func (d *device) setModifiedTimes(modifiedTime time.Time, entryPaths ...string) {
	for _, entryPath := range entryPaths {
		require.NoError(d.world.t, d.disk.SetModifiedTime(entryPath, modifiedTime.UnixNano()))
	}
}

func (d *device) editWhileStopped(edit func()) {
	d.stopClient()
	d.world.runFor(time.Second)
	edit()
	d.world.runFor(time.Second)
	d.startClient()
}

func TestBackupThatLacksFilesDeletesNothing(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"job/old": "r1", "mirror/obsolete": "r1", "unwanted": "r1"})
	backupTime := w.now
	ana.writeFiles(snapshot{"job/new": "r1", "job/day/new": "r1"})
	ana.setModifiedTimes(backupTime.Add(-time.Hour), "job/new", "job/day/new")
	w.requireConvergence()
	ben.editWhileStopped(func() {
		for _, entryPath := range []string{"job/new", "job/day", "mirror/obsolete", "unwanted"} {
			ben.removeEntry(entryPath)
		}
		ben.setModifiedTimes(backupTime, "job", "mirror")
	})
	ben.requireBlockedPaths("job/day", "job/new")
	require.NoError(t, ben.engine.RejectHeldChanges())
	require.Equal(t, snapshot{"job/old": "r1", "job/new": "r1", "job/day/new": "r1"}, w.requireConvergence())
}

func TestObservedDeletionInADirectoryWithAnOldTimeIsCommitted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"job/cut": "r1"})
	ben.removeEntry("job/cut")
	w.runFor(time.Second)
	ben.editWhileStopped(func() { ben.setModifiedTimes(w.now.Add(-time.Hour), "job") })
	require.Empty(t, w.requireConvergence())
}

func TestBackupWithDeletedFilesIsHeld(t *testing.T) {
	type variant struct {
		decide   func(ben *device)
		expected snapshot
	}
	files := snapshot{"deleted": "r1", "job/clip": "clip"}
	runVariants(t, nil, map[string]variant{
		"confirm": {func(ben *device) { ben.engine.ConfirmDeletions() }, snapshot{"deleted": "r1", "job/clip": "clip", "final/clip": "clip"}},
		"save and delete": {
			func(ben *device) { ben.writeFile("deleted", "r2"); ben.removeEntry("job") }, snapshot{"deleted": "r2", "final/clip": "clip"},
		},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		backupTime := w.now
		ana.restoreFiles(files, backupTime)
		w.requireConvergence()
		ana.removeEntry("deleted")
		ana.moveEntry("job", "final")
		w.requireConvergence()
		seq := w.getSeq()
		ben.editWhileStopped(func() { ben.writeFiles(files); ben.setModifiedTimes(backupTime, "deleted", "job/clip", "job", ".") })
		for range 2 {
			w.runFor(10 * time.Second)
			report := ben.engine.BuildReport()
			require.Equal(t, []any{status.Blocked, 2, seq}, []any{report.State, report.BlockedCount, w.getSeq()})
			ben.editWhileStopped(func() { ben.writeFile("temporary", "r1"); ben.removeEntry("temporary") })
		}
		current.decide(ben)
		require.Equal(t, current.expected, w.requireConvergence())
	})
}

func TestFileThatAUserPutsBackIsCommitted(t *testing.T) {
	runVariants(t, nil, map[string]func(ben *device, originalTime time.Time){
		"from the trash": func(ben *device, originalTime time.Time) { ben.setModifiedTimes(originalTime, "clip") },
		"newer delivery": func(ben *device, originalTime time.Time) {
			ben.setModifiedTimes(originalTime.Add(time.Minute), "clip", ".")
		},
	}, func(t *testing.T, w *world, ana, ben *device, setTimes func(*device, time.Time)) {
		originalTime := w.now.Add(-time.Hour)
		ana.restoreFiles(snapshot{"clip": "r1"}, originalTime)
		w.requireConvergence()
		ana.removeEntry("clip")
		w.requireConvergence()
		ben.editWhileStopped(func() { ben.writeFile("clip", "r1"); setTimes(ben, originalTime) })
		require.Equal(t, snapshot{"clip": "r1"}, w.requireConvergence())
	})
}

func TestOldFileInARenamedDirectoryIsNoBackup(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"job/clip"}
	w.devices[1].writeFile("job/clip", "ben")
	ana, ben := w.devices[0], w.devices[1]
	ana.startClient()
	ben.startClient()
	w.runUntilSynced()
	ana.writeFile("job/clip", "ana")
	w.runUntilSynced()
	ana.removeEntry("job/clip")
	w.runUntilSynced()
	ben.editWhileStopped(func() { ben.moveEntry("job", "other"); ben.moveEntry("other", "job"); ben.options.ExcludedPaths = nil })
	require.Equal(t, snapshot{"job/clip": "ben"}, w.requireConvergence())
}

func TestBackupWithoutTimestampsRevertsNoColleagueSilently(t *testing.T) {
	backup := snapshot{"job/cut": "r1", "job/notes": "r1", "other/notes": "r1", ".git/index": "r1"}
	runVariants(t, backup, map[string]snapshot{
		"whole backup":  backup,
		"one directory": {"job/cut": "r1", "job/notes": "r1"},
		"one file":      {"job/cut": "r1", "other/notes": "r1"},
		"two checkouts": {"job/cut": "r1", "job/notes": "r1", ".git/index": "r2"},
	}, func(t *testing.T, w *world, ana, ben *device, files snapshot) {
		ana.writeFiles(snapshot{"job/cut": "ana", "job/new": "ana"})
		w.requireConvergence()
		ben.editWhileStopped(func() { ben.writeFiles(files) })
		w.requireAnnouncedSave("ana", "r1")
		require.Empty(t, w.listConflicts())
	})
}
