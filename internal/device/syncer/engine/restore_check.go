package engine

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// restoreDetector tells the changes made while the client was stopped from a restored backup and from unrecorded downloads.
type restoreDetector struct {
	*syncedDirectory
	holds *changeGuard
	jobs  *jobScheduler

	// watchedEdits holds the uncommitted edits that the previous run saw happen, until checkForRestore has run.
	watchedEdits             map[*tree.Node]localfs.Fingerprint
	restoreCheckAttemptCount int
}

// isAllowedBeforeRestoreCheck selects the actions that establish what changed while the client was stopped.
// They run against the stored remote tree, before newer journal entries are read. A download
// that a crash left unrecorded then matches its remote entry, and is not taken for a local change.
func (r *restoreDetector) isAllowedBeforeRestoreCheck(action planner.Action) bool {
	if action.Kind == planner.Hash {
		return action.Node.Synced != nil || r.trees.FindChild(tree.Remote, action.Node.Local.Location) != nil
	}
	return action.Kind == planner.SetBase || action.Kind == planner.Rebind
}

// checkForRestore decides whether the files were restored from a backup while the client was
// stopped and its state was not. Deletions and reverts are then undone instead of committed.
// That discards no data: a reverted file is replaced only if its content is in the history.
func (r *restoreDetector) checkForRestore(ctx context.Context) {
	if err := r.adoptSupersededDownloads(ctx); err != nil {
		r.setOfflineError(err)
		return
	}
	reverted, isRestored, err := r.findRevertedFiles(ctx)
	if err != nil {
		r.setOfflineError(err)
		return
	}
	r.state.IsRestoreCheckPending, r.state.AreAllFilesReplaced, r.queue.hasProgress = false, false, true
	r.watchedEdits = nil
	missingCount := r.holds.deletions.CountPending()
	if !isRestored || len(reverted)+len(r.holds.removals.startTimes) == 0 {
		return
	}
	for _, node := range reverted {
		r.trees.SetSynced(node, node.Synced.WithContent(node.Local.Content))
	}
	r.holds.restoreDeletions()
	r.addNotice(".", fmt.Sprintf("looks restored from a backup, so %d older and %d missing files are downloaded again; "+
		"to commit such changes, start sync with --confirm", len(reverted), missingCount))
}

// findRevertedFiles returns the files whose local content is a past revision. They come from
// a backup if one has an older mtime than its base, or if all inodes are new and most contents are not.
// The mtime of a known file that was moved onto another says nothing.
func (r *restoreDetector) findRevertedFiles(ctx context.Context) (reverted []*tree.Node, isRestored bool, err error) {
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
			versions, err := r.listPastVersions(ctx, node)
			if err != nil {
				return nil, false, err
			}
			if slices.ContainsFunc(versions, node.Local.HasSameData) {
				reverted, isRestored = append(reverted, node), isRestored || isOlder
			}
		}
	}
	// With a single file, a new inode is an ordinary save.
	isCopied := r.state.AreAllFilesReplaced && 2*(unchangedCount+len(reverted)) > fileCount && fileCount+r.holds.deletions.CountPending() > 1
	return reverted, isRestored || isCopied, nil
}

func findWatchedEdits(state *statedb.State) map[*tree.Node]localfs.Fingerprint {
	edits := map[*tree.Node]localfs.Fingerprint{}
	for node := range state.Trees.All() {
		if !state.IsRestoreCheckPending && node.Synced != nil && node.Local != nil && node.Local != node.Synced {
			edits[node] = node.Fingerprint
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

// listPastVersions returns the contents of the newest api.DefaultListLimit revisions of a remote file.
// If node was never synced, only those that the client can have left at its local location count: they were
// at that location, and do not precede this device's last commit of the file. A user has put any other one there.
func (r *restoreDetector) listPastVersions(ctx context.Context, node *tree.Node) (versions []tree.Content, err error) {
	history, err := r.config.Server.ListPage(ctx, r.config.Namespace, client.History, client.Query{FileID: node.FileID})
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return nil, nil
	}
	for _, revision := range history.Files {
		isAtLocation := revision.ParentID == node.Local.Parent.FileID && api.FoldName(path.Base(revision.Path)) == api.FoldName(node.Local.Name)
		if revision.Revision <= node.Revision && !revision.ContentID.IsZero() && (node.Synced != nil || isAtLocation) {
			versions = append(versions, convertContent(revision, nil))
		}
		if node.Synced == nil && revision.Device == r.remote.identity.Device {
			break
		}
	}
	return versions, err
}

// maxRestoreCheckAttempts ends the wait for a directory that changes continuously.
const maxRestoreCheckAttempts = 64

// isReadyForRestoreCheck reports whether the actions that isAllowedBeforeRestoreCheck selects are done.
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
		if node.Kind != localfs.KindFile || node.Local == nil || node.Remote == nil || node.NeedsHash() || node.Local.Content == node.Remote.Content {
			continue
		}
		base := node.Local
		if node.Synced != nil {
			if base = node.Synced; base.Content == node.Local.Content || base.Content == node.Remote.Content {
				continue
			}
		}
		if isDownloaded, err := r.isUnrecordedDownload(ctx, node); err != nil {
			return err
		} else if isDownloaded {
			r.trees.SetSynced(node, base.WithContent(node.Local.Content))
		}
	}
	return nil
}

// isUnrecordedDownload reports whether a local file that predates this run is a revision newer than its base.
func (r *restoreDetector) isUnrecordedDownload(ctx context.Context, node *tree.Node) (bool, error) {
	if !r.predatesTracking(node) {
		return false, nil
	}
	versions, err := r.listPastVersions(ctx, node)
	if node.Synced != nil {
		if baseIndex := slices.Index(versions, node.Synced.Content); baseIndex >= 0 {
			versions = versions[:baseIndex]
		}
	}
	return slices.Contains(versions, node.Local.Content), err
}
