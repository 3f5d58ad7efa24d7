package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// restoreDetector tells the changes made while the client was stopped from a restored backup and from unrecorded downloads.
type restoreDetector struct {
	*syncedDirectory
	holds *changeGuard
	jobs  *jobScheduler

	// watchedEdits holds the uncommitted edits and deletions that the previous run saw happen, until checkForRestore has run.
	watchedEdits             map[*tree.Node]localfs.Fingerprint
	restoreCheckAttemptCount int
	// watchEndTime is the latest time, in Unix nanoseconds, at which the previous run is known to have seen the directory.
	watchEndTime int64
}

// checkForRestore decides whether the files were restored from a backup while the client was
// stopped and its state was not. Deletions and reverts are then undone instead of committed.
// That discards no data: a reverted file is replaced only if its content is in the history.
// Any other edit has no known base, and becomes a conflict copy.
func (r *restoreDetector) checkForRestore(ctx context.Context) {
	if err := r.adoptSupersededDownloads(ctx); err != nil {
		r.setOfflineError(err)
		return
	}
	reverted, isRestored, err := r.findRevertedFiles(ctx)
	isRecopied := false
	if err == nil && !isRestored {
		isRecopied, err = r.holdAmbiguousChanges(ctx)
	}
	if errors.Is(err, localfs.ErrChanged) {
		r.RequestScan(".", true) // The next step repeats the check.
		return
	}
	if err != nil {
		r.setOfflineError(err)
		return
	}
	r.state.IsRestoreCheckPending, r.queue.hasProgress = false, true
	if isRestored {
		r.undoRestore(ctx, reverted)
	}
	r.holdReturnedEntries(isRestored, isRecopied)
	r.watchedEdits, r.state.AreAllFilesReplaced = nil, false
	r.state.DepartedDirectories.DeleteRecords(func(tree.NodeID) bool { return true })
}

// undoRestore does nothing unless an entry is older than its base or missing. A copy to another disk also gives new inodes.
func (r *restoreDetector) undoRestore(ctx context.Context, reverted map[*tree.Node]tree.Content) {
	var edited, added []*tree.Node
	hasOriginalTimes := true
	for node := range reverted {
		hasOriginalTimes = hasOriginalTimes && node.Local.ModifiedTime < node.Synced.ModifiedTime
	}
	for node := range r.trees.All() {
		_, isReverted := reverted[node]
		switch fingerprint, isWatched := r.watchedEdits[node]; {
		case node.Local == nil || isReverted:
		case node.Synced != nil && node.Remote != nil:
			if node.Local.Content != node.Synced.Content && fingerprint != node.Fingerprint && r.predatesTracking(node) {
				edited = append(edited, node)
			}
		case node.Synced == nil && node.Remote == nil && !isWatched && node.Local.Parent.Remote != nil:
			if r.predatesTracking(node) && (!hasOriginalTimes || r.hasOldEntry(node)) {
				added = append(added, node)
			}
		}
	}
	older := slices.DeleteFunc(slices.Clone(edited), func(node *tree.Node) bool {
		return node.Local.HasSameData(node.Synced.Content) || node.Local.ModifiedTime >= node.Synced.ModifiedTime && (node.Kind == localfs.KindFile || !r.hasOldEntry(node))
	})
	olderCount := len(reverted) + len(older)
	if olderCount+len(r.holds.removals.startTimes) == 0 {
		return
	}
	if olderCount == 0 || olderCount == 1 && !r.state.AreAllFilesReplaced { // That says nothing about the other entries.
		edited, added = older, slices.DeleteFunc(added, func(node *tree.Node) bool { return !r.wasOnServer(ctx, node) })
	}
	for _, node := range tree.ListSortedNodes(reverted) {
		r.adoptVersion(node, reverted[node])
	}
	for _, node := range edited {
		if node.Local.HasSameData(node.Synced.Content) {
			r.adoptVersion(node, node.Local.Content)
		} else {
			r.handleFailure(node, r.discardBase(node))
		}
	}
	for _, node := range added {
		if r.state.RestoredEntries == nil {
			r.state.RestoredEntries = map[tree.NodeID]uint64{}
		}
		r.state.RestoredEntries[node.ID] = node.Fingerprint.Identity
	}
	r.addNotice(".", fmt.Sprintf("looks restored from a backup, so %d older and %d missing files are downloaded again, and other differences become conflict copies; "+
		"to commit such changes, start sync with --confirm", len(reverted), r.holds.deletions.CountPending()))
	r.holds.restoreDeletions()
}

