package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedDeviceFollowsTheMovesOfANewHistory(t *testing.T) {
	for name, changes := range map[string][]func(ana *device){
		"rename":             {func(ana *device) { ana.moveEntry("job/cut", "job/final") }},
		"rename, then edit":  {func(ana *device) { ana.moveEntry("a", "c") }, func(ana *device) { ana.editFile("c", "r2") }},
		"rename, then reuse": {func(ana *device) { ana.moveEntry("a", "c") }, func(ana *device) { ana.writeFile("a", "new") }},
		"directory move":     {func(ana *device) { ana.writeFile("archive/notes", "r1"); ana.moveEntry("job", "archive/job") }},
		"nested moves":       {func(ana *device) { ana.moveEntry("job/day", "day") }, func(ana *device) { ana.moveEntry("job", "day/job") }},
		"package rename":     {func(ana *device) { ana.moveEntry("talk.key", "final.key") }},
		"out of a package":   {func(ana *device) { ana.moveEntry("talk.key/slide", "slide") }},
		"database rename":    {func(ana *device) { ana.moveEntry("db", "shots"); ana.moveEntry("db-wal", "shots-wal") }},
	} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			files := snapshot{}
			for _, filePath := range []string{"a", "job/cut", "job/day/clip", "talk.key/index", "talk.key/slide", "db", "db-wal"} {
				files[filePath] = filePath
			}
			ana, ben := w.startWithFiles(files)
			commitCount := len(simulated.commits)
			ben.stopClient()
			for _, change := range changes {
				change(ana)
				w.runFor(10 * time.Second)
			}
			expected := w.readServer()
			w.restoreServer(simulated, commitCount)
			w.runFor(10 * time.Second)
			require.Equal(t, expected, w.readServer())

			ben.startClient()
			w.requireConvergence()
			require.Equal(t, expected, w.readServer())
			require.Empty(t, w.listConflicts())
		})
	}
}

func TestOfflineEditSurvivesAMoveInANewHistory(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"a": "a1", "b": "b1"})
	ben.stopClient()
	w.restoreServer(simulated, len(simulated.commits))
	w.runFor(10 * time.Second)
	ana.moveEntry("a", "c")
	ana.moveEntry("b", "d")
	w.runFor(10 * time.Second)
	ana.editFile("d", "ana")
	w.runFor(10 * time.Second)
	ben.writeFiles(snapshot{"a": "a2", "b": "ben"})
	ben.startClient()
	actual := w.requireConvergence()
	require.Subset(t, actual, snapshot{"c": "a2", "d": "ana"})
	requireContent(t, actual, "ben")
	require.Len(t, actual, 3)
}

func TestRandomOperationsAroundAServerRestoreLoseNoContentWithAStoppedDevice(t *testing.T) {
	const operationsPerRound = 3
	runSeeds(t, func(r *randomRun) {
		r.keepFirstDeviceComplete()
		r.devices = r.devices[:2]
		ana, ben := r.startWithFiles(snapshot{"first": "r1"})
		backupRound, stopRound, commitCount := 1+r.random.IntN(4), 1+r.random.IntN(5), 0
		for round := range 9 {
			if round == backupRound {
				commitCount = len(r.server.commits)
			}
			if round == stopRound {
				ben.stopClient()
				r.devices = r.devices[:1]
			}
			if round == 7 {
				r.restoreServer(r.server, commitCount)
				r.decideLostDeletions(false)
			}
			for range operationsPerRound {
				r.runUserOperation(ana)
			}
			r.requireConvergence()
		}
		expected := r.requireConvergence()
		r.devices = append(r.devices, ben)
		ben.startClient()
		actual := r.decideLostDeletions(false)
		for _, data := range expected {
			// ben resubmits the lost saves that precede stopRound, which replace contents of earlier operations.
			mayBeReplaced := stopRound > backupRound && (data == "r1" || data <= fmt.Sprintf("content-%04d", operationsPerRound*stopRound))
			if data != directoryMarker && !mayBeReplaced {
				requireContent(r.t, actual, data)
			}
		}
	})
}
