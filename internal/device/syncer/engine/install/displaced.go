package install

import (
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// getReplacementArea returns the staging area through which the remote version of node replaces the local one.
func (w *Writer) getReplacementArea(node *tree.Node, successors map[string]versionedNode) staging.Area {
	area := w.Volumes.GetStagingArea(node.Remote.Parent)
	area.Origins = w.describeOrigins(node, successors)
	if members := w.Trees.FindGroup(node); members == nil || members[0] == node { // A companion is of no use as a copy by itself.
		area.KeepChangedEntry = func(displacedPath string) error { return w.keepDisplacedSave(node, displacedPath) }
	}
	return area
}

// removeSubtree removes the local entry of root, whose metadata is current, from the disk. The caller updates the trees.
func (w *Writer) removeSubtree(root *tree.Node, current staging.Snapshot) error {
	area := w.Volumes.GetStagingArea(root.Local.Parent)
	area.Origins = w.describeOrigins(root, nil)
	return area.RemoveEntry(root.GetPath(tree.Local), current)
}

// AddConflictCopy moves the entry at displacedPath beside location, under a conflict name. The caller links the result to its original.
func (w *Writer) AddConflictCopy(displacedPath string, location tree.Location) (*tree.Node, error) {
	return w.AddDisplacedEntry(displacedPath, w.Copies.FindConflictLocation(location))
}

// AddDisplacedEntry moves the entry at displacedPath to location, as a new node.
func (w *Writer) AddDisplacedEntry(displacedPath string, location tree.Location) (*tree.Node, error) {
	info, err := w.Filesystem.Stat(displacedPath)
	if err != nil {
		return nil, err
	}
	w.Inbox.RequestScan(location.GetPath(tree.Local), true)
	if err := w.Filesystem.Rename(displacedPath, location.GetPath(tree.Local)); err != nil {
		return nil, err
	}
	w.Store.MarkUnsynced(location.Parent)
	conflictCopy := w.Trees.AddNode(info.Kind)
	conflictCopy.Fingerprint.Identity = info.Identity
	w.Queue.DelayNode(conflictCopy, workqueue.DelayBrief, "new conflict copy")
	w.Trees.SetLocal(conflictCopy, &tree.Entry{Location: location})
	return conflictCopy, nil
}

// keepDisplacedSave makes a conflict copy of a save that came just before the replacement of node.
func (w *Writer) keepDisplacedSave(node *tree.Node, displacedPath string) error {
	conflictCopy, err := w.AddConflictCopy(displacedPath, node.Local.Location)
	if err != nil {
		return err
	}
	w.Copies.ReportConflictCopy(node, conflictCopy.Local.Location, "was changed here and on another device")
	// No event says which version a read has seen, so the installed one counts as unread.
	w.Accesses.ApplyEventsBeforeScan()
	document := node.FindDocument()
	w.Accesses.SetBase(document, document.Base.ApplyConflict(document.Local.ID))
	w.Copies.ReleaseOwnCopy(node)
	w.Copies.LinkConflict(conflictCopy, node)
	w.Trees.MarkChanged(conflictCopy)
	return nil
}

// describeOrigins returns staging.Area.Origins for the local files of the subtree root, which may be nil, and for successors, which take its path.
func (w *Writer) describeOrigins(root *tree.Node, successors map[string]versionedNode) map[string]retention.Origin {
	origins := map[string]retention.Origin{}
	describeNode := func(node *tree.Node) retention.Origin {
		origin := retention.Origin{NodeID: node.ID, FileID: node.FileID, HistoryKey: retention.GetHistoryKey(w.State.HistoryID)}
		if node.Local != nil {
			origin.ParentID = w.findRemainingParent(node).FileID
			location := tree.Location{Parent: node.Local.Parent, Name: companions.GetPrimaryName(node.Local.Name)}
			if primary := w.Trees.FindChild(tree.Local, location); primary != nil && primary.Kind == localfs.KindFile {
				origin.GroupKey = GetGroupKey(primary)
			}
		}
		return origin
	}
	if root != nil && root.Local != nil {
		for _, member := range w.Trees.ListSubtree(tree.Local, root) {
			if origin := describeNode(member); member.Kind == localfs.KindFile {
				origin.ContentKeys[0] = retention.GetContentKey(member.Local.ID)
				origins[tree.GetRelativePath(tree.Local, root, member)] = origin
			}
		}
	}
	for relativePath, successor := range successors {
		origin, exists := origins[relativePath]
		if !exists {
			origin = describeNode(successor.node)
		}
		if origin.ContentKeys[1] = retention.GetContentKey(successor.version.ID); successor.node.Kind == localfs.KindFile {
			origins[relativePath] = origin
		}
	}
	return origins
}

// GetGroupKey is the same after the local file primary has become a conflict copy.
func GetGroupKey(primary *tree.Node) uint32 {
	return retention.GetGroupKey(names.RemoveConflictLabels(primary.Local.Name), primary.Fingerprint.Identity)
}

// findRemainingParent returns the nearest local directory above the document of node that is neither deleted on the server nor excluded.
func (w *Writer) findRemainingParent(node *tree.Node) *tree.Node {
	parent := node.FindDocumentParent()
	for parent != w.Trees.Root() && (parent.Remote == nil || w.Selection.IsExcluded(parent)) {
		parent = parent.Local.Parent
	}
	return parent
}

// versionedNode is a node with the remote entry that is about to be installed.
type versionedNode struct {
	node    *tree.Node
	version *tree.Entry
}
