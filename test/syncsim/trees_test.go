package syncsim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func newDeletionRaceScenario(firstIndex int) scenario {
	return func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"d/x": "r1", "d/untouched": "r1", "d/e/untouched": "r1"})
		edits := snapshot{"d/x": "edited", "d/new": "new"}
		w.editOffline(func() { ben.writeFiles(edits); ana.removeEntry("d") }, w.devices[firstIndex], w.devices[1-firstIndex])
		require.Equal(t, edits, w.requireConvergence())
		require.NotContains(t, w.readServer(), "d/e")
		for _, current := range w.devices {
			require.Contains(t, current.engine.BuildReport().Conflicts, status.Item{Path: "d/x", Reason: "changed on one device and deleted on another"})
		}
	}
}

var treeScenarios = map[string]scenario{
	"edits survive an earlier deletion": newDeletionRaceScenario(0),
	"edits survive a later deletion":    newDeletionRaceScenario(1),
	"ignored files do not revive a directory": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"d/x": "r1", "e/x": "r1", ".tesseraignore": "*.cache"})
		ben.writeFiles(snapshot{"d/.DS_Store": "metadata", "e/render.cache": "hours of work"})
		ana.removeEntry("d")
		ana.removeEntry("e")
		w.runFor(10 * time.Second)
		require.Len(t, w.readServer(), 1)
		require.Equal(t, snapshot{".tesseraignore": "*.cache", "e": directoryMarker, "e/render.cache": "hours of work"}, ben.takeSnapshot("."))
		require.Contains(t, ben.engine.BuildReport().Blocked[0].Reason, "render.cache")
	},
	"edit follows a concurrent move": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"d/f": "r1"})
		w.editOffline(func() { ana.moveEntry("d/f", "d/g"); ana.moveEntry("d", "e"); ben.writeFile("d/f", "r2") }, ana, ben)
		require.Equal(t, snapshot{"e/g": "r2"}, w.requireConvergence())
	},
	"moves of two directories into each other form no cycle": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"a/f": "a", "b/f": "b"})
		w.editOffline(func() { ana.moveEntry("a", "b/a"); ben.moveEntry("b", "a/b") }, ana, ben)
		require.Equal(t, snapshot{"b/a/f": "a", "b/f": "b"}, w.requireConvergence())
	},
	"opposite moves between identical files keep the content": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"a": "same", "b": "same", "c": "equal", "d": "equal"})
		w.editOffline(func() { ana.moveEntry("a", "b"); ben.moveEntry("b", "a") }, ana, ben)
		w.requireConvergence()
		ana.moveEntry("c", "d")
		ben.moveEntry("d", "c")
		require.Subset(t, slices.Collect(maps.Values(w.requireConvergence())), []string{"same", "equal"})
	},
	"swapped directories are moved without a transfer": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"a/f": "a", "b/f": "b"})
		require.NoError(t, ana.disk.Exchange("a", "b"))
		require.Equal(t, snapshot{"a/f": "b", "b/f": "a"}, w.requireConvergence())
		require.EqualValues(t, 2, ben.engine.BuildReport().DownloadedBytes)
	},
}

func buildPackage(name, first, second string) snapshot {
	return snapshot{name: directoryMarker, name + "/first.db": first, name + "/second.db": second, name + "/media": "/Volumes/media"}
}

func startWithPackage(t *testing.T, w *world) (ana, ben *device) {
	w.devices[0].writeFiles(snapshot{"cut.fcpbundle/first.db": "0", "cut.fcpbundle/second.db": "0"})
	require.NoError(t, w.devices[0].disk.MakeSymlink("/Volumes/media", "cut.fcpbundle/media"))
	return w.startWithFiles(nil)
}

func newPackageConflictScenario(isOffline bool) scenario {
	return func(t *testing.T, w *world) {
		ana, ben := startWithPackage(t, w)
		edit := func() {
			ana.writeFile("cut.fcpbundle/first.db", "ana")
			ben.writeFile("cut.fcpbundle/second.db", "ben")
		}
		if isOffline {
			w.editOffline(edit, ana, ben)
		} else {
			edit()
		}
		require.Len(t, w.requireConvergence(), 6)
		copyName := formatCopyName("cut", "ben", ".fcpbundle")
		require.Equal(t, buildPackage("cut.fcpbundle", "ana", "0"), ben.takeSnapshot("cut.fcpbundle"))
		require.Equal(t, buildPackage(copyName, "0", "ben"), ana.takeSnapshot(copyName))
	}
}

var packageScenarios = map[string]scenario{
	"offline edits of a package give two packages":      newPackageConflictScenario(true),
	"simultaneous edits of a package give two packages": newPackageConflictScenario(false),
	"package is whole wherever the client crashes": func(t *testing.T, w *world) {
		ana, ben := startWithPackage(t, w)
		for crashIndex, hasCrashed := 1, true; hasCrashed; crashIndex++ {
			operationCount := 0
			ben.intercept = func(operation, _ string) error {
				if operation != "stat" && operation != "setattr" {
					if operationCount++; operationCount == crashIndex {
						ben.crashClient()
					}
				}
				return nil
			}
			oldData, newData := fmt.Sprint(crashIndex-1), fmt.Sprint(crashIndex)
			ana.writeFiles(snapshot{"cut.fcpbundle/first.db": newData, "cut.fcpbundle/second.db": newData})
			w.runFor(4 * time.Second)
			require.Contains(t, []snapshot{buildPackage("cut.fcpbundle", oldData, oldData), buildPackage("cut.fcpbundle", newData, newData)}, ben.takeSnapshot("."))
			if ben.intercept, hasCrashed = nil, ben.engine == nil; hasCrashed {
				ben.startClient()
			}
			require.True(t, hasCrashed || crashIndex > 10, "the update took only %d operations", operationCount)
			require.Len(t, w.requireConvergence(), 3)
		}
	},
	"slow save of a package is one commit": func(t *testing.T, w *world) {
		ana, _ := startWithPackage(t, w)
		seq := w.getSeq()
		ana.writeFile("cut.fcpbundle/first.db", "1")
		w.runFor(2 * time.Second)
		ana.writeFile("cut.fcpbundle/second.db", "1")
		w.requireConvergence()
		require.Equal(t, seq+1, w.getSeq())
	},
	"package that is edited and deleted survives whole": func(t *testing.T, w *world) {
		ana, ben := startWithPackage(t, w)
		for index, order := range [][]*device{{ana, ben}, {ben, ana}} {
			edit := fmt.Sprint("edit ", index)
			w.editOffline(func() { ana.removeEntry("cut.fcpbundle"); ben.writeFile("cut.fcpbundle/first.db", edit) }, order...)
			w.requireConvergence()
			require.Equal(t, buildPackage("cut.fcpbundle", edit, "0"), w.readServer())
		}
	},
}
