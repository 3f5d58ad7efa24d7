package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A save in a new history may have deleted members that this device still has. Matched by path,
// they would count as new, and the unedited package or group would become a conflict copy.

// findLaterDeletions makes the local entries among members that the server lacks their own bases, if they are the only local
// changes, and the server has their content in revisions that it deleted after all that this device knew. It reports whether it did.
func (r *restoreDetector) findLaterDeletions(ctx context.Context, members []*tree.Node) (bool, error) {
	if r.state.FormerCursorTime == 0 || members[0].Remote == nil ||
		slices.ContainsFunc(slices.Concat(members, r.trees.ListSubtree(tree.Remote, members[0])), (*tree.Node).IsDeletedLocally) {
		return false, nil
	}
	changed := slices.DeleteFunc(slices.Clone(members), func(node *tree.Node) bool { return node.Local == nil || !node.Local.DiffersFrom(node.Synced) })
	for _, node := range changed {
		if node.Remote != nil || node.Synced != nil ||
			!node.IsDirectory() && (node.NeedsHash() || !r.config.Database.IsFormerVersion(node.GetPath(tree.Local), node.Local.Content)) {
			return false, nil
		}
	}
	for _, node := range changed {
		if isDeleted, err := r.hasUnseenDeletion(ctx, node); !isDeleted {
			return false, err
		}
	}
	for _, node := range changed {
		r.trees.SetSynced(node, node.Local)
	}
	return len(changed) > 0, nil
}

// hasUnseenDeletion reports whether the entry that the server last had at the path of node has a revision with its local content,
// and was deleted after all that this device knew. Beneath a deleted directory, the caller checks the time of that directory's deletion.
func (r *restoreDetector) hasUnseenDeletion(ctx context.Context, node *tree.Node) (bool, error) {
	isDeleted := node.Local.Parent.Remote == nil
	for query := (client.Query{Path: path.Join(r.state.RootPath, node.GetPath(tree.Local))}); ; {
		history, err := r.config.Server.ListPage(ctx, r.config.Namespace, client.History, query)
		if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
			return false, err
		}
		for _, revision := range history.Files {
			if revision.Op == api.ChangeDelete {
				isDeleted = isDeleted || localfs.ConvertTime(revision.Time) > r.state.FormerCursorTime
			} else if localKinds[revision.Kind] == node.Kind && node.Local.HasSameData(convertContent(revision, nil)) {
				return isDeleted, nil
			}
		}
		if query.PageToken = history.NextPageToken; query.PageToken == "" {
			return false, nil
		}
	}
}
