package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestVolumeWithoutAnExclusiveRenameOnlyUploads(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	files := snapshot{"edited": "r1", "moved": "r1", "deleted": "r1", "contended": "r1", "deck.key/index": "r1"}
	w.devices[1].disk.LacksExclusiveRename = true
	w.devices[1].writeFiles(files)
	ana, ben := w.startWithFiles(nil)
	w.editOffline(func() {
		ana.writeFiles(snapshot{"edited": "r2", "new": "r1", "contended": "ana", "deck.key/index": "r2"})
		ana.moveEntry("moved", "final")
		ana.removeEntry("deleted")
		ben.writeFiles(snapshot{"contended": "ben", "render": "ben"})
	}, ana, ben)
	expected := ben.takeSnapshot(".")
	w.runFor(time.Minute)
	require.Equal(t, expected, ben.takeSnapshot("."))
	require.Equal(t, "ben", ana.readFile("render"))
	report := ben.engine.BuildReport()
	require.Equal(t, status.Blocked, report.State, "pending: %v", report.Pending)
	require.Contains(t, report.Blocked[0].Reason, "tessera import")

	ben.options.AllowsUnsafeRenames = true
	ben.restartClient()
	require.Equal(t, "r2", w.requireConvergence()["edited"])
}
