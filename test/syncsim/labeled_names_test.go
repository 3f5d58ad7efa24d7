package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ignore"
)

func TestEntryWithARecoveredLabelSyncsAlthoughItsNamesakeIsOmitted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"cut.mov", "renders", "talk.key/private"}
	_, ben := w.startWithFiles(snapshot{ignore.FileName: "mix.wav\ncache/\n/talk.key/previews\n"})
	files := snapshot{"cut (recovered 1).mov": "r1", "renders (recovered 1)/a": "r1", "mix (recovered 1).wav": "r1", "cache (recovered 1)/a": "r1"}
	ben.writeFiles(files)
	ben.writeFiles(snapshot{"talk (recovered 1).key/private/a": "omitted", "talk (recovered 1).key/previews/a": "omitted"})
	w.runUntilSynced()
	require.Subset(t, w.readServer(), files)
	require.NotContains(t, w.readServer(), "talk (recovered 1).key/private")
	require.NotContains(t, w.readServer(), "talk (recovered 1).key/previews")
}

func TestRenameToALabeledNameSurvivesADeletion(t *testing.T) {
	runVariants(t, snapshot{"cut.mov": "r1"}, map[string]string{"recovered": "cut (recovered 1).mov", "moved": "cut (moved 1).mov"},
		func(t *testing.T, w *world, ana, ben *device, name string) {
			w.editOffline(func() { ana.removeEntry("cut.mov"); ben.moveEntry("cut.mov", name) }, ben)
			require.Equal(t, snapshot{name: "r1"}, w.requireConvergence())
		})
}

func TestTemporaryNameThatACrashLeftUnrecordedIsNoRename(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"a/f": "r1", "b/g": "r1"})
	ben.intercept = func(string, string) error {
		if len(ben.takeSnapshot("a (moved 1)"))+len(ben.takeSnapshot("b (moved 1)")) > 0 {
			ben.crashClient()
		}
		return nil
	}
	w.editOffline(func() { require.NoError(t, ana.disk.Exchange("a", "b")) }, ben)
	w.runFor(5 * time.Second)
	require.Nil(t, ben.engine, "the client has used no temporary name")
	ana.removeEntry("a")
	ana.removeEntry("b")
	w.runFor(5 * time.Second)
	ben.intercept = nil
	ben.startClient()
	w.requireConvergence()
	require.Empty(t, w.readServer())
}

func TestStaleSaveOfALoneFileWithACompanionNameIsAConflict(t *testing.T) {
	fileNames := map[string]string{"font": "font.shx", "diary": "travel-journal", "texture": "brick.wal"}
	runVariants(t, nil, fileNames, func(t *testing.T, w *world, ana, ben *device, name string) {
		ben.writeFile(name, "r1")
		w.requireConvergence()
		ana.editFile(name, "ana")
		w.requireConvergence()
		ben.writeFile(name, "ben")
		require.Equal(t, "ana", w.requireConvergence()[name])
		w.requireTurnsWithoutConflict(name)
	})
}