// wasOnServer reports whether the server may have deleted an entry at the path of the new entry node.
func (r *restoreDetector) wasOnServer(ctx context.Context, node *tree.Node) bool {
	remotePath := path.Join(r.state.RootPath, node.Local.GetPath(tree.Remote))
	_, err := r.config.Server.ListPage(ctx, r.config.Namespace, client.History, client.Query{Path: remotePath, Limit: 1})
	return api.GetCode(err) != api.CodeNotFound
}

// hasOldEntry reports whether the subtree root has an mtime from before watchEndTime, so that no application has created it since.
func (r *restoreDetector) hasOldEntry(root *tree.Node) bool {
	return slices.ContainsFunc(r.trees.ListSubtree(tree.Local, root), func(node *tree.Node) bool {
		info, err := r.config.Filesystem.Stat(node.GetPath(tree.Local))
		return err == nil && info.ModifiedTime < r.watchEndTime
	})
}

// isRestoredEntry reports whether the upload of node could undo a deletion or move.
func (r *restoreDetector) isRestoredEntry(node *tree.Node) bool {
	identity, isRecorded := r.state.RestoredEntries[node.ID]
	return isRecorded && identity == node.Fingerprint.Identity && node.Local != nil && node.Remote == nil
}

// adoptVersion makes content, which the local file of node has or seems to have, its base.
func (r *restoreDetector) adoptVersion(node *tree.Node, content tree.Content) {
	node.SetFlag(tree.PresumedUnwritten, node.NeedsHash())
	r.trees.SetSynced(node, cmp.Or(node.Synced, node.Local).WithContent(content))
}

// pastVersion is a revision in the history of a file.
type pastVersion struct {
	tree.Content
	revision api.Seq
}

// matchesLocalFile goes by size and mtime if the hash of node has failed or must wait, because the check cannot be repeated.
func (v pastVersion) matchesLocalFile(node *tree.Node) bool {
	return v.Content == node.Local.Content || node.NeedsHash() && v.Size == node.Local.Size && v.ModifiedTime == node.Local.ModifiedTime
}

// findRevertedFiles returns the files whose local content is a past revision. They come from
// a backup if one has an older mtime than its base, or if all inodes are new and most contents are not.
// The mtime of a known file that was moved onto another says nothing.
func (r *restoreDetector) findRevertedFiles(ctx context.Context) (reverted map[*tree.Node]tree.Content, isRestored bool, err error) {
	reverted = map[*tree.Node]tree.Content{}
	var fileCount, unchangedCount int
	displaced := r.findDisplacedContents()
	for node := range r.trees.All() {
		if node.Kind != localfs.KindFile || node.Local == nil || node.Synced == nil || node.Remote == nil {
			continue
		}
		fileCount++
		isOlder := node.Local.ModifiedTime < node.Synced.ModifiedTime && !displaced[node.Local.ID] && !node.HasFlag(tree.OverwrittenByMove)
		if node.Local.HasSameData(node.Synced.Content) {
			unchangedCount++
		} else if (isOlder || r.state.AreAllFilesReplaced) && r.watchedEdits[node] != node.Fingerprint && r.predatesTracking(node) {
			if version, err := r.findRevertedVersion(ctx, node); err != nil {
				return nil, false, err
			} else if version != nil {
				reverted[node], isRestored = version.Content, isRestored || isOlder
			}
		}
	}
	// With a single file, a new inode is an ordinary save.
	isCopied := r.state.AreAllFilesReplaced && 2*(unchangedCount+len(reverted)) > fileCount && fileCount+r.holds.deletions.CountPending() > 1
	return reverted, isRestored || isCopied, nil
}

// findRevertedVersion returns the newest revision with the bytes of the local file node, or nil. It has the attributes of that file.
func (r *restoreDetector) findRevertedVersion(ctx context.Context, node *tree.Node) (found *pastVersion, _ error) {
	for version, err := range r.listPastVersions(ctx, node) {
		if err != nil {
			return nil, err
		}
		if content := node.Local.Content; version.HasSameData(content) || version.matchesLocalFile(node) {
			content.ID = version.ID
			version.Content, found = content, &version
			break
		}
	}
	return found, nil
}

func findWatchedEdits(state *statedb.State) map[*tree.Node]localfs.Fingerprint {
	edits := map[*tree.Node]localfs.Fingerprint{}
	for node := range state.Trees.All() {
		if !state.IsRestoreCheckPending && node.Local != node.Synced {
			edits[node] = node.Fingerprint
		}
	}
	if state.Commit != nil && !state.IsRestoreCheckPending {
		for _, effect := range state.Commit.Effects {
			edits[effect.Node] = effect.Node.Fingerprint
		}
	}
	return edits
}

