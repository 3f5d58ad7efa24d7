package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// T209: the journal waited for rescueTimeout, because the children of "footage" could not be installed.
func TestRescueSkipsDirectoryThatOnlyTheServerHasMovedIntoIt(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"footage/clip": "clip", "p.fcpbundle/event/cut": "cut"})
	ben.openDirectories("p.fcpbundle", "p.fcpbundle/event")
	ben.isOffline = true
	ben.moveEntry("p.fcpbundle/event", "final")
	ana.moveEntry("footage", "p.fcpbundle/event/footage")
	w.runFor(10 * time.Second)
	ana.removeEntry("p.fcpbundle")
	w.runFor(10 * time.Second)
	ben.isOffline = false
	w.runFor(20 * time.Second)
	require.Equal(t, snapshot{"final": directoryMarker, "final/cut": "cut"}, w.readServer())
}
