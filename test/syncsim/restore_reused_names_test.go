package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
