package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Omitted entries keep a directory on disk after the server has deleted it, or moved it to an excluded path.

func (d *syncedDirectory) isRemovedDirectory(node *tree.Node) bool {
	return node.IsDirectory() && node.ID != tree.RootID && node.Local != nil && node.Local == node.Synced && (node.Remote == nil || d.isExcluded(node))
}

// isEmptiedDirectory reports whether the subtree node has nothing but removed directories.
func (d *syncedDirectory) isEmptiedDirectory(node *tree.Node) bool {
	return d.isRemovedDirectory(node) &&
		!slices.ContainsFunc(d.trees.ListChildren(tree.Local, node), func(child *tree.Node) bool { return !d.isEmptiedDirectory(child) })
}

// findBlockedRemoval returns the directory whose omitted entries are all that keeps node on disk, or nil.
func (d *syncedDirectory) findBlockedRemoval(node *tree.Node) *tree.Node {
	if !d.isEmptiedDirectory(node) {
		return nil
	}
	for _, directory := range d.trees.ListSubtree(tree.Local, node) {
		if d.isBlocked(directory) {
			return directory
		}
	}
	return nil
}

// retryKeptDirectories runs when the server puts an entry at location, so that vacateForSuccessor does not wait for a backoff.
func (d *syncedDirectory) retryKeptDirectories(location tree.Location) {
	for occupant := range d.trees.FindOccupants(tree.Local, location) {
		if blocked := d.findBlockedRemoval(occupant); blocked != nil {
			d.queue.cancelDelay(blocked)
		}
	}
}

// vacateForSuccessor renames the removed directory around leftover if the server has given its name to a file or
// a moved directory. A new directory takes it over instead. After a failure, the retry of the removal repeats it.
func (w *diskWriter) vacateForSuccessor(leftover *tree.Node) {
	for w.isRemovedDirectory(leftover.Local.Parent) {
		leftover = leftover.Local.Parent
	}
	successors := slices.DeleteFunc(slices.Collect(w.trees.FindOccupants(tree.Remote, leftover.Local.Location)), w.isExcluded)
	if len(successors) == 0 || !w.isEmptiedDirectory(leftover) {
		return
	}
	location := leftover.Local.Location
	if w.unbindExcludedDirectories(leftover) != nil || successors[0].IsDirectory() && successors[0].Local == nil {
		return
	}
	leftover = w.trees.FindChild(tree.Local, location)
	recovered := w.trees.FindFreeLocation(location.Parent, func(attempt int) string { return names.FormatRecoveredName(location.Name, attempt) })
	w.excludeInCopy(leftover, recovered)
	_ = w.vacateName(leftover, recovered)
}

// unbindExcludedDirectories makes the directories of the subtree root count as deleted instead of moved.
// The exclusions that have followed their moves then apply to the local paths too.
func (w *diskWriter) unbindExcludedDirectories(root *tree.Node) error {
	moved := slices.DeleteFunc(w.trees.ListSubtree(tree.Local, root), func(node *tree.Node) bool { return node.Remote == nil })
	for _, directory := range moved {
		localPath, remotePath := directory.GetPath(tree.Local), directory.GetPath(tree.Remote)
		entries, err := w.config.Filesystem.ReadDirectory(localPath)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if w.scanner.Rules.HasExclusion(remotePath+"/"+entry.Name) && !w.scanner.Rules.HasExclusion(localPath+"/"+entry.Name) {
				w.scanner.AddExclusion(localPath + "/" + entry.Name)
			}
		}
	}
	if len(moved) == 0 || w.saveError != nil {
		return w.saveError
	}
	w.RequestScan(root.GetPath(tree.Local), true)
	return w.splitSubtree(root, true)
}
