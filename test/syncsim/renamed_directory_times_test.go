package syncsim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A rename gives a directory a ctime after its mtime, as a restored backup does.
func TestDirectorySwapDuringTheFirstScanIsNotTakenForABackup(t *testing.T) {
	for _, scannedPath := range []string{"deep", "deep/er", "new", "old"} {
		t.Run("before the listing of "+scannedPath, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			ana, ben := w.startWithFiles(snapshot{"old/y": "y", "deep/er/old/z": "z"})
			w.runFor(time.Second)
			ana.writeFiles(snapshot{"new/x": "x", "deep/er/new/w": "w"})
			w.requireConvergence()
			ben.stopClient()
			ben.runOnceBefore("readdir", scannedPath, func() {
				ben.disk.OnChange = nil // The client stops before the notifications arrive.
				require.NoError(t, errors.Join(ben.disk.Exchange("old", "deep/er/new"), ben.disk.Exchange("new", "deep/er/old")))
				ben.removeEntry("deep/er/old/x")
			})
			ben.startClient()
			ben.runStepWithoutPush()
			require.Nil(t, ben.intercept)
			ben.restartClient()
			require.Equal(t, snapshot{"old/w": "w", "new/z": "z", "deep/er/new/y": "y"}, w.requireConvergence())
		})
	}
}

func TestDirectorySwapBeforeTheRestoreCheckIsNotTakenForABackup(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"old/y": "y"})
	w.runFor(time.Second)
	ana.writeFiles(snapshot{"new/x": "x", "new/z": "z"})
	w.requireConvergence()
	w.runFor(time.Second)
	ben.stopClient()
	ben.removeEntry("new/x")
	ben.startClient()
	require.NoError(t, ben.engine.UpdateLocalTree())
	notifyChange := ben.disk.OnChange
	ben.disk.OnChange = nil // The notification is late.
	require.NoError(t, ben.disk.Exchange("old", "new"))
	w.runFor(time.Second)
	notifyChange(".", true)
	require.Equal(t, snapshot{"new/y": "y", "old/z": "z"}, w.requireConvergence())
}
