package engine

import (
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// getReplacementArea returns the staging area through which the remote version of node replaces the local one.
func (r *copyRegistry) getReplacementArea(node *tree.Node) staging.Area {
	area := r.getStagingArea(node.Remote.Parent)
	area.KeepChangedEntry = func(displacedPath string) error { return r.keepDisplacedSave(node, displacedPath) }
	return area
}

// keepDisplacedSave makes a conflict copy of a save that came just before the replacement of node.
func (r *copyRegistry) keepDisplacedSave(node *tree.Node, displacedPath string) error {
	info, err := r.config.Filesystem.Stat(displacedPath)
	if err != nil {
		return err
	}
	location := r.findConflictLocation(node.Local.Location)
	if err := r.config.Filesystem.Rename(displacedPath, location.GetPath(tree.Local)); err != nil {
		return err
	}
	r.RequestScan(location.GetPath(tree.Local), true)
	r.reportConflictCopy(node, location, "was changed here and on another device")
	// No event says which version a read has seen, so the installed one counts as unread.
	r.accesses.applyEventsBeforeScan()
	document := findDocument(node)
	r.accesses.setBase(document, document.Base.ApplyConflict(document.Local.ID))
	r.releaseOwnCopy(node)
	conflictCopy := r.trees.AddNode(info.Kind)
	conflictCopy.Fingerprint.Identity = info.Identity
	r.linkConflict(conflictCopy, node)
	r.queue.delayNode(conflictCopy, delayBrief, "new conflict copy", r.config.Now())
	r.trees.SetLocal(conflictCopy, &tree.Entry{Location: location})
	return nil
}
