package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExclusionFollowsDirectoryThatWasNeverCommitted(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		w, _ := newSimulatedWorld(t, 2)
		w.devices[0].options.ExcludedPaths = []string{"job/day/raw"}
		ana, _ := w.startWithFiles(nil)
		w.editOffline(func() {
			ana.writeFiles(snapshot{"job/day/raw/private": "r1", "job/day/cut": "r1", "outer/notes": "r1"})
			for _, move := range [][2]string{{"job", "second"}, {"second/day", "second/monday"}, {"second", "outer/third"}} {
				if w.runFor(time.Second); isStopped {
					ana.stopClient()
				}
				if ana.moveEntry(move[0], move[1]); isStopped {
					ana.startClient()
				}
			}
		}, ana)
		w.runUntilSynced()
		require.Contains(t, w.readServer(), "outer/third/monday/cut")
		require.NotContains(t, w.readServer(), "outer/third/monday/raw")
	}
}

func TestRevisionKeptAtAnExcludedPathSurvivesTheFileMovingThere(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"kept"}
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	ben.writeFile("kept", "r2")
	w.runFor(time.Second)
	require.NoError(t, ben.disk.Exchange("cut", "kept"))
	w.runFor(5 * time.Second)
	ana.moveEntry("cut", "kept")
	w.runFor(10 * time.Second)
	ben.stopClient()
	ben.options.ExcludedPaths = nil
	ben.startClient()
	require.Equal(t, snapshot{"kept": "r2", formatCopyName("kept", "ben", ""): "r1"}, w.requireConvergence())
}
