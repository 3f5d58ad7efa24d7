package syncsim

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The restored server has the content of the renamed stub, but under the file ID and revision of the former history.
func TestRestoreRepeatsTheRenameOfAStubWhoseNameIsReused(t *testing.T) {
	w, simulated, ana, ben := startWithDrive(t, unlimitedBytes, snapshot{"job/cut": "first"})
	ana.stopClient()
	w.devices = w.devices[1:]
	commitCount := len(simulated.commits)
	ben.moveEntry("job/cut", "job/cut-old")
	ben.writeFiles(snapshot{"job/cut": "second"})
	expected := w.requireConvergence()

	w.restoreServer(simulated, commitCount)
	require.Equal(t, expected, w.requireConvergence())
	require.Empty(t, w.listConflicts())
}

// The drive has made none of the lost commits, and restarts between the rewind and its upload.
func TestRestoreRepeatsTheCopyOfAColleagueOnADriveWithoutItsContent(t *testing.T) {
	w, simulated, ana, ben := startWithDrive(t, unlimitedBytes, snapshot{"cut": "first"})
	commitCount := len(simulated.commits)
	ana.writeFiles(snapshot{"cut-old": "first", "cut": "second"})
	expected := w.requireConvergence()
	ben.requireHydration("cut")
	ana.stopClient()
	w.devices = w.devices[1:]

	ben.intercept = func(operation, _ string) error {
		if operation == "commit" {
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	w.restoreServer(simulated, commitCount)
	w.runFor(5 * time.Second)
	ben.stopClient()
	ben.intercept = nil
	ben.startClient()
	require.Equal(t, expected, w.requireConvergence())
}
