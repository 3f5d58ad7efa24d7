package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMovedDirectorySurvivesAConcurrentDeletionWithItsFiles(t *testing.T) {
	type variant struct {
		deletedPath string
		isMoveFirst bool
	}
	files, expected := snapshot{"wip/scratch": "r1", "final/notes": "r1"}, snapshot{"final/notes": "r1"}
	for _, name := range []string{"master", "day/clip", "deck.key/index", "catalog.db", "catalog.db-wal"} {
		files["wip/job/"+name], expected["final/job/"+name] = name, name
	}
	runVariants(t, files, map[string]variant{
		"move, then deletion of the parent":    {"wip", true},
		"deletion of the parent, then move":    {"wip", false},
		"move, then deletion of the directory": {"wip/job", true},
		"deletion of the directory, then move": {"wip/job", false},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		w.editOffline(func() {
			ana.removeEntry("wip/scratch")
			ana.removeEntry(current.deletedPath)
			ben.moveEntry("wip/job", "final/job")
		}, map[bool]*device{true: ana, false: ben}[current.isMoveFirst])
		require.Equal(t, expected, w.requireConvergence())
	})
}

func TestMovedDirectoryKeepsItsFilesWhenItMergesWithANewOne(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"wip/job/cut": "cut"})
	ben.stopClient()
	ben.moveEntry("wip/job", "job")
	ana.removeEntry("wip")
	w.runFor(10 * time.Second)
	ana.writeFile("job/notes", "notes")
	w.runFor(10 * time.Second)
	ben.startClient()
	require.Equal(t, snapshot{"job/cut": "cut", "job/notes": "notes"}, w.requireConvergence())
}
