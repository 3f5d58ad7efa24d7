package syncsim

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) restoreServer(simulated *server, commitCount int) {
	w.now = w.now.Add(time.Minute)
	require.NoError(w.t, simulated.restoreBackup(w.getTime, commitCount))
	for _, current := range w.devices {
		if current.engine != nil {
			current.engine.ReportReconnection()
		}
	}
}

func TestLostMovesAreRepeatedAfterAServerRestore(t *testing.T) {
	for name, changes := range map[string][]func(ana *device){
		"rename":             {func(ana *device) { ana.moveEntry("job/cut", "job/final") }},
		"rename, then edit":  {func(ana *device) { ana.moveEntry("a", "c") }, func(ana *device) { ana.editFile("c", "r2") }},
		"rename, then reuse": {func(ana *device) { ana.moveEntry("a", "c") }, func(ana *device) { ana.writeFile("a", "new") }},
		"directory move":     {func(ana *device) { ana.writeFile("archive/notes", "r1"); ana.moveEntry("job", "archive/job") }},
		"package rename":     {func(ana *device) { ana.moveEntry("talk.key", "final.key") }},
		"out of a package":   {func(ana *device) { ana.moveEntry("talk.key/slide", "slide") }},
	} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			files := snapshot{}
			for _, filePath := range []string{"a", "b", "job/cut", "job/day/clip", "talk.key/index", "talk.key/slide", "db", "db-wal"} {
				files[filePath] = filePath
			}
			ana, _ := w.startWithFiles(files)
			commitCount := len(simulated.commits)
			for _, change := range changes {
				change(ana)
				w.requireConvergence()
			}
			expected := w.readServer()
			for range 2 {
				w.restoreServer(simulated, commitCount)
				w.requireConvergence()
				require.Equal(t, expected, w.readServer())
				require.Empty(t, w.listConflicts())
			}
		})
	}
}

func TestRejectedLostDeletionIsNotRepeatedAfterAServerRestore(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"job/cut": "r1", "job/clip": "r1", "old/clip": "r1"})
	commitCount := len(simulated.commits)
	ben.stopClient()
	ana.removeEntry("job")
	ana.removeEntry("old")
	w.runFor(5 * time.Second)
	ana.stopClient()
	w.restoreServer(simulated, commitCount)
	ben.writeFiles(snapshot{"job/cut": "ben", "old/new": "ben"})
	ben.startClient()
	w.runFor(5 * time.Second)
	ana.startClient()
	require.Equal(t, snapshot{"job/cut": "ben", "job/clip": "r1", "old/clip": "r1", "old/new": "ben"}, w.decideLostDeletions(false))
}

func TestUncommittedChangesInASubdirectorySurviveAServerRestore(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"job/cut": "r1", "job/draft": "draft", "job/deleted": "deleted"})
	w.editOffline(func() {
		ben.editFile("job/cut", "r2")
		ben.moveEntry("job/draft", "job/final")
		ben.removeEntry("job/deleted")
		w.restoreServer(simulated, len(simulated.commits))
	}, ben)
	require.Subset(t, w.requireConvergence(), snapshot{"job/cut": "r2", "job/final": "draft"})
}

func TestNewFileWhoseCommitMeetsANewHistoryIsUploaded(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	_, ben := w.startWithFiles(snapshot{"old": "r1"})
	ben.runOnceBefore("commit", "", func() { w.restoreServer(simulated, len(simulated.commits)) })
	ben.writeFile("new", "r1")
	require.Equal(t, snapshot{"old": "r1", "new": "r1"}, w.requireConvergence())
}

func TestRandomOperationsLoseNoContentInAServerRestore(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.keepFirstDeviceComplete()
		r.devices = r.devices[:2]
		r.startWithFiles(snapshot{"first": "r1"})
		runOperations := func() {
			for range 4 {
				for current, count := pickElement(r, r.devices), 0; count < 3; count++ {
					r.runUserOperation(current)
				}
				r.requireConvergence()
			}
		}
		runOperations()
		commitCount := len(r.server.commits)
		runOperations()
		for range r.random.IntN(4) { // These are uncommitted when the history changes.
			r.runUserOperation(r.devices[0])
		}
		r.devices[0].isOffline = true
		r.runFor(time.Second)
		r.devices[0].isOffline = false
		expected := r.devices[0].takeSnapshot(".")
		maps.DeleteFunc(expected, func(_, data string) bool { return data == directoryMarker })
		r.restoreServer(r.server, commitCount)
		actual := r.decideLostDeletions(r.drawChance(0.5))
		for _, data := range expected {
			requireContent(r.t, actual, data)
		}
	})
}
