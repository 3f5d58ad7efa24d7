package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type saveMethod func(current *device, filePath, data string)

func saveThroughTemporaryFile(current *device, filePath, data string) {
	current.writeFile(filePath+".tmp", data)
	current.moveEntry(filePath+".tmp", filePath)
}

var saveMethods = map[string]saveMethod{"in place": (*device).writeFile, "by rename": saveThroughTemporaryFile}

// runWithRestart installs an unread revision on ben's disk. saveAndStop writes "ben" and ends his client.
// The save must be announced, and unless mayBeCopy it must take the path.
func runWithRestart(t *testing.T, mayBeCopy bool, saveAndStop func(ben *device, filePath string)) {
	variants := map[string]string{"file": "poster", "package": "deck.key/index"}
	runVariants(t, snapshot{"poster": "r1", "deck.key/index": "r1"}, variants, func(t *testing.T, w *world, ana, ben *device, filePath string) {
		ben.loadFile(filePath)
		ana.editFile(filePath, "ana")
		w.requireConvergence()
		saveAndStop(ben, filePath)
		ben.restartClient()
		w.requireAnnouncedSave("ana", "ben")
		require.True(t, mayBeCopy || w.readServer()[filePath] == "ben")
	})
}

func TestStaleSaveJustBeforeTheClientEndsIsAConflict(t *testing.T) {
	for endName, endClient := range map[string]func(*device){"crash": (*device).crashClient, "stop": (*device).stopClient} {
		for methodName, saveFile := range saveMethods {
			t.Run(endName+" after a save "+methodName, func(t *testing.T) {
				runWithRestart(t, true, func(ben *device, filePath string) {
					saveFile(ben, filePath, "ben")
					endClient(ben)
				})
			})
		}
	}
}

func TestSaveIntoAnUnreadInodeWhileStoppedIsAConflict(t *testing.T) {
	runWithRestart(t, true, func(ben *device, filePath string) {
		ben.stopClient()
		ben.writeFile(filePath, "ben")
	})
}

func TestEditAroundACleanStopIsNoConflictCopy(t *testing.T) {
	for methodName, saveFile := range saveMethods {
		for orderName, isStoppedFirst := range map[string]bool{" before": false, " after": true} {
			t.Run(methodName+orderName, func(t *testing.T) {
				runWithRestart(t, false, func(ben *device, filePath string) {
					if isStoppedFirst {
						ben.stopClient()
					}
					ben.loadFile(filePath)
					saveFile(ben, filePath, "ben")
				})
			})
		}
	}
}

func TestEditAfterACrashIsNoConflictCopy(t *testing.T) {
	runWithRestart(t, false, func(ben *device, filePath string) {
		ben.crashClient()
		ben.editFile(filePath, "ben")
	})
}

func TestUnrecordedSaveThatIsReadDuringTheFirstScanIsAnnounced(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"poster": "r1"})
	ben.loadFile("poster")
	ana.editFile("poster", "ana")
	w.requireConvergence()
	ben.writeFile("poster", "ben")
	ben.crashClient()
	ben.restartClient()
	ben.loadFile("poster")
	w.requireAnnouncedSave("ana", "ben")
}

func TestStopBeforeEveryFileIsVerifiedIsNoCrash(t *testing.T) {
	runWithRestart(t, false, func(ben *device, filePath string) {
		ben.crashClient()
		ben.restartClient()
		ben.runStep() // No job runs, so nothing is verified.
		ben.stopClient()
		saveThroughTemporaryFile(ben, filePath, "ben")
	})
}

func TestObservedReadSurvivesACrash(t *testing.T) {
	runWithRestart(t, false, func(ben *device, filePath string) {
		ben.loadFile(filePath)
		ben.runStep()
		ben.crashClient()
		saveThroughTemporaryFile(ben, filePath, "ben")
	})
}
