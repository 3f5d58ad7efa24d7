package engine

import (
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// getReplacementArea returns the staging area through which the remote version of node replaces the local one.
func (r *copyRegistry) getReplacementArea(node *tree.Node, successors map[string]versionedNode) staging.Area {
	area := r.getStagingArea(node.Remote.Parent)
	area.Origins = r.describeOrigins(node, successors)
	if members := r.trees.FindGroup(node); members == nil || members[0] == node { // A companion is of no use as a copy by itself.
		area.KeepChangedEntry = func(displacedPath string) error { return r.keepDisplacedSave(node, displacedPath) }
	}
	return area
}

// removeSubtree removes the local entry of root, whose metadata is current, from the disk. The caller updates the trees.
func (d *syncedDirectory) removeSubtree(root *tree.Node, current staging.Snapshot) error {
	area := d.getStagingArea(root.Local.Parent)
	area.Origins = d.describeOrigins(root, nil)
	return area.RemoveEntry(root.GetPath(tree.Local), current)
}

// checkDisplaceable is checkUnused for a subtree that is about to be replaced or removed.
func (u *usageMonitor) checkDisplaceable(root *tree.Node) error {
	if err := u.checkUnused(root); err != nil {
		return err
	}
	return u.checkRetentionCapacity(root)
}

// addConflictCopy moves the entry at displacedPath beside location, under a conflict name. The caller links the result to its original.
func (r *copyRegistry) addConflictCopy(displacedPath string, location tree.Location) (*tree.Node, error) {
	return r.addDisplacedEntry(displacedPath, r.findConflictLocation(location))
}

// addDisplacedEntry moves the entry at displacedPath to location, as a new node.
func (r *copyRegistry) addDisplacedEntry(displacedPath string, location tree.Location) (*tree.Node, error) {
	info, err := r.config.Filesystem.Stat(displacedPath)
	if err != nil {
		return nil, err
	}
	r.RequestScan(location.GetPath(tree.Local), true)
	if err := r.config.Filesystem.Rename(displacedPath, location.GetPath(tree.Local)); err != nil {
		return nil, err
	}
	r.unsyncedDirectories[location.Parent] = struct{}{}
	conflictCopy := r.trees.AddNode(info.Kind)
	conflictCopy.Fingerprint.Identity = info.Identity
	r.queue.delayNode(conflictCopy, delayBrief, "new conflict copy", r.config.Now())
	r.trees.SetLocal(conflictCopy, &tree.Entry{Location: location})
	return conflictCopy, nil
}

// keepDisplacedSave makes a conflict copy of a save that came just before the replacement of node.
func (r *copyRegistry) keepDisplacedSave(node *tree.Node, displacedPath string) error {
	conflictCopy, err := r.addConflictCopy(displacedPath, node.Local.Location)
	if err != nil {
		return err
	}
	r.reportConflictCopy(node, conflictCopy.Local.Location, "was changed here and on another device")
	// No event says which version a read has seen, so the installed one counts as unread.
	r.accesses.applyEventsBeforeScan()
	document := node.FindDocument()
	r.accesses.setBase(document, document.Base.ApplyConflict(document.Local.ID))
	r.releaseOwnCopy(node)
	r.linkConflict(conflictCopy, node)
	r.trees.MarkChanged(conflictCopy)
	return nil
}
