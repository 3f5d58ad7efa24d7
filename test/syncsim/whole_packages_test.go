package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

var deckFiles = snapshot{"deck.key/index": "r1", "deck.key/settings": "r1", "deck.key/media/clip": "r1"}

func TestRemoteDeletionLeavesAnOpenPackageWhole(t *testing.T) {
	runVariants(t, deckFiles, map[string]bool{"saved": true, "only read": false}, func(t *testing.T, w *world, ana, ben *device, isSaved bool) {
		require.NoError(t, ben.disk.SetUsage("deck.key/index", localfs.OpenForReading))
		ana.removeEntry("deck.key")
		w.runFor(10 * time.Second)
		require.Subset(t, ben.takeSnapshot("."), deckFiles)
		expected := snapshot{}
		if isSaved {
			ben.editFile("deck.key/index", "r2")
			maps.Copy(expected, deckFiles)
			expected["deck.key/index"] = "r2"
		}
		require.NoError(t, ben.disk.SetUsage("deck.key/index", localfs.Unused))
		require.Equal(t, expected, w.requireConvergence())
	})
}

func TestPackageSaveIsOneCommitWithoutNotifications(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(deckFiles)
	seq := w.getSeq()
	for _, name := range []string{"index", "settings", "added", "media/clip"} {
		ana.writeFile("deck.key/"+name, "r2")
		w.runFor(2 * time.Second)
		ana.disk.OnChange = nil
	}
	ana.engine.RequestScan(".", true)
	w.requireConvergence()
	require.Equal(t, seq+1, w.getSeq())
}

func TestConflictCopyOfAPackageHasTheMembersThatItsDeviceExcludes(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"deck.key/media"}
	ana, ben := w.startWithFiles(nil)
	ana.writeFiles(deckFiles)
	w.runUntilSynced()
	w.editOffline(func() { ana.editFile("deck.key/index", "ana"); ben.editFile("deck.key/index", "ben") }, ben)
	w.runUntilSynced()
	copyName := formatCopyName("deck", "ben", ".key")
	require.Subset(t, w.readServer(), snapshot{copyName + "/index": "ben", copyName + "/media/clip": "r1"})
	require.NotContains(t, ben.takeSnapshot("."), copyName+"/media")
	ben.writeFile(copyName+"/media/notes", "secret")
	ben.moveEntry(copyName, "mine.key")
	w.runUntilSynced()
	require.NotContains(t, slices.Collect(maps.Values(w.readServer())), "secret")
}
