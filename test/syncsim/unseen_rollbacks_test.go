package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOfflineEditConflictsOnlyWithAnUnseenRollbackAfterANewListing(t *testing.T) {
	for name, isSeen := range map[string]bool{"seen": true, "unseen": false} {
		t.Run(name, func(t *testing.T) {
			w, simulated := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"cut": "r1"})
			original, err := ana.disk.Stat("cut")
			require.NoError(t, err)
			ana.writeFile("cut", "r2")
			w.requireConvergence()
			commitCount := len(simulated.commits)
			ben.isOffline = !isSeen
			ana.writeFile("cut", "r1")
			require.NoError(t, ana.disk.SetModifiedTime("cut", original.ModifiedTime))
			w.runFor(5 * time.Second)
			ben.isOffline = true
			ben.editFile("cut", "ben")
			w.restoreServer(simulated, commitCount)
			w.runFor(5 * time.Second)
			require.Equal(t, snapshot{"cut": "r1"}, w.readServer())

			ben.isOffline = false
			expected := snapshot{"cut": "r1", formatCopyName("cut", "ben", ""): "ben"}
			if isSeen {
				expected = snapshot{"cut": "ben"}
			}
			require.Equal(t, expected, w.requireConvergence())
		})
	}
}
