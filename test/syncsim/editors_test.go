package syncsim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const scriptLockName = ".~lock.script.odt#"

func requireContent(t *testing.T, files snapshot, data string) {
	t.Helper()
	require.Contains(t, slices.Collect(maps.Values(files)), data, "files are %v", files)
}

// requireTurnsWithoutConflict checks that each of several alternating edits of filePath is one commit and no conflict.
func (w *world) requireTurnsWithoutConflict(filePath string) {
	expected, seq := w.requireConvergence(), w.getSeq()
	for turn := range 4 {
		expected[filePath] = fmt.Sprint("turn ", turn)
		w.devices[1-turn%2].editFile(filePath, expected[filePath])
		require.Equal(w.t, expected, w.requireConvergence())
	}
	require.Equal(w.t, seq+4, w.getSeq())
}

func TestEverySaveOfAnOpenDocumentConflictsWithARevisionInstalledUnderIt(t *testing.T) {
	loseConflict := func(w *world, ana, ben *device) {
		ana.editFile("script.odt", "ana")
		w.runFor(time.Second)
		ben.writeFile("script.odt", "ben 1")
		w.runFor(5 * time.Second)
	}
	runVariants(t, snapshot{"script.odt": "base", "draft.odt": "draft"}, map[string]func(w *world, ana, ben *device){
		"resolution": func(w *world, ana, ben *device) {
			loseConflict(w, ana, ben)
			ana.removeEntry(formatCopyName("script", "ben", ".odt"))
		},
		"restart": func(w *world, ana, ben *device) { loseConflict(w, ana, ben); ben.restartClient() },
		"restored deletion": func(w *world, ana, ben *device) {
			ana.editFile("script.odt", "ana")
			w.runFor(time.Second)
			ben.removeEntry("script.odt")
		},
		"collision": func(w *world, ana, ben *device) {
			ben.removeEntry("script.odt")
			ana.editFile("draft.odt", "ana")
			w.runFor(5 * time.Second)
			w.editOffline(func() { ben.writeFile("script.odt", "ben 1"); ana.moveEntry("draft.odt", "script.odt") }, ben)
		},
	}, func(t *testing.T, w *world, ana, ben *device, install func(*world, *device, *device)) {
		ben.writeFile(scriptLockName, "ben")
		install(w, ana, ben)
		w.runFor(10 * time.Second)
		require.Equal(t, "ana", ben.loadFile("script.odt")) // As an indexer does.
		ben.writeFile("script.odt", "ben 2")
		ben.removeEntry(scriptLockName)
		files := w.requireConvergence()
		require.Equal(t, "ana", files["script.odt"])
		requireContent(t, files, "ben 2")
		w.requireTurnsWithoutConflict("script.odt")
	})
}

func TestSaveOfAnEditorWithADescriptorConflictsAfterAResolution(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"cut": "base"})
	copyName := formatCopyName("cut", "ben", "")
	require.NoError(t, ben.disk.SetUsage("cut", localfs.OpenForReading))
	w.editOffline(func() { ana.editFile("cut", "ana"); ben.editFile("cut", "ben 1") }, ben)
	w.runFor(5 * time.Second)
	ana.removeEntry(copyName)
	w.runFor(5 * time.Second)
	ben.writeFile("cut", "ben 2")
	require.NoError(t, ben.disk.SetUsage(copyName, localfs.Unused))
	require.Equal(t, "ana", w.requireConvergence()["cut"])
	w.requireTurnsWithoutConflict("cut")
}

func TestBufferOfAClosedFileConflictsWithARevisionThatTookItsPath(t *testing.T) {
	runVariants(t, snapshot{"poster": "base", "draft": "ana"}, map[string]func(ana, ben *device) string{
		"restored deletion": func(ana, ben *device) string {
			ben.loadFile("poster")
			ana.editFile("poster", "ana")
			ben.removeEntry("poster")
			return "poster"
		},
		"collision": func(ana, ben *device) string {
			ben.writeFile("final", "ben 1")
			ana.moveEntry("draft", "final")
			return "final"
		},
	}, func(t *testing.T, w *world, ana, ben *device, edit func(_, _ *device) string) {
		var filePath string
		w.editOffline(func() { filePath = edit(ana, ben) }, ben)
		w.requireConvergence()
		ben.writeFile(filePath, "ben 2")
		files := w.requireConvergence()
		require.Equal(t, "ana", files[filePath])
		requireContent(t, files, "ben 2")
		w.requireTurnsWithoutConflict(filePath)
	})
}

func TestStaleEditorFollowsTheRenameOfItsDirectory(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"draft/script.odt": "base"})
	w.editOffline(func() {
		ana.editFile("draft/script.odt", "ana")
		ben.writeFiles(snapshot{"draft/" + scriptLockName: "ben", "draft/script.odt": "ben 1"})
	}, ben)
	w.runUntilSynced()
	ben.moveEntry("draft", "final")
	w.runUntilSynced()
	ben.editFile("final/script.odt", "ben 2")
	w.runUntilSynced()
	require.Equal(t, "ana", w.readServer()["final/script.odt"])
}

func TestLockFilesOfAffinityAndInCopyKeepADocument(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"poster.afdesign": "r1", "story.icml": "r1"})
	ben.writeFiles(snapshot{"poster.afdesign~lock~": "ben", "~story~0abc(.idlk": "ben"})
	ana.writeFiles(snapshot{"poster.afdesign": "r2", "story.icml": "r2"})
	w.runFor(10 * time.Second)
	require.Subset(t, ben.takeSnapshot("."), snapshot{"poster.afdesign": "r1", "story.icml": "r1"})
	require.Len(t, w.readServer(), 2)
}

func TestLosingSaveDoesNotReplaceAConflictCopyWithALockFile(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"script.odt": "base"})
	copyName := formatCopyName("script", "ben", ".odt")
	w.editOffline(func() { ana.editFile("script.odt", "ana"); ben.editFile("script.odt", "ben 1") }, ben)
	w.requireConvergence()
	ben.writeFiles(snapshot{".~lock." + copyName + "#": "ben", "script.odt": "ben 2"})
	w.runUntilSynced()
	require.Equal(t, "ben 1", ben.readFile(copyName))
	requireContent(t, w.readServer(), "ben 2")
}

func TestLosingSaveDoesNotReplaceACopyThatWasKeptDuringItsUpload(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"cut": "base"})
	copyName := formatCopyName("cut", "ben", "")
	w.editOffline(func() { ana.editFile("cut", "ana"); ben.editFile("cut", "ben 1") }, ben)
	w.requireConvergence()
	kept := w.listFiles(client.History, client.Query{Path: copyName})[0]
	ben.runOnceBefore("commit", "", func() {
		_, err := w.observer.Commit(t.Context(), w.namespace, client.Commit{
			HistoryID: simulated.historyID, IdempotencyKey: client.NewIdempotencyKey(),
			Operations: []api.Operation{{Op: api.OpResolve, FileID: kept.FileID, BaseRevision: kept.Revision}},
		})
		require.NoError(t, err)
	})
	ben.writeFile("cut", "ben 2")
	files := w.requireConvergence()
	require.Equal(t, "ben 1", files[copyName])
	requireContent(t, files, "ben 2")
	require.Len(t, w.listConflicts(), 1)
}
