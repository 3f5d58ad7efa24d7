package syncsim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
)

var nameScenarios = map[string]scenario{
	"case-only rename keeps the history": func(t *testing.T, w *world) {
		w.devices[1].disk.VolumeTraits.IsCaseInsensitive = true
		ana, ben := w.startWithFiles(snapshot{"Logo.ai": "r1"})
		ana.moveEntry("Logo.ai", "logo.ai")
		require.Equal(t, snapshot{"logo.ai": "r1"}, w.requireConvergence())
		ben.moveEntry("logo.ai", "LOGO.ai")
		require.Equal(t, snapshot{"LOGO.ai": "r1"}, w.requireConvergence())
		require.Len(t, w.readHistory("LOGO.ai"), 3)
	},
	"deleting one case variant keeps the other": func(t *testing.T, w *world) {
		w.devices[1].disk.VolumeTraits.IsCaseInsensitive = true
		ana, _ := w.startWithFiles(snapshot{"Art/a": "a", "art/b": "b"})
		require.Len(t, w.listConflicts(), 1)
		ana.removeEntry("Art")
		require.Equal(t, snapshot{formatCopyName("art", "ana", "/b"): "b"}, w.requireConvergence())
	},
	"normalization forms are one name": func(t *testing.T, w *world) {
		const composed, decomposed = "caf\u00e9", "cafe\u0301"
		ana, ben := w.startWithFiles(snapshot{composed: "r1"})
		ben.moveEntry(composed, decomposed)
		require.Equal(t, snapshot{decomposed: "r1"}, w.requireConvergence())
		require.Zero(t, ben.engine.BuildReport().UploadedBytes+ana.engine.BuildReport().DownloadedBytes)
		ana.writeFile(composed, "other")
		require.Equal(t, snapshot{decomposed: "r1", formatCopyName(composed, "ana", ""): "other"}, w.requireConvergence())
		require.Len(t, w.listConflicts(), 1)
	},
	"names that Windows forbids are blocked and never deleted": func(t *testing.T, w *world) {
		w.devices[1].disk.VolumeTraits.HasWindowsNames = true
		ana, ben := w.startWithFiles(snapshot{"renamed": "r1"})
		ana.writeFiles(snapshot{"aux.wav": "1", "con.v2.mov": "2", "16:9.mov": "3", "final.": "4", "d /f": "5", "valid": "6"})
		ana.moveEntry("renamed", "what?")
		w.runFor(10 * time.Second)
		ben.stopClient()
		ben.startClient()
		w.runFor(10 * time.Second)
		require.Equal(t, snapshot{"valid": "6"}, ben.takeSnapshot("."))
		require.Len(t, w.readServer(), 8)
		report := ben.engine.BuildReport()
		require.Equal(t, status.Blocked, report.State)
		require.Equal(t, 7, report.BlockedCount)
	},
	"conflict copy of the longest name fits": func(t *testing.T, w *world) {
		name := strings.Repeat("é", 125) + "x.mov"
		ana, ben := w.startWithFiles(snapshot{name: "r1"})
		w.editOffline(func() { ana.writeFile(name, "ana"); ben.writeFile(name, "ben") }, ana, ben)
		require.Len(t, w.requireConvergence(), 2)
	},
	"name that is not UTF-8 blocks only itself": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(nil)
		ana.writeFiles(snapshot{"bad\xff": "1", "good": "2"})
		w.runFor(2 * time.Second)
		require.Equal(t, snapshot{"good": "2"}, ben.takeSnapshot("."))
		require.Contains(t, ana.engine.BuildReport().Blocked[0].Reason, "UTF-8")
	},
}
