package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedDeviceFollowsASaveThatDeletedMembersInANewHistory(t *testing.T) {
	for _, editedPath := range []string{"", "talk.key/index", "talk.key/slide", "talk.key/media/clip", "talk.key/new", "db-wal"} {
		t.Run("edit of "+editedPath, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(newDocumentFiles())
			commitCount := len(simulated.commits)
			ben.stopClient()
			ana.editFile("db", "r2")
			ana.editFile("talk.key/index", "r2")
			for _, entryPath := range []string{"db-wal", "talk.key/slide", "talk.key/media"} {
				ana.removeEntry(entryPath)
			}
			w.runFor(10 * time.Second)
			w.restoreServer(simulated, commitCount)
			w.runFor(10 * time.Second)
			if editedPath != "" {
				ben.writeFile(editedPath, "edit by ben")
			}
			ben.startClient()
			expected, actual := snapshot{"db": "r2", "talk.key/index": "r2"}, w.requireConvergence()
			if editedPath == "" {
				require.Equal(t, expected, actual)
			} else {
				require.Subset(t, actual, expected)
				requireContent(t, actual, "edit by ben")
				require.Len(t, w.listConflicts(), 1)
			}
		})
	}
}

func TestMemberThatALostSaveAddedAgainSurvivesASaveInANewHistory(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"talk.key/index": "r1", "talk.key/slide": "slide"})
	ben.removeEntry("talk.key/slide")
	w.requireConvergence()
	commitCount := len(simulated.commits)
	ana.loadFile("talk.key/index")
	w.requireConvergence()
	ana.stopClient()
	ben.writeFile("talk.key/slide", "slide")
	w.runFor(10 * time.Second)
	ben.stopClient()
	w.restoreServer(simulated, commitCount)
	ana.startClient()
	w.runFor(10 * time.Second)
	ana.editFile("talk.key/index", "r2")
	w.runFor(10 * time.Second)
	ben.startClient()
	actual := w.requireConvergence()
	require.Equal(t, "r2", actual["talk.key/index"])
	requireContent(t, actual, "slide")
}
