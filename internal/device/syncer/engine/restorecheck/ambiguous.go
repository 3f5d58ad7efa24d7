package restorecheck

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// holdAmbiguousChanges holds the changes that a backup explains as well as deliberate work does. isRecopied means that some are reverts.
func (r *Detector) holdAmbiguousChanges(ctx context.Context) (isRecopied bool, _ error) {
	edited, err := r.findRecopiedEdits(ctx)
	if err != nil {
		return false, err
	}
	if len(edited) == 0 {
		deleted, err := r.findSuspectedDeletions(ctx)
		r.Holds.HoldSuspectedChanges(deleted)
		return false, err
	}
	hasMarks, err := r.Session.HasMarks(ctx)
	if err != nil {
		return false, err
	}
	for _, node := range edited {
		if hasMarks && node.Kind == localfs.KindFile {
			r.Predecessors.RecordUnrelatedVersion(node)
		} else {
			r.Holds.HoldSuspectedChanges([]*tree.Node{node})
		}
	}
	for _, deleted := range r.listUnwatchedDeletions() {
		r.Holds.HoldSuspectedChanges(deleted)
	}
	return true, nil
}

// A backup that is copied over a directory without its mtimes rewrites every file that it has, also with the same bytes.
// A deliberate revert leaves the other files alone, but a repeated render does not.

// copyEvidence summarizes the synced files beneath a directory.
type copyEvidence struct {
	// hasRecopiedFile means that one has its synced bytes and a new mtime.
	hasRecopiedFile bool
	// oldestUntouchedRevision is 0 if every file was written.
	oldestUntouchedRevision api.Seq
}

func (r *Detector) collectCopyEvidence() map[*tree.Node]copyEvidence {
	directories := map[*tree.Node]copyEvidence{}
	for node := range r.Trees.All() {
		if node.Local == nil || node.Remote == nil || !node.HasSyncedData() {
			continue
		}
		for ancestor := node; ancestor.ID != tree.RootID; {
			ancestor = ancestor.Local.Parent
			evidence := directories[ancestor]
			if node.Local.ModifiedTime > node.Synced.ModifiedTime {
				evidence.hasRecopiedFile = true
			} else if evidence.oldestUntouchedRevision == 0 || node.Revision < evidence.oldestUntouchedRevision {
				evidence.oldestUntouchedRevision = node.Revision
			}
			if evidence == directories[ancestor] {
				break
			}
			directories[ancestor] = evidence
		}
	}
	return directories
}

// isInRecopiedDirectory reports whether a directory above node has a recopied file, and no untouched one that existed at revision.
func isInRecopiedDirectory(directories map[*tree.Node]copyEvidence, node *tree.Node, revision api.Seq) bool {
	for node.ID != tree.RootID && !directories[node].hasRecopiedFile {
		node = node.Local.Parent
	}
	evidence := directories[node]
	return evidence.hasRecopiedFile && (evidence.oldestUntouchedRevision == 0 || evidence.oldestUntouchedRevision > revision)
}

// findRecopiedEdits returns every edit that was made while the client was stopped, if such a copy may have replaced
// another device's revision with a past one. The other edits may come from the same backup, or be based on it.
func (r *Detector) findRecopiedEdits(ctx context.Context) (edited []*tree.Node, _ error) {
	directories, hasForeignRevert := r.collectCopyEvidence(), false
	for node := range r.Trees.All() {
		if !directories[r.Trees.Root()].hasRecopiedFile || !node.HasNewData() || r.watchedEdits[node] == node.Fingerprint || !r.predatesTracking(node) {
			continue
		}
		if edited = append(edited, node); !node.IsRewritten() {
			continue
		}
		switch version, err := r.findRevertedVersion(ctx, node); {
		case err != nil:
			return nil, err
		case version == nil && names.IsRepositoryCache(node.GetPath(tree.Local)):
			return nil, nil // git has run, and two checkouts also rewrite files with the same bytes.
		case version != nil && isInRecopiedDirectory(directories, node, version.revision):
			hasForeignRevert = hasForeignRevert || !node.HasFlag(tree.AuthoredHere)
		}
	}
	if !hasForeignRevert {
		return nil, nil
	}
	return edited, nil
}

// Creating or deleting an entry sets the mtime of its directory to the current time. A restore then sets
// it to that of the backup, which shows the changes on the server that the backup cannot know.

// TrackDirectory follows every change of node. A scan that overlaps a rename may give the directory to the node of its new path.
func (r *Detector) TrackDirectory(node *tree.Node) {
	if r.State.IsRestoreCheckPending && node.IsDirectory() && node.Local == nil && node.Fingerprint.Identity != 0 {
		r.State.DepartedDirectories.SetRecord(node.Fingerprint.Identity, node.ID)
	}
}

// RecordRebinding runs before another node gets the local entry of source. A directory that the previous run has seen comes from no backup.
func (r *Detector) RecordRebinding(source *tree.Node) {
	if r.State.IsRestoreCheckPending && source.IsDirectory() && r.watchedEdits[source] == source.Fingerprint {
		r.State.DepartedDirectories.SetRecord(source.Fingerprint.Identity, source.ID)
	}
}

