package listings

import (
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The move of a directory is a save of each file that it puts at the path of a departed document. Only files on disk are compared.

// CheckMovable precedes the commit of the local move of root. It returns workqueue.ErrPostponed until each directory
// whose new path satisfies hasDepartureBeneath is listed and installed. The rest of the subtree stays unlisted.
func (t *Tracker) CheckMovable(root *tree.Node, hasDepartureBeneath func(directoryPath string) bool) (err error) {
	if !t.IsOnDemand || !root.IsDirectory() || !root.IsMoved(tree.Local) || tree.FindPackage(tree.Local, root) != nil {
		return nil
	}
	for _, directory := range t.Trees.ListSubtree(tree.Local, root) {
		if !directory.HasFlag(tree.Unlisted|tree.Installing) || tree.FindPackage(tree.Local, directory) != nil || !hasDepartureBeneath(directory.GetPath(tree.Local)) {
			continue
		}
		if directory.HasFlag(tree.Unlisted) {
			t.awaitedByMoves[directory], t.candidates[directory], err = struct{}{}, struct{}{}, workqueue.ErrPostponed
			continue
		}
		for _, child := range t.Trees.ListChildren(tree.Remote, directory) {
			if child.Local == nil && t.isInstallable(child) {
				err = workqueue.ErrPostponed
			}
		}
	}
	return err
}
