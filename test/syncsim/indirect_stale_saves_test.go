package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveThatExtendsAnUnreadTruncationConflicts(t *testing.T) {
	type variant struct {
		remoteData    string
		conflictCount int
	}
	runVariants(t, snapshot{"cut.edl": "1\n2\n3\n"}, map[string]variant{
		"truncated":         {"1\n", 1},
		"shorter and other": {"3\n", 0},
		"longer":            {"1\n2\n3\n4\n", 0},
		"emptied":           {"", 1},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ben.loadFile("cut.edl")
		ana.editFile("cut.edl", current.remoteData)
		w.requireConvergence()
		ben.writeFile("cut.new", current.remoteData+"ben\n")
		ben.moveEntry("cut.new", "cut.edl")
		w.requireConvergence()
		require.Len(t, w.listMarks(), current.conflictCount)
		require.Empty(t, w.listConflicts())
	})
}

func TestRecreatedMemberOfAnUnreadPackageIsAConflict(t *testing.T) {
	files := snapshot{"song.logicx/data": "r1", "song.logicx/other": "r1"}
	runVariants(t, files, map[string]int{"unread": 1, "read": 0}, func(t *testing.T, w *world, ana, ben *device, conflictCount int) {
		ben.loadFile("song.logicx/data")
		ana.editFile("song.logicx/data", "ana")
		w.requireConvergence()
		ben.removeEntry("song.logicx/data")
		if w.requireConvergence(); conflictCount == 0 {
			ben.loadFile("song.logicx/other")
		}
		ben.writeFile("song.logicx/data", "ben")
		require.Equal(t, "ben", w.requireConvergence()["song.logicx/data"])
		require.Len(t, w.listConflicts(), conflictCount)
	})
}

func TestBaseFollowsARetargetedSymlink(t *testing.T) {
	type variant struct {
		isFileFirst   bool
		conflictCount int
	}
	runVariants(t, snapshot{"v1/comp": "r1"}, map[string]variant{
		"file first": {true, 1}, "symlink first": {false, 1}, "read": {true, 0},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		require.NoError(t, ana.disk.MakeSymlink("v1", "current"))
		w.requireConvergence()
		if ben.loadFile("v1/comp"); current.isFileFirst {
			ana.writeFile("v2/comp", "ana")
			w.requireConvergence()
		}
		ana.removeEntry("current")
		require.NoError(t, ana.disk.MakeSymlink("v2", "current"))
		if w.requireConvergence(); !current.isFileFirst {
			ana.writeFile("v2/comp", "ana")
		}
		if w.requireConvergence(); current.conflictCount == 0 {
			ben.loadFile("v2/comp")
		}
		ben.writeFile("v2/comp", "ben")
		w.requireAnnouncedSave("ana", "ben")
		require.LessOrEqual(t, len(w.listConflicts()), current.conflictCount)
	})
}

func TestAppendsAfterAnUnreadTruncationAreCommitted(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"queue": "name\n1\n2\n"})
	ben.loadFile("queue")
	ana.editFile("queue", "name\n")
	w.requireConvergence()
	for _, data := range []string{"name\n3\n", "name\n3\n4\n"} {
		ben.writeFile("queue", data)
		require.Equal(t, snapshot{"queue": data}, w.requireConvergence())
	}
}