// findBackupTime returns the mtime of a local directory if it precedes the ctime. FAT and FUSE volumes need not maintain either.
func (r *Detector) findBackupTime(directory *tree.Node) (backupTime int64, isFound bool) {
	if formerID, hasDeparted := r.State.DepartedDirectories.FindRecord(directory.Fingerprint.Identity); hasDeparted && formerID != directory.ID {
		return 0, false // It was renamed within the synced directory, which also sets only the ctime.
	}
	info, err := r.Filesystem.Stat(directory.GetPath(tree.Local))
	return info.ModifiedTime, err == nil && !info.HasWeakIdentity && info.ModifiedTime < info.ChangeTime
}

// listUnwatchedDeletions returns the remote subtrees that were deleted while the client was stopped, by the nearest local directory.
func (r *Detector) listUnwatchedDeletions() map[*tree.Node][]*tree.Node {
	missing := map[*tree.Node][]*tree.Node{}
	for _, node := range r.Holds.ListRemovals() {
		if _, isWatched := r.watchedEdits[node]; !isWatched && node.IsDeletedLocally() && node.Remote.Parent.Local != nil && !node.Remote.DiffersFrom(node.Synced) {
			missing[node.Remote.Parent] = append(missing[node.Remote.Parent], r.Trees.ListSubtree(tree.Remote, node)...)
		}
	}
	return missing
}

// findSuspectedDeletions returns the deletions in each directory that is older than one of its missing entries.
// A new entry there does not show an import, because a backup may have files that were never committed.
func (r *Detector) findSuspectedDeletions(ctx context.Context) (suspected []*tree.Node, _ error) {
	missing := r.listUnwatchedDeletions()
	for _, directory := range tree.ListSortedNodes(missing) {
		backupTime, isFound := r.findBackupTime(directory)
		if err := r.Volumes.VerifyDirectory(directory); errors.Is(err, localfs.ErrChanged) && r.restoreCheckAttemptCount <= maxRestoreCheckAttempts {
			return nil, err // It was renamed since the scan, so backupTime may be that of another directory.
		}
		if !isFound || backupTime >= r.watchEndTime { // A deletion that no run saw may precede the commit of its entry.
			continue
		}
		newest := slices.MaxFunc(missing[directory], func(left, right *tree.Node) int { return cmp.Compare(left.Revision, right.Revision) })
		file, err := r.Session.StatEntry(ctx, newest.FileID, "")
		if err != nil && !remote.IsGone(err) {
			return nil, err
		}
		if err == nil && localfs.ConvertTime(file.Time) > backupTime {
			suspected = append(suspected, missing[directory]...)
		}
	}
	return suspected, nil
}

// holdReturnedEntries blocks the new entries that would undo a deletion or move. With isRestored, there is other evidence
// of a backup. With isRecopied, there is evidence of one that was copied without its mtimes.
func (r *Detector) holdReturnedEntries(isRestored, isRecopied bool) {
	var returned []*tree.Node
	for node := range r.Trees.All() {
		if !node.IsNew() || node.Local.Parent.Remote == nil || r.IsRestoredEntry(node) || r.Trees.IsOccupied(tree.Remote, node.Local.Location) {
			continue
		}
		vacancy, isVacated := r.Holds.FindVacancy(node)
		isSuspected := r.Holds.IsReturnedEntry(node)
		if _, isWatched := r.watchedEdits[node]; isVacated && !isSuspected && !isWatched {
			backupTime, isFound := r.findBackupTime(node.Local.Parent)
			isSuspected = isRecopied || isRestored && r.hasOldEntry(node) || isFound && backupTime < vacancy.RemovalTime && r.isCopiedAfter(node, vacancy.RemovalTime)
		}
		if isSuspected && r.hasOnlyPastVersions(node, isRecopied || r.Holds.IsReturnedEntry(node)) {
			returned = append(returned, node)
		}
	}
	r.Holds.SetReturnedEntries(returned)
}

// isCopiedAfter reports whether node got an earlier mtime after removalTime and after the previous run. Otherwise a rename may explain the ctime of its directory.
func (r *Detector) isCopiedAfter(node *tree.Node, removalTime int64) bool {
	info, err := r.Filesystem.Stat(node.GetPath(tree.Local))
	return err == nil && info.ChangeTime > max(removalTime, info.ModifiedTime) && info.ChangeTime >= r.watchEndTime
}

// hasOnlyPastVersions reports whether the local subtree root has files or symlinks, and each is a version of the one that left its path.
func (r *Detector) hasOnlyPastVersions(root *tree.Node, allowsNewerTimes bool) (hasVersion bool) {
	for _, node := range r.Trees.ListSubtree(tree.Local, root) {
		if !node.IsNew() {
			return false
		}
		if node.IsDirectory() {
			continue
		}
		vacancy, _ := r.Holds.FindVacancy(node)
		content := node.Local.Content
		isNewer := content.ModifiedTime > vacancy.ModifiedTime && !tree.IsRoundedTime(content.ModifiedTime, vacancy.ModifiedTime)
		hasVersion = r.Holds.IsPastVersion(node)
		if !hasVersion || isNewer && !allowsNewerTimes {
			return false
		}
	}
	return hasVersion
}
