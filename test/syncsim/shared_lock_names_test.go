package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenDocumentConflictsAlthoughASiblingHasItsLockName(t *testing.T) {
	const documentName, lockName = "02_scene.docx", "~$_scene.docx"
	runVariants(t, snapshot{"01_scene.docx": "sibling", documentName: "base", "draft": "ana"}, map[string]func(w *world, ana, ben *device){
		"restored deletion": func(w *world, ana, ben *device) {
			ana.editFile(documentName, "ana")
			w.runFor(time.Second)
			ben.removeEntry(documentName)
		},
		"deletion while stopped": func(w *world, ana, ben *device) {
			ben.stopClient()
			ben.removeEntry(documentName)
			ana.editFile(documentName, "ana")
			w.runFor(time.Second)
			ben.startClient()
		},
		"new file after a restart": func(w *world, ana, ben *device) {
			ben.removeEntry(documentName)
			w.runUntilSynced()
			ben.restartClient()
			ana.writeFile(documentName, "ana")
		},
		"move onto the former name": func(w *world, ana, ben *device) {
			ben.moveEntry(documentName, "former")
			w.runUntilSynced()
			ana.moveEntry("draft", documentName)
		},
	}, func(t *testing.T, w *world, ana, ben *device, install func(*world, *device, *device)) {
		ben.writeFile(lockName, "ben")
		install(w, ana, ben)
		w.runFor(10 * time.Second)
		require.Equal(t, "ana", ben.loadFile(documentName)) // As a preview does.
		ben.writeFile(documentName, "ben")
		ben.removeEntry(lockName)
		files := w.requireConvergence()
		require.Equal(t, "ana", files[documentName])
		requireContent(t, files, "ben")
		w.requireTurnsWithoutConflict(documentName)
	})
}

func TestSavesThroughAVacantNameWithASharedLockNameAreNoConflict(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"01_scene.docx": "r1", "02_scene.docx": "r1"})
	ben.writeFile("~$_scene.docx", "ben")
	for _, data := range []string{"r2", "r3"} {
		ben.removeEntry("02_scene.docx")
		w.runFor(time.Second)
		ben.writeFile("02_scene.docx", data)
		w.runUntilSynced()
	}
	require.Equal(t, snapshot{"01_scene.docx": "r1", "02_scene.docx": "r3"}, w.readServer())
}
