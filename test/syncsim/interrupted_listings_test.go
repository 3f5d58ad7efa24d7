package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartDuringListing fails the listing requests of d, and then restarts d.
func restartDuringListing(w *world, d *device) {
	isInterrupted := false
	d.intercept = func(operation, _ string) error {
		if operation != "list" {
			return nil
		}
		isInterrupted = true
		return errUnreachable
	}
	d.startClient()
	w.runFor(5 * time.Second)
	require.True(w.t, isInterrupted)
	d.intercept = nil
	d.restartClient()
}

func TestMovesSurviveARestartDuringTheListingAfterAServerRestore(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"draft": "draft", "job/cut": "cut"})
	commitCount := len(simulated.commits)
	ben.stopClient()
	ana.moveEntry("draft", "final")
	ana.moveEntry("job", "delivered")
	w.runFor(10 * time.Second)
	expected := w.readServer()
	ana.stopClient()
	w.restoreServer(simulated, commitCount)

	restartDuringListing(w, ana)
	w.runFor(10 * time.Second)
	require.Equal(t, expected, w.readServer(), "ana repeats the moves")

	ben.startClient()
	w.requireConvergence()
	require.Equal(t, expected, w.readServer(), "ben follows the moves")
	require.Empty(t, w.listConflicts())
}
