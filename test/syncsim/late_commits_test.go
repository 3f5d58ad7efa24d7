package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestDeletionBeforeItsCommitIsNoRestore(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, _ := w.startWithFiles(snapshot{"job/cut": "r1", "job/day/take": "r1"})
	ana.writeFile("job/day/draft", "r1")
	ana.runOnceBefore("commit", "", ana.crashClient)
	w.runFor(time.Second)
	ana.removeEntry("job/day")
	w.runFor(time.Second)
	require.NoError(t, ana.disk.SetPermissions("job", 0o750))
	w.runFor(time.Second)
	ana.startClient()
	require.Equal(t, snapshot{"job/cut": "r1"}, w.requireConvergence())
}

func TestCrashWhileAConflictCopyIsContinuedCommitsNoDeletion(t *testing.T) {
	for crashIndex, hasCrashed := 0, true; hasCrashed; crashIndex++ {
		w, simulated := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{"deck.key/index": "r1"})
		w.editOffline(func() { ana.editFile("deck.key/index", "ana"); ben.editFile("deck.key/index", "ben") }, ben)
		w.runUntilSynced()
		ben.writeFile("deck.key/index", "ben again")
		renameCount := 0
		ben.intercept = func(operation, _ string) error {
			if operation == "rename" {
				if renameCount++; renameCount == crashIndex+1 {
					ben.crashClient()
				}
			}
			return nil
		}
		w.runFor(10 * time.Second)
		if hasCrashed = ben.crashCount > 0; hasCrashed {
			ben.restartClient()
		}
		requireContent(t, w.requireConvergence(), "ben again")
		for _, recorded := range simulated.commits {
			require.NotEqual(t, api.OpDelete, recorded.commit.Operations[0].Op, "crash before rename %d", crashIndex)
		}
	}
}
