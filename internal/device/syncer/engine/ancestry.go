package engine

import (
	"context"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// findLostBases precedes a conflict of the document that has members. It reports whether it has found that
// one version of a member precedes the other. A package or group is examined only after a change of history.
func (r *restoreDetector) findLostBases(ctx context.Context, members []*tree.Node) (isFound bool, err error) {
	if isFound, err = r.findDeletedMembers(ctx, members); err != nil {
		return false, err
	}
	for _, node := range members {
		if node.Local == nil || node.Remote == nil || node.Local.HasSameData(node.Remote.Content) || len(members) > 1 && (node.Synced != nil || r.state.FormerCursorTime == 0) {
			continue
		}
		isAncestor := node.Synced == nil && r.config.Database.IsFormerVersion(node.GetPath(tree.Local), node.Remote.Content)
		switch downloaded, err := r.findUnrecordedDownload(ctx, node); {
		case err != nil:
			return false, err
		// A rollback has the content and mtime of an ancestor, but has replaced the local version after all that this device knew.
		case downloaded != nil && (!isAncestor || downloaded.replacementTime > r.state.FormerCursorTime):
			r.adoptVersion(node, node.Local.Content)
			isFound = true
		case isAncestor:
			if isRollback, err := r.isUnseenRollback(ctx, node); err != nil {
				return false, err
			} else if !isRollback {
				r.trees.SetSynced(node, node.Local.WithContent(node.Remote.Content))
				isFound = true
			}
		}
	}
	if isFound {
		return true, nil
	}
	return r.findLaterDeletions(ctx, members)
}

// isUnseenRollback reports whether the remote version of node, an ancestor of the local one, has replaced a later ancestor after all that this device knew.
func (r *restoreDetector) isUnseenRollback(ctx context.Context, node *tree.Node) (bool, error) {
	for version, err := range r.listPastVersions(ctx, node) {
		if err != nil || version.replacementTime != 0 && version.replacementTime <= r.state.FormerCursorTime {
			return false, err
		}
		if r.config.Database.IsLaterFormerVersion(node.GetPath(tree.Local), version.Content, node.Remote.Content) {
			return true, nil
		}
	}
	return false, nil
}

// findLostAttributes reports whether a change of history has undone a change to the attributes of node, which is then committed again.
func (r *restoreDetector) findLostAttributes(ctx context.Context, node *tree.Node) (isFound bool, _ error) {
	if r.state.FormerCursorTime == 0 || node.Synced != nil || node.Local == nil || node.Remote == nil || node.Local.Content == node.Remote.Content ||
		!r.config.Database.IsFormerVersion(node.GetPath(tree.Local), node.Local.Content) {
		return false, nil
	}
	current, err := r.config.Server.Stat(ctx, r.config.Namespace, client.Query{FileID: node.FileID, Seq: node.Revision})
	if isFound = err == nil && localfs.ConvertTime(current.Time) <= r.state.FormerCursorTime; isFound {
		r.trees.SetSynced(node, node.Local.WithContent(node.Remote.Content))
	}
	return isFound, err
}

// relinkConflict precedes the upload of node. A conflict copy that a change of history has undone finds its original by name.
func (r *copyRegistry) relinkConflict(node *tree.Node) error {
	if !node.HasFlag(tree.UnsentConflict) || node.ConflictOf != 0 || node.Local == nil {
		return nil
	}
	original := r.trees.FindChild(tree.Local, tree.Location{Parent: node.Local.Parent, Name: names.RemoveConflictLabels(node.Local.Name)})
	switch {
	case original == nil || original == node || findDocument(node) != node:
	case original.Remote != nil:
		r.linkConflict(node, original)
	case original.Synced == nil && r.queue.delays[original].isTransient():
		return errPostponed // It is about to get its file ID.
	}
	return nil
}
