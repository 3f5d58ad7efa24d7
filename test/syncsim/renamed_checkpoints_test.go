package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/client"
)

func TestRenamedDatabaseKeepsItsLogUntilItsCheckpointIsCommitted(t *testing.T) {
	for name, newPath := range map[string]string{"rename": "job/final.db", "move": "archive/draft.db", "while stopped": "job/final.db"} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, _ := w.startWithFiles(snapshot{"job/draft.db": "r1", "job/draft.db-wal": "log", "job/notes": "notes"})
			commitCount, firstSeq := len(simulated.commits), w.getSeq()
			renameAndCheckpoint := func() {
				ana.writeFile("archive/index", "index")
				ana.moveEntry("job/draft.db", newPath)
				ana.moveEntry("job/draft.db-wal", newPath+"-wal")
				ana.editFile(newPath, "r2")
				ana.removeEntry(newPath + "-wal")
			}
			if name == "while stopped" {
				ana.editWhileStopped(renameAndCheckpoint)
			} else {
				renameAndCheckpoint()
			}
			expected := snapshot{newPath: "r2", "job/notes": "notes", "archive/index": "index"}
			require.Equal(t, expected, w.requireConvergence())

			database, err := ana.server.Stat(t.Context(), w.namespace, client.Query{Path: newPath})
			require.NoError(t, err)
			for seq := firstSeq; seq < database.Revision; seq++ {
				past, err := ana.server.Stat(t.Context(), w.namespace, client.Query{FileID: database.FileID, Seq: seq})
				require.NoError(t, err)
				_, err = ana.server.Stat(t.Context(), w.namespace, client.Query{Path: past.Path + "-wal", Seq: seq})
				require.NoError(t, err, "the log of %q at seq %d", past.Path, seq)
			}

			w.restoreServer(simulated, commitCount)
			require.Equal(t, expected, w.requireConvergence())
		})
	}
}

func TestRenamedDatabaseAndItsLogChangeInOneCommit(t *testing.T) {
	for name, change := range map[string]func(ana *device){
		"rename": func(ana *device) {
			ana.moveEntry("draft.db", "final.db")
			ana.moveEntry("draft.db-wal", "final.db-wal")
		},
		"checkpoint and new log": func(ana *device) {
			ana.editFile("draft.db", "r2")
			ana.removeEntry("draft.db-wal")
			ana.moveEntry("draft.db", "final.db")
			ana.world.runFor(time.Second)
			ana.writeFile("final.db-wal", "log of r2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			ana, _ := w.startWithFiles(snapshot{"draft.db": "r1", "draft.db-wal": "log of r1"})
			change(ana)
			require.Equal(t, ana.takeSnapshot("."), w.requireConvergence())
			database, log := w.listFiles(client.History, client.Query{Path: "final.db"})[0], w.listFiles(client.History, client.Query{Path: "final.db-wal"})[0]
			require.Equal(t, database.Revision, log.Revision)
			for _, revision := range w.listFiles(client.History, client.Query{Path: "final.db"}) {
				_, err := ana.server.Stat(t.Context(), w.namespace, client.Query{Path: revision.Path + "-wal", Seq: revision.Revision})
				require.NoError(t, err, "the log of %q at seq %d", revision.Path, revision.Revision)
			}
		})
	}
}
