package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

var conflictScenarios = map[string]scenario{
	"save of a document that is held open conflicts": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"p.psd": "r1"})
		require.NoError(t, ben.disk.SetUsage("p.psd", localfs.OpenForReading))
		ana.writeFile("p.psd", "r2")
		w.runFor(2 * time.Second)
		require.Equal(t, "r1", ben.readFile("p.psd"))
		require.Equal(t, status.Pending, ben.engine.BuildReport().State)
		require.NoError(t, ben.disk.SetUsage("p.psd", localfs.Unused))
		w.runFor(time.Second)
		ben.writeFile("p.psd", "edit of r1")
		require.Equal(t, snapshot{"p.psd": "r2", formatCopyName("p", "ben", ".psd"): "edit of r1"}, w.requireConvergence())
	},
	"every save under one lock file conflicts": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"p.docx": "r1"})
		ben.writeFile("~$p.docx", "lock")
		ana.writeFile("p.docx", "r2")
		for _, edit := range []string{"first edit", "second edit"} {
			w.runFor(2 * time.Second)
			ben.writeFile("p.docx", edit)
		}
		w.runFor(2 * time.Second)
		ben.removeEntry("~$p.docx")
		require.Equal(t, snapshot{"p.docx": "r2", formatCopyName("p", "ben", ".docx"): "second edit"}, w.requireConvergence())
	},
	"author is told when a save is superseded": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"p.psd": "r2"})
		require.NoError(t, ana.disk.SetModifiedTime("p.psd", time.Now().UnixNano())) // The cluster's clock is real.
		w.requireConvergence()
		ben.writeFile("p.psd", "edit of r1")
		w.requireConvergence()
		require.Contains(t, w.readHistory("p.psd"), "r2")
		require.Contains(t, ana.engine.BuildReport().Notices[0].Message, "ben saved a newer revision")
		require.Empty(t, ben.engine.BuildReport().Notices)
	},
	"write just before a download replaces the file survives": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"big.mov": "r1"})
		ben.runOnceBefore("exchange", "big.mov", func() { ben.writeFile("big.mov", "ben") })
		ana.writeFile("big.mov", "ana")
		require.Equal(t, snapshot{"big.mov": "ana", formatCopyName("big", "ben", ".mov"): "ben"}, w.requireConvergence())
	},
	"write just before a download creates the file survives": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(nil)
		ben.runOnceBefore("rename", "big.mov", func() { ben.writeFile("big.mov", "ben") })
		ana.writeFile("big.mov", "ana")
		require.Equal(t, snapshot{"big.mov": "ana", formatCopyName("big", "ben", ".mov"): "ben"}, w.requireConvergence())
	},
	"displaced write survives a crash": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"big.mov": "r1"})
		ben.runOnceBefore("exchange", "big.mov", func() {
			ben.writeFile("big.mov", "ben")
			ben.runOnceBefore("rename", formatCopyName("big", "ben", ".mov"), ben.crashClient)
		})
		ana.writeFile("big.mov", "ana")
		w.runFor(2 * time.Second)
		ben.startClient()
		require.Equal(t, snapshot{"big.mov": "ana", formatCopyName("big", "ben", ".mov"): "ben"}, w.requireConvergence())
		require.Len(t, w.listConflicts(), 1)
	},
	"repeated losing saves become revisions of one copy": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"auto.prproj": "r1"})
		for second := range 60 {
			ana.writeFile("auto.prproj", fmt.Sprint("ana ", second))
			ben.writeFile("auto.prproj", fmt.Sprint("ben ", second))
			w.runFor(time.Second)
		}
		copyName := formatCopyName("auto", "ben", ".prproj")
		require.Equal(t, snapshot{"auto.prproj": "ana 59", copyName: "ben 59"}, w.requireConvergence())
		require.Len(t, w.readHistory(copyName), 60)

		w.editOffline(func() { ana.writeFile(copyName, "ana"); ben.writeFile(copyName, "ben") }, ben, ana)
		require.Equal(t, snapshot{"auto.prproj": "ana 59", copyName: "ben", formatCopyName("auto", "ana", ".prproj"): "ana"}, w.requireConvergence())
	},
	"losing save does not replace a copy that someone edited": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"f": "r1"})
		w.editOffline(func() { ana.writeFile("f", "ana 1"); ben.writeFile("f", "ben 1") }, ana, ben)
		w.requireConvergence()
		ana.writeFile(formatCopyName("f", "ben", ""), "merged by hand")
		w.requireConvergence()
		w.editOffline(func() { ana.writeFile("f", "ana 2"); ben.writeFile("f", "ben 2") }, ana, ben)
		expected := snapshot{"f": "ana 2", formatCopyName("f", "ben", ""): "merged by hand", "f (conflict ben laptop 2027-01-08 2)": "ben 2"}
		require.Equal(t, expected, w.requireConvergence())
	},
	"losing save keeps its path until the winner is downloaded": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"f": "r1"})
		ben.unreadableData = "ana"
		w.editOffline(func() { ana.writeFile("f", "ana"); ben.writeFile("f", "ben") }, ana, ben)
		w.runFor(3 * time.Second)
		require.Equal(t, snapshot{"f": "ben"}, ben.takeSnapshot("."))
		w.runFor(time.Minute)
		require.Equal(t, "ben", w.readServer()[formatCopyName("f", "ben", "")], "the save must not wait for a download that keeps failing")
		require.Equal(t, status.Blocked, ben.engine.BuildReport().State)
		ben.unreadableData = ""
		require.Equal(t, snapshot{"f": "ana", formatCopyName("f", "ben", ""): "ben"}, w.requireConvergence())
	},
	"identical saves do not conflict": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"g": "r1"})
		files := snapshot{"g": "same", "d/new": "also the same"}
		w.editOffline(func() { ana.writeFiles(files); ben.writeFiles(files) }, ana, ben)
		require.Equal(t, files, w.requireConvergence())
		require.Empty(t, w.listConflicts())
	},
	"commit whose reply is lost in a crash is applied once": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"f": "r1"})
		ana.runOnceBefore("reply", "", ana.crashClient)
		ana.writeFile("f", "ana")
		w.runFor(2 * time.Second)
		ben.writeFile("f", "ben")
		w.runFor(2 * time.Second)
		ana.startClient()
		require.Equal(t, snapshot{"f": "ben"}, w.requireConvergence())
		require.Equal(t, []string{"ben", "ana", "r1"}, w.readHistory("f"))
		require.Zero(t, ana.engine.BuildReport().UploadedBytes)
	},
}
