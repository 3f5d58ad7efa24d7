package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interruption ends the client of current during a save, runs finishSave, and leaves the client running.
type interruption func(current *device, finishSave func())

func newInterruption(endClient func(*device), isRestartedFirst bool) interruption {
	return func(current *device, finishSave func()) {
		if endClient(current); isRestartedFirst {
			current.restartClient()
			current.world.requireConvergence()
			finishSave()
		} else {
			finishSave()
			current.restartClient()
		}
	}
}

var interruptions = map[string]interruption{
	"restart":           newInterruption((*device).stopClient, true),
	"crash and restart": newInterruption((*device).crashClient, true),
	"stopped":           newInterruption((*device).stopClient, false),
	"crashed":           newInterruption((*device).crashClient, false),
}

func TestBackupRenameIsRememberedAcrossARestart(t *testing.T) {
	runVariants(t, snapshot{"poster": "r1", "other": "r1"}, interruptions, func(t *testing.T, w *world, ana, ben *device, interruptSave interruption) {
		ben.loadFile("poster")
		ben.moveEntry("poster", "backup.bak")
		w.requireConvergence()
		ana.editFile("backup.bak", "ana")
		w.requireConvergence()
		interruptSave(ben, func() {
			ben.writeFile("poster", "ben")
			ben.removeEntry("backup.bak")
		})
		w.requireAnnouncedSave("ana", "ben")
		require.Equal(t, "ben", w.readServer()["poster"])
	})
}

func TestDeletionOfAnUnreadRevisionIsRememberedAcrossARestart(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{0: 1, time.Hour: 0} {
		runVariants(t, snapshot{"poster": "r1", "other": "r1"}, interruptions, func(t *testing.T, w *world, ana, ben *device, interruptSave interruption) {
			ben.loadFile("poster")
			ana.editFile("poster", "ana")
			w.requireConvergence()
			ben.removeEntry("poster")
			w.requireConvergence()
			interruptSave(ben, func() {
				w.now = w.now.Add(delay)
				ben.writeFile("poster", "ben")
			})
			require.Equal(t, "ben", w.requireConvergence()["poster"])
			require.Len(t, w.listConflicts(), expectedCount, "delay %v", delay)
		})
	}
}

func TestStaleSaveAfterAReadOfACreatedMemberIsAnnounced(t *testing.T) {
	const dataPath, temporaryPath = "song.logicx/data", "song.logicx/data.new"
	runVariants(t, snapshot{dataPath: "r1"}, map[string]func(ana, ben *device){
		"restart":          func(_, ben *device) { ben.restartClient() },
		"crash":            func(_, ben *device) { ben.crashClient(); ben.restartClient() },
		"further revision": func(ana, _ *device) { ana.writeFile("song.logicx/other", "r1") },
	}, func(t *testing.T, w *world, ana, ben *device, interruptSave func(ana, ben *device)) {
		ben.loadFile(dataPath)
		ana.editFile(dataPath, "ana")
		w.requireConvergence()
		ben.writeFile(temporaryPath, "ben")
		w.requireConvergence()
		interruptSave(ana, ben)
		w.requireConvergence()
		ben.loadFile(temporaryPath)
		w.requireConvergence()
		ben.writeFile(dataPath, "ben")
		w.requireAnnouncedSave("ana", "ben")
	})
}

func TestCreatedMemberConflictsOnlyWithARevisionOfItself(t *testing.T) {
	const dataPath, notesPath = "song.logicx/data", "song.logicx/notes"
	runVariants(t, snapshot{dataPath: "r1"}, map[string]string{"same file": notesPath, "other file": dataPath}, func(t *testing.T, w *world, ana, ben *device, revisedPath string) {
		ben.loadFile(dataPath)
		ana.editFile(dataPath, "r2")
		w.requireConvergence()
		ben.writeFile(notesPath, "r1")
		w.requireConvergence()
		ben.loadFile(notesPath)
		ana.editFile(revisedPath, "ana")
		w.requireConvergence()
		if revisedPath != notesPath {
			ben.loadFile(notesPath)
		}
		ben.writeFile(notesPath, "ben")
		require.Equal(t, "ana", w.requireConvergence()[revisedPath])
		require.Equal(t, revisedPath == notesPath, len(w.listConflicts()) > 0)
	})
}

func TestSaveThroughABackupWhileStoppedIsAnnounced(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"poster": "r1", "other": "r1"})
	ben.loadFile("poster")
	ana.editFile("poster", "ana")
	w.requireConvergence()
	ben.editWhileStopped(func() {
		ben.moveEntry("poster", "poster.bak")
		ben.writeFile("poster", "ben")
	})
	w.requireAnnouncedSave("ana", "ben")
}
