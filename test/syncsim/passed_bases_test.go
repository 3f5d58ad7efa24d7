package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecreatedOwnDirectoryOfAnUnreadPackageIsNoConflict(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"song.logicx/index": "r1"})
	ben.writeFile("song.logicx/Render/1", "r1")
	w.requireConvergence()
	ana.editFile("song.logicx/index", "ana")
	w.requireConvergence()
	ben.removeEntry("song.logicx/Render")
	w.requireConvergence()
	ben.writeFile("song.logicx/Render/2", "r2")
	w.requireConvergence()
	require.Empty(t, w.listConflicts())
}

func TestSymlinkThatArrivesWithItsTargetMakesASaveAnnounced(t *testing.T) {
	type variant struct {
		edit          func(ana *device)
		savedPath     string
		conflictCount int
	}
	files := snapshot{"v1/comp": "r1", "v1/notes": "r1", "v2/notes": "r1", "v1/song.logicx/data": "r1", "draft": "draft"}
	runVariants(t, files, map[string]variant{
		"moved file":     {func(ana *device) { ana.moveEntry("draft", "v2/comp") }, "v2/comp", 0},
		"copied package": {func(ana *device) { ana.writeFile("v2/song.logicx/data", "r1") }, "v2/song.logicx/data", 0},
		"edited package": {func(ana *device) { ana.writeFile("v2/song.logicx/data", "r2") }, "v2/song.logicx/data", 1},
		"edited file":    {func(ana *device) { ana.editFile("v2/notes", "ana") }, "v2/notes", 1},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		require.NoError(t, ana.disk.MakeSymlink("v1", "current"))
		w.requireConvergence()
		for _, filePath := range []string{"v1/comp", "v1/notes", "v1/song.logicx/data", "draft"} {
			ben.loadFile(filePath)
		}
		w.editOffline(func() {
			current.edit(ana)
			w.runFor(2 * ana.options.RemovalDelay)
			ana.removeEntry("current")
			require.NoError(t, ana.disk.MakeSymlink("v2", "current"))
		}, ben)
		w.requireConvergence()
		ben.writeFile(current.savedPath, "ben")
		w.requireConvergence()
		require.LessOrEqual(t, len(w.listConflicts()), current.conflictCount)
		require.Len(t, w.listConflictsAndMarks(), 1)
	})
}
