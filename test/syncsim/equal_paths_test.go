package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEntryThatMovesIntoAnExcludedSuccessorOfItsParentIsRemoved(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"archive"}
	ana, ben := w.startWithFiles(snapshot{"job/cut": "r1"})
	ana.writeFile("archive/mix", "r1")
	w.runUntilSynced()
	w.editOffline(func() {
		ana.moveEntry("job/cut", "archive/cut")
		w.runFor(5 * time.Second)
		require.NoError(t, ana.disk.Exchange("job", "archive"))
	}, ben)
	w.runFor(10 * time.Second)
	ana.moveEntry("archive", "delivered")
	w.runFor(10 * time.Second)
	ben.options.ExcludedPaths = nil
	ben.restartClient()
	require.Equal(t, snapshot{"job/cut": "r1", "job/mix": "r1"}, w.requireConvergence())
	require.Zero(t, simulated.countCommits("ben"))
}
