package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A power loss can drop the alias of a hydrated or evicted file. If that is the only file left, the next scan finds only new inodes.
func TestPowerLossAtAnyMomentOfAStorageChangeUndoesNoDeletion(t *testing.T) {
	t.Parallel()
	for _, isHydration := range []bool{false, true} {
		t.Run(fmt.Sprint("isHydration=", isHydration), func(t *testing.T) {
			runAtEachOperation(t, func(t *testing.T, schedule func(*device, func())) {
				w, _, _, ben := startWithDrive(t, 0, snapshot{"deleted": "first", "kept": "second"})
				ben.setPinned("kept", !isHydration)
				w.runFor(3 * time.Second)
				ben.setPinned("kept", isHydration)
				schedule(ben, nil)
				w.runFor(time.Second)
				ben.intercept = nil
				ben.stopClient()
				ben.cutPower(0)
				ben.removeEntry("deleted")
				ben.startClient()
				require.Equal(t, snapshot{"kept": "second"}, w.requireConvergence())
			})
		})
	}
}

func TestHydrationOfAStubThatTheStateLacksIsNoConflict(t *testing.T) {
	w, simulated, ana, ben := startWithDrive(t, unlimitedBytes, snapshot{"other": "other"})
	ben.stopClient()
	olderState := ben.stateFS.CrashClone(vfs.CrashCloneCfg{})
	ben.startClient()
	ana.writeFile("cut", "r1")
	w.requireConvergence()
	ben.stopClient()
	ben.stateFS = olderState // As after a crash between the installation of the stub and the next checkpoint.
	ana.editFile("cut", "r2")
	w.runFor(3 * time.Second)
	ben.startClient()
	w.now = w.now.Add(time.Second)
	require.NoError(t, ben.hydrateFile("cut"))
	require.Equal(t, snapshot{"cut": "r2", "other": "other"}, w.requireConvergence())
	simulated.requireCommitsOnlyBy(t, ana)
}

func TestEditAfterACrashAtAnyMomentOfAHydrationSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	runAtEachOperation(t, func(t *testing.T, schedule func(*device, func())) {
		w, _, _, ben := startWithDrive(t, 0, snapshot{"pinned": "r1"})
		ben.setPinned("pinned", true)
		schedule(ben, nil)
		w.runFor(time.Second)
		ben.intercept = nil
		ben.stopClient()
		ben.writeFile("pinned", "r2")
		ben.cutPower(0)
		ben.startClient()
		require.Equal(t, snapshot{"pinned": "r2"}, w.requireConvergence())
	})
}
