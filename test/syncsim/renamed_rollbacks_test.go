package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func TestRollbackOfARenamedFileSurvivesANewHistory(t *testing.T) {
	for name, isEdited := range map[string]bool{"idle": false, "edited": true} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"draft": "r1"})
			original, err := ana.disk.Stat("draft")
			require.NoError(t, err)
			ana.writeFile("draft", "r2")
			w.requireConvergence()
			ben.stopClient()
			ana.writeFile("draft", "r1")
			require.NoError(t, ana.disk.SetModifiedTime("draft", original.ModifiedTime))
			w.runFor(10 * time.Second)
			ana.moveEntry("draft", "final")
			w.runFor(10 * time.Second)
			expected := snapshot{"final": "r1"}
			if isEdited {
				ben.writeFile("draft", "r3")
			}
			w.restoreServer(simulated, len(simulated.commits))
			ben.startClient()
			if actual := w.requireConvergence(); isEdited {
				require.Subset(t, actual, expected)
				requireContent(t, actual, "r3")
			} else {
				require.Equal(t, expected, actual)
			}
		})
	}
}

func TestRollbackWithTheSameDeviceTokenSurvivesANewHistory(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
	rollback := ana.lastCommit.Operations[0]
	rollback.BaseRevision = 2
	ana.writeFile("cut", "r2")
	w.requireConvergence()
	ana.stopClient()
	ben.stopClient()
	w.devices = []*device{ana}
	w.restoreServer(simulated, len(simulated.commits))
	result, err := ana.server.Commit(t.Context(), w.namespace, client.Commit{HistoryID: simulated.historyID, Operations: []api.Operation{rollback}})
	require.NoError(t, err)
	w.committedSeq = result.Seq
	ana.startClient()
	require.Equal(t, snapshot{"cut": "r1"}, w.requireConvergence())
}

func TestLostSaveFollowsADirectoryThatANewHistoryHasRenamed(t *testing.T) {
	for _, extension := range []string{"", ".key"} {
		w, simulated := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{"draft" + extension + "/index": "r1"})
		commitCount := len(simulated.commits)
		ana.stopClient()
		ben.editFile("draft"+extension+"/index", "r2")
		w.runFor(10 * time.Second)
		ben.stopClient()
		w.restoreServer(simulated, commitCount)
		ana.startClient()
		w.runFor(10 * time.Second)
		ana.moveEntry("draft"+extension, "final"+extension)
		w.runFor(10 * time.Second)
		ben.startClient()
		require.Equal(t, snapshot{"final" + extension + "/index": "r2"}, w.requireConvergence())
	}
}

func TestLostSavesAndMovesBesideADeletionSurviveAServerRestore(t *testing.T) {
	savePackage := func(ana *device) { ana.writeFile("talk.key/index", "r2"); ana.removeEntry("talk.key/slide") }
	for name, test := range map[string]struct {
		initial  snapshot
		changes  []func(ana *device)
		expected snapshot
	}{
		"package save, then rename": {
			snapshot{"talk.key/index": "r1", "talk.key/slide": "slide"},
			[]func(*device){savePackage, func(ana *device) { ana.moveEntry("talk.key", "final.key") }},
			snapshot{"final.key/index": "r2"},
		},
		"new file at a name": {
			snapshot{"a": "old"},
			[]func(*device){func(ana *device) { ana.removeEntry("a") }, func(ana *device) { ana.writeFile("a", "new") }},
			snapshot{"a": "old", formatCopyName("a", "ana", ""): "new"},
		},
		"move out of deleted": {
			snapshot{"job/cut": "cut", "job/day/clip": "clip"},
			[]func(*device){func(ana *device) { ana.moveEntry("job/day", "day"); ana.removeEntry("job") }},
			snapshot{"job/cut": "cut", "day/clip": "clip"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(test.initial)
			ben.stopClient()
			w.devices = []*device{ana}
			commitCount := len(simulated.commits)
			for _, change := range test.changes {
				change(ana)
				w.requireConvergence()
			}
			for range 2 {
				w.restoreServer(simulated, commitCount)
				require.Equal(t, test.expected, w.decideLostDeletions(false))
			}
		})
	}
}
