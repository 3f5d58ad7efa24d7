package syncsim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// decideLostDeletions answers the holds that a restore causes on the running devices. It returns once they have converged.
func (w *world) decideLostDeletions(isConfirmed bool) snapshot {
	w.t.Helper()
	w.runFor(10 * time.Second)
	for _, current := range w.devices {
		if isConfirmed {
			current.engine.ConfirmDeletions()
		} else {
			require.NoError(w.t, current.engine.RejectHeldChanges())
		}
		w.runFor(2 * time.Second)
	}
	return w.requireConvergence()
}

// startRestoreRun starts two devices. The seed decides whether the server has fork records, and whether packages are staged.
func (r *randomRun) startRestoreRun() (ana, ben *device) {
	r.keepFirstDeviceComplete()
	r.devices, r.server.hasNoForkRecords = r.devices[:2], r.drawChance(0.3)
	if r.drawChance(0.25) {
		r.stagePackages()
	}
	return r.startWithFiles(snapshot{"first": "r1", "p.fcpbundle/a": "member a", "p.fcpbundle/b": "member b"})
}

// runRounds makes roundCount batches of operations, each by one of writers, and syncs each batch.
func (r *randomRun) runRounds(roundCount int, writers ...*device) {
	for range roundCount {
		for current, count := pickElement(r, writers), 0; count < 3; count++ {
			r.runUserOperation(current)
		}
		r.requireConvergence()
	}
}

func TestRandomLostCommitsAreRepeatedExactlyAfterAServerRestore(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		ana, _ := r.startRestoreRun()
		isStaged := slices.Contains(r.names, "q.fcpbundle")
		r.runRounds(3, ana)
		for range 2 {
			commitCount := r.random.IntN(len(r.server.commits) + 1)
			r.runRounds(3, ana)
			expected := r.readServer()
			r.traceEvent("RESTORE %d of %d commits", commitCount, len(r.server.commits))
			r.restoreServer(r.server, commitCount)
			// Without fork records, a deletion that left no hint is not repeated. A staged package gets
			// new file IDs, so another device cannot tell that it includes a move across its boundary.
			if r.server.hasNoForkRecords || isStaged {
				requireContents(r.t, r.decideLostDeletions(true), expected)
				continue
			}
			r.decideLostDeletions(true)
			require.Equal(r.t, expected, r.readServer())
			require.Empty(r.t, r.listConflicts())
		}
	})
}

func TestRandomServerRestoreDeletesNothingWithoutConfirmation(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		ana, ben := r.startRestoreRun()
		r.runRounds(3, ana, ben)
		commitCount := len(r.server.commits)
		r.runRounds(3, ana, ben)
		expected := r.readServer()
		r.restoreServer(r.server, commitCount)
		requireContents(r.t, r.decideLostDeletions(false), expected)
	})
}

func TestRandomCrashesDuringTheResubmissionLoseNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		ana, ben := r.startRestoreRun()
		r.runRounds(3, ana, ben)
		commitCount := len(r.server.commits)
		r.runRounds(3, ana, ben)
		expected := r.readServer()
		r.restoreServer(r.server, commitCount)
		r.writers, r.userOperation, r.faultRate = r.devices, func(*device) {}, 0.02
		r.runEvents()
		requireContents(r.t, r.decideLostDeletions(r.drawChance(0.5)), expected)
	})
}

func TestRandomNewHistoryReachesADeviceThatStoppedBeforeTheBackup(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		ana, ben := r.startRestoreRun()
		r.runRounds(2, ana)
		ben.stopClient()
		r.devices = r.devices[:1]
		r.runRounds(r.random.IntN(2), ana)
		commitCount := len(r.server.commits)
		r.runRounds(3, ana)
		r.restoreServer(r.server, commitCount)
		r.decideLostDeletions(r.drawChance(0.5))
		r.runRounds(2, ana)
		expected, seq := r.readServer(), r.getSeq()
		r.devices = append(r.devices, ben)
		ben.startClient()
		r.requireConvergence()
		require.Equal(r.t, expected, r.readServer())
		require.Equal(r.t, seq, r.getSeq(), "a device without a change made a commit")
	})
}

func TestRandomServerRestoreAmidFaultsAndOperationsLosesNoContent(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.writers, r.server.hasNoForkRecords = r.devices, r.drawChance(0.3)
		if r.drawChance(0.25) {
			r.stagePackages()
		}
		r.runEvents()
		r.excuseConflictCopyRevisions()
		excuseStubs := r.retainStoredContents()
		commitCount := r.random.IntN(len(r.server.commits) + 1)
		r.traceEvent("RESTORE %d of %d commits", commitCount, len(r.server.commits))
		r.restoreServer(r.server, commitCount)
		r.runEvents()
		for _, data := range r.decideLostDeletions(r.drawChance(0.5)) {
			delete(r.retained, data)
		}
		r.excuseConflictCopyRevisions()
		excuseStubs()
		require.Empty(r.t, r.retained, "contents are lost")
	}, 8100787)
}

// retainStoredContents precedes a restore, which loses what only the server has. A drive cannot repeat its move of a stub onto another
// file before the content is resubmitted. That content is then a past revision, which excuseStubs accepts.
func (r *randomRun) retainStoredContents() (excuseStubs func()) {
	isStored, isStubbed := map[string]bool{}, map[string]bool{}
	for _, current := range r.devices {
		for filePath, data := range current.takeSnapshot(".") {
			isStub := current.findPlaceholder(filePath) != nil
			isStored[data], isStubbed[data] = isStored[data] || !isStub, isStubbed[data] || isStub
		}
	}
	maps.DeleteFunc(r.retained, func(data string, _ bool) bool { return !isStored[data] })
	return func() { r.excuseRevisions(func(_ api.Change, data string) bool { return isStubbed[data] }) }
}

// requireContents checks that actual has the data of each file and symlink of expected, at any path.
func requireContents(t *testing.T, actual, expected snapshot) {
	t.Helper()
	for _, filePath := range slices.Sorted(maps.Keys(expected)) {
		if expected[filePath] != directoryMarker {
			requireContent(t, actual, expected[filePath])
		}
	}
}
