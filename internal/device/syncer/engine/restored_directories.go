package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Creating or deleting an entry sets the mtime of its directory to the current time. A restore then sets
// it to that of the backup, which shows the changes on the server that the backup cannot know.

var errReturnedEntry = errors.New(`looks restored from a backup, and was since deleted or moved on the server; delete it, or run "tessera resolve" with --confirm-deletes to upload it`)

// findBackupTime returns the mtime of a local directory if it precedes the ctime. FAT and FUSE volumes need not maintain either.
func (r *restoreDetector) findBackupTime(directory *tree.Node) (backupTime int64, isFound bool) {
	info, err := r.config.Filesystem.Stat(directory.GetPath(tree.Local))
	return info.ModifiedTime, err == nil && !info.HasWeakIdentity && info.ModifiedTime < info.ChangeTime
}

// restoreNewerEntries undoes the deletions in each directory that is older than one of its missing entries.
func (r *restoreDetector) restoreNewerEntries(ctx context.Context) error {
	missing := map[*tree.Node][]*tree.Node{} // By the nearest local directory.
	for _, node := range listSortedNodes(r.holds.removals.startTimes) {
		if _, isWatched := r.watchedEdits[node]; !isWatched && node.IsDeletedLocally() && node.Remote.Parent.Local != nil && !node.Remote.DiffersFrom(node.Synced) {
			missing[node.Remote.Parent] = append(missing[node.Remote.Parent], r.trees.ListSubtree(tree.Remote, node)...)
		}
	}
	for _, directory := range listSortedNodes(missing) {
		backupTime, isFound := r.findBackupTime(directory)
		if !isFound || backupTime >= r.watchEndTime { // A deletion that no run saw may precede the commit of its entry.
			continue
		}
		newest := slices.MaxFunc(missing[directory], func(left, right *tree.Node) int { return cmp.Compare(left.Revision, right.Revision) })
		file, err := r.config.Server.Stat(ctx, r.config.Namespace, client.Query{FileID: newest.FileID})
		if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
			return err
		}
		if err == nil && localfs.ConvertTime(file.Time) > backupTime {
			r.addNotice(directory.GetPath(tree.Local), "looks restored from a backup that is older than its missing files, so they are downloaded again; to commit such deletions, start sync with --confirm")
			r.forgetLocalDeletions(missing[directory])
		}
	}
	return nil
}

// holdReturnedEntries blocks the new entries that would undo a deletion or move. With isRestored, there is other evidence of a backup.
func (r *restoreDetector) holdReturnedEntries(isRestored bool) {
	returned := map[string]localfs.Fingerprint{}
	for node := range r.trees.All() {
		if r.isReturnedEntry(node) {
			returned[node.GetPath(tree.Local)] = node.Fingerprint
		}
		if _, isWatched := r.watchedEdits[node]; isWatched || node.Local == nil || node.Synced != nil || node.Remote != nil || node.Local.Parent.Remote == nil {
			continue
		}
		remotePath := node.Local.GetPath(tree.Remote)
		vacancy, isVacated := r.config.Database.FindVacancy(remotePath)
		if !isVacated || r.isRestoredEntry(node) || r.isOccupied(tree.Remote, node.Local.Location) || r.hasNewerVersion(node, remotePath) {
			continue
		}
		if backupTime, isFound := r.findBackupTime(node.Local.Parent); isFound && backupTime < vacancy.RemovalTime && r.isCopiedAfter(node, vacancy.RemovalTime) || isRestored && r.hasOldEntry(node) {
			returned[node.GetPath(tree.Local)] = node.Fingerprint
		}
	}
	r.state.ReturnedEntries = returned
}

// isCopiedAfter reports whether node got an earlier mtime after removalTime and after the previous run. Otherwise a rename may explain the ctime of its directory.
func (r *restoreDetector) isCopiedAfter(node *tree.Node, removalTime int64) bool {
	info, err := r.config.Filesystem.Stat(node.GetPath(tree.Local))
	return err == nil && info.ChangeTime > max(removalTime, info.ModifiedTime) && info.ChangeTime >= r.watchEndTime
}

// hasNewerVersion reports whether the local subtree root, which is bound for remotePath, has a file that is newer than the one that left its path.
func (r *restoreDetector) hasNewerVersion(root *tree.Node, remotePath string) bool {
	if root.Kind == localfs.KindFile {
		vacancy, isVacated := r.config.Database.FindVacancy(remotePath)
		return isVacated && root.Local.ModifiedTime > vacancy.ModifiedTime && !isRoundedTime(root.Local.ModifiedTime, vacancy.ModifiedTime)
	}
	return slices.ContainsFunc(r.trees.ListChildren(tree.Local, root), func(child *tree.Node) bool {
		return r.hasNewerVersion(child, remotePath+"/"+child.Local.Name)
	})
}

// isReturnedEntry is false once a user has saved or moved node.
func (d *syncedDirectory) isReturnedEntry(node *tree.Node) bool {
	if len(d.state.ReturnedEntries) == 0 || node.Local == nil || node.Remote != nil {
		return false
	}
	fingerprint, isHeld := d.state.ReturnedEntries[node.GetPath(tree.Local)]
	return isHeld && fingerprint == node.Fingerprint
}

func (d *syncedDirectory) hasReturnedAncestor(node *tree.Node) bool {
	return node.Local != nil && node.Remote == nil && (d.isReturnedEntry(node.Local.Parent) || d.hasReturnedAncestor(node.Local.Parent))
}
