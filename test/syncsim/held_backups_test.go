package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryEditBesideASuspectedRevertIsHeld(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.disableMarks()
	ana, ben := w.startWithFiles(snapshot{"cut": "r1", "notes": "r1", "scene": "r1"})
	ana.writeFile("cut", "ana")
	require.NoError(t, ana.disk.MakeSymlink("cut", "latest"))
	w.requireConvergence()
	ben.loadFile("cut")
	w.requireConvergence()
	seq := w.getSeq()
	ben.editWhileStopped(func() {
		ben.writeFile("scene", "never committed")
		ben.writeFiles(snapshot{"cut": "r1", "notes": "r1"})
		ben.removeEntry("latest")
		require.NoError(t, ben.disk.MakeSymlink("notes", "latest"))
	})
	ben.requireBlockedPaths("cut", "latest", "scene")
	require.Equal(t, seq+1, w.getSeq(), "only the mtime of notes is committed")
	ben.engine.ConfirmDeletions()
	require.Subset(t, w.requireConvergence(), snapshot{"cut": "r1", "scene": "never committed"})
}

func TestBackupOfARenamedDirectoryIsNoImport(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	backupTime := w.now
	ana, ben := w.startWithFiles(snapshot{"job/notes": "notes", "job/draft": "draft", "job/day/clip": "clip"})
	ana.removeEntry("job/draft")
	ana.removeEntry("job/day")
	ana.writeFile("job/new", "ana")
	w.requireConvergence()
	ana.moveEntry("job", "job2")
	w.requireConvergence()
	ben.editWhileStopped(func() {
		ben.removeEntry("job2/new")
		ben.writeFiles(snapshot{"job2/draft": "draft", "job2/day/clip": "clip"})
		ben.setModifiedTimes(backupTime, "job2/draft", "job2/day/clip", "job2/day", "job2")
	})
	ben.requireBlockedPaths("job2/day", "job2/draft", "job2/new")
	require.NoError(t, ben.engine.RejectHeldChanges())
	for _, filePath := range []string{"job2/draft", "job2/day/clip"} {
		require.NoError(t, ben.disk.SetPermissions(filePath, 0o664))
	}
	ana.moveEntry("job2", "job3")
	ben.requireBlockedPaths("job3/day", "job3/draft")
}

func TestRecopiedEarlierRevisionOfADeletedFileIsHeld(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.disableMarks()
	backup := snapshot{"cut": "r1", "notes": "r1", "draft": "r1"}
	ana, ben := w.startWithFiles(backup)
	ana.writeFiles(snapshot{"cut": "ana", "draft": "ana"})
	w.requireConvergence()
	ana.removeEntry("draft")
	w.requireConvergence()
	ben.editWhileStopped(func() { ben.writeFiles(backup) })
	ben.requireBlockedPaths("cut", "draft")
}

func TestRejectionKeepsAnEditedPackageWhole(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.disableMarks()
	backup := snapshot{"deck.key/index": "r1", "deck.key/slide": "r1"}
	ana, ben := w.startWithFiles(backup)
	ana.writeFile("deck.key/index", "ana")
	w.requireConvergence()
	ben.editWhileStopped(func() { ben.writeFiles(backup) })
	ben.requireBlockedPaths("deck.key/index")
	ben.writeFile("deck.key/slide", "ben")
	ben.requireBlockedPaths("deck.key/index")
	require.NoError(t, ben.engine.RejectHeldChanges())
	copyName := formatCopyName("deck", "ben", ".key")
	require.Equal(t, snapshot{"deck.key/index": "ana", "deck.key/slide": "r1", copyName + "/index": "r1", copyName + "/slide": "ben"}, w.requireConvergence())
}