// predatesTracking reports whether the local file of node was last changed before trackingStartTime.
func (r *restoreDetector) predatesTracking(node *tree.Node) bool {
	info, err := localfs.StatExpected(r.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
	return err == nil && info.ChangeTime <= r.trackingStartTime.Add(MinSettleDelay).UnixNano()
}

// findDisplacedContents returns the synced contents that have left their files. One that appears elsewhere was moved, not restored.
func (r *restoreDetector) findDisplacedContents() map[block.Hash]bool {
	displaced := map[block.Hash]bool{}
	for node := range r.trees.All() {
		if node.Synced != nil && (node.Local == nil || node.Local.ID != node.Synced.ID) {
			displaced[node.Synced.ID] = true
		}
	}
	return displaced
}

// listPastVersions yields the revisions of a remote file, newest first.
// If node was never synced, only those that the client can have left at its local location count: they were
// at that location, and do not precede this device's last commit of the file. A user has put any other one there.
func (r *restoreDetector) listPastVersions(ctx context.Context, node *tree.Node) iter.Seq2[pastVersion, error] {
	return func(yield func(pastVersion, error) bool) {
		for query := (client.Query{FileID: node.FileID}); ; {
			history, err := r.config.Server.ListPage(ctx, r.config.Namespace, client.History, query)
			if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
				yield(pastVersion{}, err)
				return
			}
			for _, revision := range history.Files {
				isAtLocation := revision.ParentID == node.Local.Parent.FileID && api.FoldName(path.Base(revision.Path)) == api.FoldName(node.Local.Name)
				hasContent := !revision.ContentID.IsZero() || revision.Target != "" && node.Synced == nil && r.lostChanges.HasChange(node)
				isEligible := revision.Revision <= node.Revision && hasContent && (node.Synced != nil || isAtLocation)
				if isEligible && !yield(pastVersion{convertContent(revision, nil), revision.Revision}, nil) || node.Synced == nil && revision.Device == r.remote.identity.Device {
					return
				}
			}
			if query.PageToken = history.NextPageToken; query.PageToken == "" {
				return
			}
		}
	}
}

// excuseChange keeps a pending check from taking the local change of node for the effect of a backup.
func (r *restoreDetector) excuseChange(node *tree.Node) {
	if r.state.IsRestoreCheckPending && r.lostChanges.IsResubmitted(node) {
		r.watchedEdits[node] = node.Fingerprint
	}
}

// maxRestoreCheckAttempts ends the wait for a directory that changes continuously.
const maxRestoreCheckAttempts = 64

// isReadyForRestoreCheck reports whether the actions that the planner allows before the check are done.
func (r *restoreDetector) isReadyForRestoreCheck() bool {
	if len(r.jobs.running) > 0 || len(r.queue.stack) > 0 {
		return false
	}
	r.restoreCheckAttemptCount++
	return r.queue.isSettled() && (!r.queue.hasProgress || len(r.queue.deferred) == 0) || r.restoreCheckAttemptCount > maxRestoreCheckAttempts
}

// adoptSupersededDownloads finds the installations of older versions that a crash left unrecorded. It runs before
// newer journal entries are read: after a remote deletion, such a file would pass for a local change.
func (r *restoreDetector) adoptSupersededDownloads(ctx context.Context) error {
	for node := range r.trees.All() {
		if node.IsDirectory() || node.Local == nil || node.Remote == nil || node.Local.Content == node.Remote.Content {
			continue
		}
		// The engine may have removed it for a move to an excluded path, so this may be an unrelated file.
		if node.Synced != nil && !node.Local.HasSameData(node.Synced.Content) && r.watchedEdits[node] != node.Fingerprint && r.isExcluded(node) {
			r.handleFailure(node, r.discardBase(node))
		}
		if base := node.Synced; node.Kind != localfs.KindFile || base != nil && (base.Content == node.Local.Content || base.Content == node.Remote.Content) {
			continue
		}
		if version, err := r.findUnrecordedDownload(ctx, node); err != nil {
			return err
		} else if version != nil {
			r.adoptVersion(node, version.Content)
		}
	}
	return nil
}

// findUnrecordedDownload returns the revision, newer than its base, that a local file from before this run has, or nil.
func (r *restoreDetector) findUnrecordedDownload(ctx context.Context, node *tree.Node) (found *pastVersion, _ error) {
	if !r.predatesTracking(node) {
		return found, nil
	}
	for version, err := range r.listPastVersions(ctx, node) {
		if err != nil || node.Synced != nil && version.Content == node.Synced.Content {
			return nil, err
		}
		if version.matchesLocalFile(node) {
			found = &version
			break
		}
	}
	return found, nil
}
