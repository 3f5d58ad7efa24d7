package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newDocumentFiles() snapshot {
	return snapshot{"talk.key/index": "index", "talk.key/slide": "slide", "talk.key/media/clip": "clip", "db": "r1", "db-wal": "log"}
}

func TestLostSaveThatDeletedAMemberIsResubmittedAfterAServerRestore(t *testing.T) {
	runCheckpoint := func(ana *device) { ana.editFile("db", "r2"); ana.removeEntry("db-wal") }
	for name, changes := range map[string][]func(ana *device){
		"checkpoint":          {runCheckpoint},
		"append, checkpoint":  {func(ana *device) { ana.editFile("db-wal", "longer log") }, runCheckpoint},
		"checkpoint, new log": {runCheckpoint, func(ana *device) { ana.writeFile("db-wal", "new log") }},
		"deleted file":        {func(ana *device) { ana.editFile("talk.key/index", "r2"); ana.removeEntry("talk.key/slide") }},
		"deleted directory":   {func(ana *device) { ana.writeFile("talk.key/notes", "new"); ana.removeEntry("talk.key/media") }},
	} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, _ := w.startWithFiles(newDocumentFiles())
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

func TestLostSaveDeletesNeitherAnUnseenLogNorASeparatelyDeletedMember(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(newDocumentFiles())
	commitCount := len(simulated.commits)
	ben.stopClient()
	ana.removeEntry("talk.key/slide") // As by a move to another namespace.
	w.runFor(10 * time.Second)
	ana.editFile("talk.key/index", "new index")
	ana.editFile("db", "r2")
	ana.removeEntry("db-wal")
	w.runFor(10 * time.Second)
	ana.stopClient()
	w.restoreServer(simulated, commitCount)
	ben.startClient()
	w.runFor(10 * time.Second)
	ben.editFile("db-wal", "unseen log")
	w.runFor(10 * time.Second)

	ana.startClient()
	actual := w.decideLostDeletions(false)
	require.Subset(t, actual, snapshot{"db": "r1", "db-wal": "unseen log", "talk.key/slide": "slide"})
	requireContent(t, actual, "r2")
	requireContent(t, actual, "new index")
}

func TestLostSaveThatDeletedAMemberConflictsWithASaveInTheNewHistory(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"talk.key/index": "r1", "talk.key/slide": "slide"})
	commitCount := len(simulated.commits)
	ben.stopClient()
	ana.editFile("talk.key/index", "ana")
	ana.removeEntry("talk.key/slide")
	w.runFor(10 * time.Second)
	ana.stopClient()
	w.restoreServer(simulated, commitCount)
	ben.writeFile("talk.key/index", "ben")
	ben.startClient()
	w.runFor(10 * time.Second)

	ana.startClient()
	expected := snapshot{"talk.key/index": "ben", "talk.key/slide": "slide", formatCopyName("talk", "ana", ".key") + "/index": "ana"}
	require.Equal(t, expected, w.requireConvergence())
}

func TestLostSaveThatDeletedAMemberConvergesAfterAWriteWithoutARead(t *testing.T) {
	w, simulated := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"talk.key/index": "r1"})
	ben.writeFile("talk.key/slide", "slide")
	w.requireConvergence()
	commitCount := len(simulated.commits)
	ben.removeEntry("talk.key/slide")
	ben.writeFile("talk.key/title", "title")
	w.requireConvergence()
	ana.writeFile("talk.key/notes", "notes")
	w.requireConvergence()

	w.restoreServer(simulated, commitCount)
	actual := w.requireConvergence()
	requireContent(t, actual, "title")
	requireContent(t, actual, "notes")
}
