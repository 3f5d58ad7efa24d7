package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A commit that writes one member of a package or group and deletes another is one save. If a new history
// lacks it, the deleted member is part of the version that the save replaced, and is no concurrent change.

// locateRemoteDocument returns the location of the package or primary file to which the remote entry at location belongs.
func locateRemoteDocument(location tree.Location) tree.Location {
	if root := planner.FindPackage(tree.Remote, location.Parent); root != nil {
		return root.Remote.Location
	}
	return tree.Location{Parent: location.Parent, Name: companions.GetPrimaryName(location.Name)}
}

// recordDeletedMembers runs before the changes of entry are applied.
func (f *journalFollower) recordDeletedMembers(entry api.JournalEntry) error {
	deletedByDocument := map[tree.Location][]*tree.Node{}
	for _, change := range entry.Changes {
		if node := f.trees.FindByFileID(change.FileID); change.Op == api.ChangeDelete && node != nil && node.Remote != nil && node.ID != tree.RootID {
			if document := locateRemoteDocument(node.Remote.Location); document != node.Remote.Location {
				deletedByDocument[document] = append(deletedByDocument[document], f.trees.ListSubtree(tree.Remote, node)...)
			}
		}
	}
	for _, change := range entry.Changes {
		parent := f.trees.FindByFileID(change.ParentID)
		if len(deletedByDocument) == 0 || change.Op != api.ChangeCreate && change.Op != api.ChangeUpdate || parent == nil || parent.Remote == nil {
			continue
		}
		document := locateRemoteDocument(tree.Location{Parent: parent, Name: path.Base(change.Path)})
		for _, node := range deletedByDocument[document] {
			if err := f.config.Database.RecordDeletedMember(node); err != nil {
				return err
			}
		}
		delete(deletedByDocument, document)
	}
	return nil
}

// findDeletedMembers makes each remote entry among or beneath members its own base if a lost save has deleted it. It reports whether there is one.
func (r *restoreDetector) findDeletedMembers(ctx context.Context, members []*tree.Node) (isFound bool, _ error) {
	if r.state.FormerCursorTime == 0 {
		return false, nil
	}
	if root := members[0]; root.IsDirectory() && root.Remote != nil {
		members = r.trees.ListSubtree(tree.Remote, root)
	}
	hasNoBase := func(node *tree.Node) bool { return node.Synced == nil }
	for _, node := range slices.Backward(members[1:]) {
		if hasFollowedPrimary(node, members[0]) {
			r.trees.SetSynced(node, node.Remote)
			isFound = true
		}
		if node.Remote == nil || node.Synced != nil || r.isExcluded(node) || !r.config.Database.IsDeletedMember(node) ||
			slices.ContainsFunc(r.trees.ListChildren(tree.Remote, node), hasNoBase) {
			continue
		}
		file, err := r.config.Server.Stat(ctx, r.config.Namespace, client.Query{FileID: node.FileID, Seq: node.Revision})
		if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
			return false, err
		}
		if err == nil && localfs.ConvertTime(file.Time) <= r.state.FormerCursorTime { // Otherwise a user has restored it in the new history.
			// If checkSave withdraws this base, the conflict must follow instead of another attempt.
			if err := r.config.Database.ForgetDeletedMember(node); err != nil {
				return false, err
			}
			r.trees.SetSynced(node, node.Remote)
			isFound = true
		}
	}
	return isFound, nil
}

// hasFollowedPrimary reports whether a local save of primary has deleted companion, and the only remote change
// of the two is the move of companion. Another device has then repeated their lost move first.
func hasFollowedPrimary(companion, primary *tree.Node) bool {
	return primary.Kind == localfs.KindFile && primary.Local != nil && primary.Synced != nil && !primary.Local.HasSameData(primary.Synced.Content) &&
		!primary.Remote.DiffersFrom(primary.Synced) && companion.IsDeletedLocally() && companion.IsMoved(tree.Remote) && companion.Remote.HasSameData(companion.Synced.Content)
}
