package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExclusionFollowsARenameOnAVolumeWithWeakIdentities(t *testing.T) {
	for name, continuation := range map[string]func(ben *device){
		"directory is created again": func(ben *device) { ben.writeFile("job/new", "r1") },
		"name is used again": func(ben *device) {
			ben.writeFiles(snapshot{"job/cut": "new", "job/private/new": "r1", "old/cut": "edited"})
		},
		"only file is edited":  func(ben *device) { ben.writeFile("old/cut", "edited") },
		"only file is deleted": func(ben *device) { ben.removeEntry("old/cut") },
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			w.devices[1].options.ExcludedPaths, w.devices[1].disk.HasWeakIdentities = []string{"job/private"}, true
			_, ben := w.startWithFiles(snapshot{"job/cut": "r1"})
			ben.writeFile("job/private/contract", "secret")
			ben.moveEntry("job", "old")
			continuation(ben)
			w.runUntilSynced()
			require.NotContains(t, w.readServer(), "old/private")
		})
	}
}

func TestChainOfRenamesWithWeakIdentitiesMergesWithEdits(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].disk.HasWeakIdentities = true
	ana, ben := w.startWithFiles(snapshot{"ep1/cut": "one", "ep2/cut": "two"})
	w.editOffline(func() {
		ben.moveEntry("ep2", "ep3")
		ben.moveEntry("ep1", "ep2")
		ana.writeFiles(snapshot{"ep1/cut": "one, edited", "ep2/notes": "two"})
	}, ben)
	require.Equal(t, snapshot{"ep2/cut": "one, edited", "ep3/cut": "two", "ep3/notes": "two"}, w.requireConvergence())
}

func TestRandomOperationsWithWeakIdentitiesLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers, r.devices[1].disk.HasWeakIdentities = r.devices, true
		r.runEvents()
		for _, data := range r.requireConvergence() {
			delete(r.retained, data)
		}
		r.excuseConflictCopyRevisions()
		require.Empty(r.t, r.retained, "contents are lost")
		seq := r.getSeq()
		r.devices[1].stopClient()
		r.devices[1].disk.RenumberInodes(r.random)
		r.devices[1].startClient()
		r.requireConvergence()
		require.Equal(r.t, seq, r.getSeq(), "a remount made a commit")
	})
}

func TestCrashBetweenTheLinkAndUnlinkOfARenameCommitsNothing(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"draft": "r1"})
	ben.runOnceBefore("rename", "final", func() {
		ben.moveEntry("draft", "draft (moved 171270)")
		require.NoError(t, ben.disk.MakeHardLink("draft (moved 171270)", "final"))
		ben.crashClient()
	})
	ana.moveEntry("draft", "final")
	w.runFor(5 * time.Second)
	ben.startClient()
	require.Equal(t, snapshot{"final": "r1"}, w.requireConvergence())
}
