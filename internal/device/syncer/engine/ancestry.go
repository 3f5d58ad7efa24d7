package engine

import (
	"context"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// findLostBases precedes a conflict of the document that has members. It reports whether it has found that
// one version of a member precedes the other. In a package or group, only lost changes are examined.
func (r *restoreDetector) findLostBases(ctx context.Context, members []*tree.Node) (isFound bool, _ error) {
	for _, node := range members {
		isFound = r.lostChanges.AdvanceBase(node) || isFound
	}
	if isFound {
		return true, nil
	}
	for _, node := range members {
		if node.Local == nil || node.Remote == nil || node.Local.HasSameData(node.Remote.Content) || len(members) > 1 && (node.Synced != nil || !r.lostChanges.HasChange(node)) {
			continue
		}
		if node.Synced != nil && r.lostChanges.IsResubmitted(node) { // A revision with its version precedes the fork, or AdvanceBase would have followed it.
			continue
		}
		if downloaded, err := r.findUnrecordedDownload(ctx, node); err != nil {
			return false, err
		} else if downloaded != nil {
			r.adoptVersion(node, node.Local.Content)
			isFound = true
		}
	}
	return isFound, nil
}

// relinkConflict precedes the upload of node. A conflict copy that a change of history has undone finds its original by name.
func (r *copyRegistry) relinkConflict(node *tree.Node) error {
	if !node.HasFlag(tree.UnsentConflict) || node.ConflictOf != 0 || node.Local == nil {
		return nil
	}
	original := r.trees.FindChild(tree.Local, tree.Location{Parent: node.Local.Parent, Name: names.RemoveConflictLabels(node.Local.Name)})
	switch {
	case original == nil || original == node || node.FindDocument() != node:
	case original.Remote != nil:
		r.linkConflict(node, original)
	case original.Synced == nil && r.queue.delays[original].isTransient():
		return errPostponed // It is about to get its file ID.
	}
	return nil
}
