package engine

import (
	"path"

	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// findPackagePath returns "" if directory is in no package.
func findPackagePath(side tree.Side, directory *tree.Node) string {
	if root := planner.FindPackage(side, directory); root != nil {
		return root.GetPath(side)
	}
	return ""
}

func (d *syncedDirectory) findByPath(side tree.Side, entryPath string) *tree.Node {
	if entryPath == "." {
		return d.trees.Root()
	}
	parent := d.findByPath(side, path.Dir(entryPath))
	if parent == nil {
		return nil
	}
	return d.trees.FindChild(side, tree.Location{Parent: parent, Name: path.Base(entryPath)})
}
