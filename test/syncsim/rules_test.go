package syncsim

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

func TestIgnoredFilesAreNotUploadedWhileTheRulesAreUnknown(t *testing.T) {
	const rules = "private/\n"
	runVariants(t, snapshot{ignore.FileName: rules}, map[string]func(w *world, ana, ben *device){
		"save through a backup": func(w *world, _, ben *device) {
			ben.moveEntry(ignore.FileName, "backup")
			w.runFor(time.Second)
			ben.writeFile(ignore.FileName, rules+"*.bak\n")
		},
		"save in place": func(w *world, _, ben *device) {
			ben.writeFile(ignore.FileName, "")
			require.NoError(t, ben.disk.SetUsage(ignore.FileName, localfs.OpenForWriting))
			w.runFor(time.Second)
			ben.writeFile(ignore.FileName, rules+"*.bak\n")
			require.NoError(t, ben.disk.SetUsage(ignore.FileName, localfs.Unused))
		},
		"first sync": func(_ *world, _, ben *device) {
			ben.stopClient()
			ben.removeEntry(ignore.FileName)
			ben.stateFS = vfs.NewCrashableMem()
			ben.startClient()
		},
		"lost conflict": func(w *world, ana, ben *device) {
			w.editOffline(func() { ana.editFile(ignore.FileName, "*.tmp\n"); ben.editFile(ignore.FileName, rules+"*.bak\n") }, ben)
		},
		"oversized revision": func(w *world, ana, _ *device) {
			w.devices[1].editFile(ignore.FileName, strings.Repeat("#\n", ignore.MaxFileBytes)+rules)
			ana.writeFile("incoming", "r1")
			w.runFor(time.Second)
			require.Equal(w.t, "r1", w.devices[1].readFile("incoming"))
			w.devices[1].editFile(ignore.FileName, rules)
		},
	}, func(t *testing.T, w *world, ana, ben *device, change func(*world, *device, *device)) {
		ben.writeFile("private/rates", "secret")
		w.runUntilSynced()
		change(w, ana, ben)
		ben.writeFile("public", "r1")
		w.runFor(20 * time.Second)
		require.NotContains(t, w.readServer(), "private")
		require.Contains(t, w.readServer(), "public")
	})
}

func TestRulesThatMatchTheirOwnFileStillSync(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(nil)
	for _, rules := range []string{".*\n", "*\n", "*.tmp\n"} {
		ana.editFile(ignore.FileName, rules)
		require.Equal(t, snapshot{ignore.FileName: rules}, w.requireConvergence())
	}
}

func TestConflictCopyOfAnAllowedFileIsCommitted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{ignore.FileName: "/*\n!/.tesseraignore\n!/cut\n", "cut": "base"})
	w.editOffline(func() { ana.editFile("cut", "ana"); ben.editFile("cut", "ben") }, ben)
	require.Equal(t, "ben", w.requireConvergence()[formatCopyName("cut", "ben", "")])
	require.Len(t, w.listConflicts(), 1)
}

func TestEngineIsNotSettledUntilDownloadedRulesApply(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{ignore.FileName: "renders/\n"})
	ben.stopClient()
	ana.writeFiles(snapshot{ignore.FileName: "*.tmp\n", "renders/frame": "r1"})
	w.runFor(5 * time.Second)
	for ben.startClient(); !ben.engine.IsSettled(); {
		w.runFor(roundDuration)
		ben.disk.OnChange = nil // As with --once.
	}
	require.Equal(t, "r1", ben.readFile("renders/frame"))
}
