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

// requireConflictCountAfterRestart installs an unread revision on ben's disk. saveAndStop writes "ben" and ends his client.
func requireConflictCountAfterRestart(t *testing.T, expectedCount int, saveAndStop func(ben *device, filePath string)) {
	variants := map[string]string{"file": "poster", "package": "deck.key/index"}
	runVariants(t, snapshot{"poster": "r1", "deck.key/index": "r1"}, variants, func(t *testing.T, w *world, ana, ben *device, filePath string) {
		ben.loadFile(filePath)
		ana.editFile(filePath, "ana")
		w.requireConvergence()
		saveAndStop(ben, filePath)
		ben.restartClient()
		files := w.requireConvergence()
		requireContent(t, files, "ben")
		require.Len(t, w.listConflicts(), expectedCount)
		require.Equal(t, expectedCount > 0, files[filePath] == "ana")
	})
}

func TestStaleSaveJustBeforeTheClientEndsIsAConflict(t *testing.T) {
	for endName, endClient := range map[string]func(*device){"crash": (*device).crashClient, "stop": (*device).stopClient} {
		for methodName, saveFile := range saveMethods {
			t.Run(endName+" after a save "+methodName, func(t *testing.T) {
				requireConflictCountAfterRestart(t, 1, func(ben *device, filePath string) {
					saveFile(ben, filePath, "ben")
					endClient(ben)
				})
			})
		}
	}
}

func TestSaveIntoAnUnreadInodeWhileStoppedIsAConflict(t *testing.T) {
	requireConflictCountAfterRestart(t, 1, func(ben *device, filePath string) {
		ben.stopClient()
		ben.writeFile(filePath, "ben")
		ben.unreadPath = filePath
	})
}

func TestEditAroundACleanStopIsNoConflict(t *testing.T) {
	for methodName, saveFile := range saveMethods {
		for orderName, isStoppedFirst := range map[string]bool{" before": false, " after": true} {
			t.Run(methodName+orderName, func(t *testing.T) {
				requireConflictCountAfterRestart(t, 0, func(ben *device, filePath string) {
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

func TestEditAfterACrashIsNoConflictIfTheAccessTimeShowsARead(t *testing.T) {
	requireConflictCountAfterRestart(t, 0, func(ben *device, filePath string) {
		ben.crashClient()
		ben.editFile(filePath, "ben")
		ben.editedPath = filePath
	})
}

func TestReadOfAnUnrecordedSaveDuringTheFirstScanLeavesTheBase(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"poster": "r1"})
	ben.loadFile("poster")
	ana.editFile("poster", "ana")
	w.requireConvergence()
	ben.writeFile("poster", "ben")
	ben.crashClient()
	ben.restartClient()
	ben.loadFile("poster")
	require.Equal(t, snapshot{"poster": "ana", formatCopyName("poster", "ben", ""): "ben"}, w.requireConvergence())
}

func TestStopBeforeEveryFileIsVerifiedIsNoCrash(t *testing.T) {
	requireConflictCountAfterRestart(t, 0, func(ben *device, filePath string) {
		ben.crashClient()
		ben.unreadPath = filePath
		ben.restartClient()
		ben.runStep() // No job runs, so nothing is verified.
		ben.stopClient()
		ben.unreadPath = ""
		saveThroughTemporaryFile(ben, filePath, "ben")
	})
}

func TestObservedReadSurvivesACrash(t *testing.T) {
	requireConflictCountAfterRestart(t, 0, func(ben *device, filePath string) {
		ben.loadFile(filePath)
		ben.runStep()
		ben.crashClient()
		saveThroughTemporaryFile(ben, filePath, "ben")
	})
}
