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

// trackDirectory follows every change of node. A scan that overlaps a rename may give the directory to the node of its new path.
func (r *restoreDetector) trackDirectory(node *tree.Node) {
	if r.state.IsRestoreCheckPending && node.IsDirectory() && node.Local == nil && node.Fingerprint.Identity != 0 {
		r.state.DepartedDirectories.SetRecord(node.Fingerprint.Identity, node.ID)
	}
}

// findBackupTime returns the mtime of a local directory if it precedes the ctime. FAT and FUSE volumes need not maintain either.
func (r *restoreDetector) findBackupTime(directory *tree.Node) (backupTime int64, isFound bool) {
	if formerID, hasDeparted := r.state.DepartedDirectories.FindRecord(directory.Fingerprint.Identity); hasDeparted && formerID != directory.ID {
		return 0, false // It was renamed within the synced directory, which also sets only the ctime.
	}
	info, err := r.config.Filesystem.Stat(directory.GetPath(tree.Local))
	return info.ModifiedTime, err == nil && !info.HasWeakIdentity && info.ModifiedTime < info.ChangeTime
}

// listUnwatchedDeletions returns the remote subtrees that were deleted while the client was stopped, by the nearest local directory.
func (r *restoreDetector) listUnwatchedDeletions() map[*tree.Node][]*tree.Node {
	missing := map[*tree.Node][]*tree.Node{}
	for _, node := range tree.ListSortedNodes(r.holds.removals.startTimes) {
		if _, isWatched := r.watchedEdits[node]; !isWatched && node.IsDeletedLocally() && node.Remote.Parent.Local != nil && !node.Remote.DiffersFrom(node.Synced) {
			missing[node.Remote.Parent] = append(missing[node.Remote.Parent], r.trees.ListSubtree(tree.Remote, node)...)
		}
	}
	return missing
}

// findSuspectedDeletions returns the deletions in each directory that is older than one of its missing entries.
// A new entry there does not show an import, because a backup may have files that were never committed.
func (r *restoreDetector) findSuspectedDeletions(ctx context.Context) (suspected []*tree.Node, _ error) {
	missing := r.listUnwatchedDeletions()
	for _, directory := range tree.ListSortedNodes(missing) {
		backupTime, isFound := r.findBackupTime(directory)
		if err := r.verifyDirectory(directory); errors.Is(err, localfs.ErrChanged) && r.restoreCheckAttemptCount <= maxRestoreCheckAttempts {
			return nil, err // It was renamed since the scan, so backupTime may be that of another directory.
		}
		if !isFound || backupTime >= r.watchEndTime { // A deletion that no run saw may precede the commit of its entry.
			continue
		}
		newest := slices.MaxFunc(missing[directory], func(left, right *tree.Node) int { return cmp.Compare(left.Revision, right.Revision) })
		file, err := r.config.Server.Stat(ctx, r.config.Namespace, client.Query{FileID: newest.FileID})
		if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
			return nil, err
		}
		if err == nil && localfs.ConvertTime(file.Time) > backupTime {
			suspected = append(suspected, missing[directory]...)
		}
	}
	return suspected, nil
}
