package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaveOfARejectedVersionIsAConflict(t *testing.T) {
	backup := snapshot{"job/cut": "r1", "job/notes": "r1"}
	runVariants(t, backup, map[string]int{"stale": 1, "reloaded": 0}, func(t *testing.T, w *world, ana, ben *device, expectedCount int) {
		w.disableMarks()
		ana.editFile("job/cut", "ana")
		w.requireConvergence()
		ben.editWhileStopped(func() { ben.writeFiles(backup) })
		ben.requireBlockedPaths("job/cut")
		ben.loadFile("job/cut")
		require.NoError(t, ben.engine.RejectHeldChanges())
		if w.requireConvergence(); expectedCount == 0 {
			ben.loadFile("job/cut")
		}
		w.observer.(connection).clusterVersion = 0
		w.runFor(15 * time.Second)
		ben.writeFile("job/cut", "ben")
		requireContent(t, w.requireConvergence(), "ben")
		require.Len(t, w.listConflicts(), expectedCount)
	})
}
