package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func (d *device) requireBlockedPaths(expectedPaths ...string) {
	d.world.t.Helper()
	d.world.runFor(30 * time.Second)
	report := d.engine.BuildReport()
	var blockedPaths []string
	for _, item := range report.Blocked {
		blockedPaths = append(blockedPaths, item.Path)
	}
	require.Equal(d.world.t, expectedPaths, blockedPaths)
	require.Equal(d.world.t, status.Blocked, report.State, "pending: %+v", report.Pending)
}

func TestRepeatedRenderAfterAnEditIsCommittedOnceConfirmed(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.disableMarks()
	ana, ben := w.startWithFiles(snapshot{"scene": "r1", "frames/1": "black", "frames/2": "red"})
	ben.writeFiles(snapshot{"scene": "r2", "frames/2": "green"})
	w.requireConvergence()
	ana.loadFile("scene")
	ana.loadFile("frames/2")
	w.requireConvergence()
	ana.editWhileStopped(func() {
		ana.writeFile("scene", "r3")
		ana.writeFiles(snapshot{"frames/1": "black", "frames/2": "red"})
	})
	ana.requireBlockedPaths("frames/2", "scene")
	ana.engine.ConfirmDeletions()
	require.Equal(t, snapshot{"scene": "r3", "frames/1": "black", "frames/2": "red"}, w.requireConvergence())
}

func TestAmbiguousChangeKeepsBothVersionsUntilAUserDecides(t *testing.T) {
	type variant struct {
		edit         func(ben *device, backupTime time.Time)
		changedPath  string
		blockedPaths []string
	}
	backup := snapshot{"job/cut": "r1", "job/notes": "r1", "scene": "r1", "Deck.key/index": "r1", "Deck.key/media": "r1"}
	copyJob := func(ben *device, _ time.Time) { ben.writeFiles(snapshot{"job/cut": "r1", "job/notes": "r1"}) }
	variants := map[string]variant{
		"rewrite": {copyJob, "job/cut", []string{"job/cut"}},
		"rewrite before an edit": {func(ben *device, backupTime time.Time) {
			copyJob(ben, backupTime)
			ben.world.runFor(time.Second)
			ben.writeFile("scene", "r2")
		}, "job/cut", []string{"job/cut", "scene"}},
		"rewrite and deletion": {func(ben *device, backupTime time.Time) {
			copyJob(ben, backupTime)
			ben.removeEntry("job/new")
		}, "job/new", []string{"job/cut", "job/new"}},
		"deletion": {func(ben *device, backupTime time.Time) {
			ben.removeEntry("job/new")
			ben.setModifiedTimes(backupTime, "job")
		}, "job/new", []string{"job/new"}},
		"deletion beside an uncommitted file": {func(ben *device, backupTime time.Time) {
			ben.removeEntry("job/new")
			ben.writeFile("job/uncommitted", "r1")
			ben.setModifiedTimes(backupTime, "job/uncommitted", "job")
		}, "job/new", []string{"job/new"}},
		"rewrite in a package": {func(ben *device, _ time.Time) {
			ben.writeFiles(snapshot{"Deck.key/index": "r1", "Deck.key/media": "r1"})
		}, "Deck.key/index", []string{"Deck.key/index"}},
		"deletion in a package": {func(ben *device, backupTime time.Time) {
			ben.removeEntry("Deck.key/new")
			ben.setModifiedTimes(backupTime, "Deck.key")
		}, "Deck.key/new", []string{"Deck.key/new"}},
	}
	for decision, isConfirmed := range map[string]bool{"confirm": true, "reject": false} {
		t.Run(decision, func(t *testing.T) {
			runVariants(t, backup, variants, func(t *testing.T, w *world, ana, ben *device, current variant) {
				w.disableMarks()
				backupTime := w.now
				ana.writeFiles(snapshot{"job/cut": "ana", "job/new": "ana", "Deck.key/index": "ana", "Deck.key/new": "ana"})
				w.requireConvergence()
				ben.loadFile("job/cut")
				w.requireConvergence()
				ben.editWhileStopped(func() { current.edit(ben, backupTime) })
				localFiles := ben.takeSnapshot(".")
				ben.requireBlockedPaths(current.blockedPaths...)
				ben.restartClient()
				ben.requireBlockedPaths(current.blockedPaths...)
				require.Equal(t, localFiles, ben.takeSnapshot("."))
				expectedData := "ana"
				require.Equal(t, expectedData, w.readServer()[current.changedPath])
				if isConfirmed {
					expectedData = localFiles[current.changedPath]
					ben.engine.ConfirmDeletions()
				} else {
					require.NoError(t, ben.engine.RejectHeldChanges())
				}
				require.Equal(t, expectedData, w.requireConvergence()[current.changedPath])
				require.Empty(t, w.listConflicts())
			})
		})
	}
}

