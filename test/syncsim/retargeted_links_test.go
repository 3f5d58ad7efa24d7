package syncsim

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func (d *device) replaceSymlinks(targets snapshot) {
	for linkPath, target := range targets {
		d.removeEntry(linkPath)
		require.NoError(d.world.t, d.disk.MakeSymlink(target, linkPath))
	}
}

func TestBaseFollowsAbsoluteAndChainedSymlinks(t *testing.T) {
	type variant struct {
		targets       snapshot
		newTarget     string
		conflictCount int
	}
	runVariants(t, snapshot{"v1/comp": "r1", "old/notes": "r1", "new/notes": "r1"}, map[string]variant{
		"absolute":       {snapshot{"current": "/synced/v1"}, "/synced/v2", 1},
		"chained":        {snapshot{"current": "latest", "latest": "v1", "next": "v2"}, "next", 1},
		"chained parent": {snapshot{"current": "latest/comp", "latest": "v1/", "next": "/synced/v2"}, "next/comp", 1},
		"nested":         {snapshot{"current": "old", "old/shot": "../v1", "new/shot": "../v2"}, "new", 1},
		"nested loop":    {snapshot{"current": "v1", "v1/self": "."}, "v2", 1},
		"same directory": {snapshot{"current": "v1", "next": "v1"}, "next", 0},
		"loop":           {snapshot{"current": "v1", "next": "current"}, "next", 0},
		"outside":        {snapshot{"current": "v1"}, "/other/v2", 0},
		"above":          {snapshot{"current": "v1"}, "../v2", 0},
		"root":           {snapshot{"current": "v1/comp"}, ".", 0},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ana.replaceSymlinks(current.targets)
		w.requireConvergence()
		ben.loadFile("v1/comp")
		ana.writeFile("v2/comp", "ana")
		ana.replaceSymlinks(snapshot{"current": current.newTarget})
		w.requireConvergence()
		ben.writeFiles(snapshot{"v1/comp": "ben", "v2/comp": "ben"})
		require.Equal(t, "ben", w.requireConvergence()["v1/comp"])
		require.Empty(t, w.listConflicts())
		if current.conflictCount > 0 {
			require.Contains(t, w.readSupersededData(), "ana")
		}
	})
}

func TestSaveThroughAnExternalSymlinkIsMarkedIfItMayReturn(t *testing.T) {
	type variant struct {
		targetPaths []string
		err         error
		markCount   int
	}
	runVariants(t, snapshot{"v1/comp": "r1"}, map[string]variant{
		"directory": {[]string{"v2"}, nil, 1}, "file": {[]string{"V2/comp"}, nil, 1}, "timeout": {nil, context.DeadlineExceeded, 1},
		"other directory": {[]string{"v1"}, nil, 0}, "external": {nil, nil, 0},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ben.editWhileStopped(func() {
			ben.resolveLinks = func(_ context.Context, linkPaths []string) ([]string, error) {
				require.Equal(t, []string{"current"}, linkPaths)
				return current.targetPaths, current.err
			}
		})
		ana.replaceSymlinks(snapshot{"current": "/links/first", "internal": "v1"})
		w.requireConvergence()
		ana.writeFile("v2/comp", "ana")
		ana.replaceSymlinks(snapshot{"current": "/links/second"})
		w.requireConvergence()
		ben.loadFile("v2/comp")
		for _, data := range []string{"ben", "later"} {
			ben.writeFile("v2/comp", data)
			require.Equal(t, data, w.requireConvergence()["v2/comp"])
			require.Empty(t, w.listConflicts())
			require.Len(t, w.listMarks(), current.markCount)
		}
	})
}

func TestSaveOfACopiedPackageBehindASymlinkIsAnnounced(t *testing.T) {
	const oldPath, newPath = "v1/song.logicx/data", "v2/song.logicx/data"
	// steps has c for the copy, s for the symlink, o for an edit of oldPath, and n for one of newPath.
	type variant struct{ steps, replacedData string }
	runVariants(t, snapshot{oldPath: "r1"}, map[string]variant{
		"copy first": {"cs", "r1"}, "symlink first": {"sc", "r1"}, "copy first, edited": {"csn", "ana"}, "symlink first, edited": {"scn", "ana"}, "unread source": {"ocs", "ana"},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ana.replaceSymlinks(snapshot{"current": "v1"})
		w.requireConvergence()
		ben.loadFile(oldPath)
		for _, step := range current.steps {
			map[rune]func(){
				'c': func() { ana.writeFile(newPath, ana.loadFile(oldPath)) },
				's': func() { ana.replaceSymlinks(snapshot{"current": "v2"}) },
				'o': func() { ana.editFile(oldPath, "ana") },
				'n': func() { ana.editFile(newPath, "ana") },
			}[step]()
			w.requireConvergence()
		}
		ben.writeFile(newPath, "ben")
		w.requireAnnouncedSave(current.replacedData, "ben")
	})
}
