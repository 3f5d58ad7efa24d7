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
		ben.unreadPath = "backup.bak"
		interruptSave(ben, func() {
			ben.writeFile("poster", "ben")
			ben.removeEntry("backup.bak")
		})
		require.Equal(t, snapshot{"poster": "ben", "backup.bak": "ana", "other": "r1"}, w.requireConvergence())
		require.Len(t, w.listConflicts(), 1)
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

func TestReadOfACreatedMemberNeverCountsForThePackage(t *testing.T) {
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
		ben.unreadPath = dataPath
		interruptSave(ana, ben)
		w.requireConvergence()
		ben.loadFile(temporaryPath)
		w.requireConvergence()
		ben.writeFile(dataPath, "ben")
		require.Equal(t, "ana", w.requireConvergence()[dataPath])
		require.Len(t, w.listConflicts(), 1)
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
		ben.writeFile(notesPath, "ben")
		require.Equal(t, "ana", w.requireConvergence()[revisedPath])
		require.Equal(t, revisedPath == notesPath, len(w.listConflicts()) > 0)
	})
}

func TestSaveWhileStoppedConflictsIfItsBackupWasNeverRead(t *testing.T) {
	runVariants(t, snapshot{"poster": "r1", "other": "r1"}, map[string]int{"unread": 1, "read": 0}, func(t *testing.T, w *world, ana, ben *device, expectedCount int) {
		ben.loadFile("poster")
		ana.editFile("poster", "ana")
		w.requireConvergence()
		ben.stopClient()
		ben.moveEntry("poster", "poster.bak")
		if ben.writeFile("poster", "ben"); expectedCount > 0 {
			ben.unreadPath = "poster.bak"
		}
		ben.startClient()
		requireContent(t, w.requireConvergence(), "ben")
		require.Len(t, w.listConflicts(), expectedCount)
	})
}
