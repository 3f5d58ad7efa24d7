package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
)

func TestLateWriteIsRecoveredAfterAnotherHardLinkIsRemoved(t *testing.T) {
	const snapshotPath = names.StateDirectory + "/snapshot" // Not synced, like a path outside the root.
	runVariants(t, displacedFiles, displacements, func(t *testing.T, w *world, ana, ben *device, current displacement) {
		ben.disk.ReportsLinks = true
		require.NoError(t, ben.disk.MakeHardLink(current.heldPath, snapshotPath))
		descriptor := ben.openHidden(current.heldPath)
		current.change(ana)
		expected := w.requireConvergence()
		require.NoError(t, ben.disk.RemoveFile(snapshotPath))
		descriptor.Rewrite([]byte("late"), false)
		w.runFor(2 * time.Second)
		expected[current.copyPath] = "late"
		require.Equal(t, expected, w.requireConvergence())
	})
}

func TestRetainedLinkToTheInstalledFileMakesNoCopy(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"take": "r1"})
	ben.disk.ReportsLinks = true
	retainedDescriptor := ben.openHidden("take")
	ana.editFile("take", "r2")
	w.requireConvergence()
	retainedPath, descriptor := retainedDescriptor.ListPaths()[0], ben.openHidden("take")
	require.NoError(t, ben.disk.RemoveFile(retainedPath))
	require.NoError(t, ben.disk.MakeHardLink("take", retainedPath)) // As after a crash between a link and its unlink.
	descriptor.Rewrite([]byte("r2 and more"), false)
	ben.engine.RequestScan(".", true)
	require.Equal(t, snapshot{"take": "r2 and more"}, w.requireConvergence())
	require.Zero(t, ben.countRetainedFiles())
}

func TestLateWriteReturnsToTheNearestRemainingDirectory(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{".tesseraignore": "/*\n!/job\n", "job/drafts/old/take.wav": "r1", "job/brief": "brief"})
	descriptor := ben.openHidden("job/drafts/old/take.wav")
	ana.removeEntry("job/drafts")
	expected := w.requireConvergence()
	descriptor.Rewrite([]byte("late"), false)
	w.runFor(2 * time.Second)
	expected["job/"+lateCopyName] = "late"
	require.Equal(t, expected, w.requireConvergence())
	require.Len(t, w.listConflicts(), 1)
}

func TestLateWriteWithoutASyncedLocationIsBlocked(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{".tesseraignore": "/*\n!/job\n", "job/take.wav": "r1"})
	descriptor := ben.openHidden("job/take.wav")
	ana.removeEntry("job")
	w.requireConvergence()
	descriptor.Rewrite([]byte("late"), false)
	w.runFor(5 * time.Second)
	report := ben.engine.BuildReport()
	require.Equal(t, status.Blocked, report.State)
	require.Contains(t, report.Blocked[0].Reason, descriptor.ListPaths()[0])
	ben.editFile(".tesseraignore", "")
	require.Equal(t, "late", w.requireConvergence()[lateCopyName])
}

func TestLateWriteAfterAMoveAcrossAPackageBoundaryIsListed(t *testing.T) {
	runVariants(t, snapshot{"take.wav": "take", "Song.logicx/index": "index", "Song.logicx/loop.wav": "loop"}, map[string][2]string{
		"into": {"take.wav", "Song.logicx/take.wav"}, "out of": {"Song.logicx/loop.wav", "loop.wav"},
	}, func(t *testing.T, w *world, ana, ben *device, move [2]string) {
		descriptor := ben.openHidden(move[0])
		ana.moveEntry(move[0], move[1])
		w.requireConvergence()
		descriptor.Rewrite([]byte("late"), false)
		w.runFor(2 * time.Second)
		files := w.requireConvergence()
		require.Len(t, w.listConflicts(), 1)
		require.Equal(t, "late", files[w.listConflicts()[0].Copy.Path])
	})
}
