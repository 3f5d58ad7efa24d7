package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevisionKeptAtAnExcludedPathSurvivesAnOwnEditAfterTheMove(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"kept"}
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	w.editOffline(func() {
		ben.writeFile("kept", "r2")
		require.NoError(t, ben.disk.Exchange("cut", "kept"))
		ana.moveEntry("cut", "kept")
		w.runFor(5 * time.Second)
	}, ben)
	w.runFor(20 * time.Second)
	ben.stopClient()
	ben.options.ExcludedPaths = nil
	ben.startClient()
	require.Equal(t, snapshot{"kept": "r2", formatCopyName("kept", "ben", ""): "r1"}, w.requireConvergence())
}