func TestSaveOverASuspectedRevertStaysHeld(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.disableMarks()
	backup := snapshot{"cut": "r1", "notes": "r1"}
	ana, ben := w.startWithFiles(backup)
	ana.writeFile("cut", "ana")
	w.requireConvergence()
	ben.editWhileStopped(func() { ben.writeFiles(backup) })
	ben.requireBlockedPaths("cut")
	ben.editFile("cut", "r1 with an edit")
	ben.requireBlockedPaths("cut")
	require.Equal(t, "ana", w.readServer()["cut"])
}

func TestDeletionBeforeAnImportIsCommittedOnceConfirmed(t *testing.T) {
	files := snapshot{"job/draft": "r1", "job/day/notes": "r1"}
	runVariants(t, files, map[string]string{"child": "job/clip", "descendant": "job/day/clip"}, func(t *testing.T, w *world, ana, _ *device, clipPath string) {
		ana.editWhileStopped(func() {
			ana.removeEntry("job/draft")
			ana.writeFile(clipPath, "clip")
			ana.setModifiedTimes(w.now.Add(-time.Hour), clipPath, "job/day", "job")
		})
		ana.requireBlockedPaths("job/draft")
		require.Equal(t, "clip", w.readServer()[clipPath])
		require.NotContains(t, ana.takeSnapshot("."), "job/draft")
		ana.engine.ConfirmDeletions()
		require.Equal(t, snapshot{"job/day/notes": "r1", clipPath: "clip"}, w.requireConvergence())
	})
}

func TestNewDataAtAVacatedPathIsUploaded(t *testing.T) {
	type variant struct {
		clipPath             string
		isHeld, isSyncActive bool
	}
	runVariants(t, nil, map[string]variant{
		"new name":                           {clipPath: "ingest/DCIM/2"},
		"same name, size and mtime":          {clipPath: "ingest/DCIM/1"},
		"in a held directory, while stopped": {clipPath: "ingest/DCIM/2", isHeld: true},
		"in a held directory, while running": {clipPath: "ingest/DCIM/2", isHeld: true, isSyncActive: true},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		cardTime := w.now.Add(-time.Hour)
		importCard := func(clipPath, data string) {
			ana.writeFiles(snapshot{clipPath: data})
			ana.setModifiedTimes(cardTime, clipPath, "ingest/DCIM", "ingest")
		}
		importCard("ingest/DCIM/1", "card 1")
		w.requireConvergence()
		ben.moveEntry("ingest/DCIM", "day1")
		w.requireConvergence()
		if current.isHeld {
			ana.editWhileStopped(func() { importCard("ingest/DCIM/1", "card 1") })
			ana.requireBlockedPaths("ingest/DCIM")
		}
		if current.isSyncActive {
			importCard(current.clipPath, "card 2")
		} else {
			ana.editWhileStopped(func() { importCard(current.clipPath, "card 2") })
		}
		require.Equal(t, "card 2", w.requireConvergence()[current.clipPath])
	})
}

func TestEarlierRevisionOfADeletedFileIsHeld(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(nil)
	backupTime, backup := w.now, snapshot{"job/cut": "r1"}
	ana.restoreFiles(backup, backupTime)
	w.requireConvergence()
	ana.writeFile("job/cut", "second revision")
	w.requireConvergence()
	ana.removeEntry("job")
	w.requireConvergence()
	ben.editWhileStopped(func() { ben.writeFiles(backup); ben.setModifiedTimes(backupTime, "job/cut", "job", ".") })
	ben.requireBlockedPaths("job")
}
