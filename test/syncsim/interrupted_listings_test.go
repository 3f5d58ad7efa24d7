package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// restartDuringListing lets successCount listing requests of d pass, fails the others, and then restarts d.
func restartDuringListing(w *world, d *device, successCount int) {
	d.intercept = func(operation, _ string) error {
		if operation != "list" {
			return nil
		}
		if successCount--; successCount < 0 {
			return errUnreachable
		}
		return nil
	}
	d.startClient()
	w.runFor(5 * time.Second)
	require.Negative(w.t, successCount)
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

	restartDuringListing(w, ana, 0)
	w.runFor(10 * time.Second)
	require.Equal(t, expected, w.readServer(), "ana repeats the moves")

	restartDuringListing(w, ben, 1)
	w.requireConvergence()
	require.Equal(t, expected, w.readServer(), "ben follows the moves")
	require.Empty(t, w.listConflicts())
}
