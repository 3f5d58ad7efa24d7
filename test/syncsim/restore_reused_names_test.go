package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// The device that lists on demand has seen every lost commit, and returns first.
func TestRestoreRenamesNothingOnALazyDeviceWhoseNamesWereReusedTwice(t *testing.T) {
	w, simulated, ana, ben := startWithLazyDevice(t, snapshot{"renders/frame": "first", "export": "first"})
	ben.openDirectories("renders")
	commitCount := len(simulated.commits)
	for _, data := range []string{"second", "third"} {
		ana.removeEntry("renders")
		ana.removeEntry("export")
		w.runFor(10 * time.Second)
		ana.writeFiles(snapshot{"renders/frame-" + data: data, "export/clip": data})
		w.runFor(10 * time.Second)
		ben.openDirectories("renders", "export")
	}
	expected := w.readServer()

	ana.stopClient()
	w.restoreServer(simulated, commitCount)
	w.runFor(10 * time.Second)
	ana.startClient()
	w.runFor(10 * time.Second)
	for _, current := range w.devices {
		current.engine.ConfirmDeletions()
		w.runFor(10 * time.Second)
	}
	require.Equal(t, expected, w.readServer())
	require.Empty(t, w.listConflicts())
}

// The device lists the directory only after the file has left its name, so it cannot tell a deletion from a move.
func TestRestoreRenamesNoSuccessorOfAFileThatALazyDeviceNeverSaw(t *testing.T) {
	for name, removeFile := range map[string]func(ana *device){
		"deletion": func(ana *device) { ana.removeEntry("job/export") },
		"move":     func(ana *device) { ana.moveEntry("job/export", "archive/export") },
	} {
		t.Run(name, func(t *testing.T) {
			w, simulated, ana, ben := startWithLazyDevice(t, snapshot{"job/export": "first", "archive/old": "old"})
			commitCount := len(simulated.commits)
			removeFile(ana)
			w.runFor(10 * time.Second)
			ana.writeFiles(snapshot{"job/export/clip": "second"})
			w.runFor(10 * time.Second)
			ben.openDirectories("job", "job/export")
			expected := w.readServer()

			ana.stopClient()
			w.restoreServer(simulated, commitCount)
			w.runFor(10 * time.Second)
			ana.startClient()
			w.runFor(10 * time.Second)
			for _, current := range w.devices {
				current.engine.ConfirmDeletions()
				w.runFor(10 * time.Second)
			}
			require.Equal(t, expected, w.readServer())
			require.Empty(t, w.listConflicts())
		})
	}
}

// It is the regression test of X823.
func TestRestoreOverwritesNoMovedFileWithItsSuccessorOnAPartialDevice(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ana.writeFiles(snapshot{"job/export": "first", "job/notes": "notes", "archive/old": "old"})
	ana.startClient()
	w.runFor(10 * time.Second)
	commitCount := len(simulated.commits)
	ana.moveEntry("job/export", "archive/export")
	w.runFor(10 * time.Second)
	ana.writeFile("job/export", "second")
	w.runFor(10 * time.Second)
	ben.options.OnlyPaths = []string{"job"}
	ben.startClient()
	w.runFor(10 * time.Second)
	ana.stopClient()
	ben.stopClient()

	w.restoreServer(simulated, commitCount)
	ben.startClient()
	w.runFor(10 * time.Second)
	ben.stopClient()
	// The move and the successor are resubmitted in separate commits.
	file := w.statFile("job/export")
	move := api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: "archive/export"}
	_, err := w.observer.Commit(t.Context(), w.namespace, client.Commit{Operations: []api.Operation{move}, HistoryID: simulated.historyID, IdempotencyKey: "move"})
	require.NoError(t, err)
	ana.startClient()
	w.runFor(10 * time.Second)
	ben.startClient()
	w.runFor(10 * time.Second)
	ben.engine.ConfirmDeletions()
	w.runFor(10 * time.Second)
	require.Equal(t, "first", w.readServer()["archive/export"])
	require.Contains(t, slices.Collect(maps.Values(w.readServer())), "second")
}
