package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEntriesLeaveASubdirectoryBeforeAMoveExcludesIt(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].options.ExcludedPaths = []string{"archive/raw"}
	ana, ben := w.startWithFiles(snapshot{"job/raw/moved": "r1", "job/raw/deleted": "r2"})
	w.editOffline(func() {
		ana.moveEntry("job/raw/moved", "moved")
		ana.removeEntry("job/raw/deleted")
		w.runFor(10 * time.Second)
		ana.moveEntry("job", "archive")
	}, ben)
	w.runUntilSynced()
	require.Equal(t, snapshot{"archive": directoryMarker, "moved": "r1"}, ben.takeSnapshot("."))
}
