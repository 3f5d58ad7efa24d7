package engine

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/planner"
	"github.com/tessera-drive/tessera/internal/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// isAllowedBeforeAudit selects the actions that establish what changed while the client was stopped.
// They run against the stored remote tree, before newer journal entries are read. A download
// that a crash left unrecorded then matches its remote entry, and is not taken for a local change.
func (e *Engine) isAllowedBeforeAudit(action planner.Action) bool {
	if action.Kind == planner.Hash {
		return action.Node.Synced != nil || e.trees.FindChild(tree.Remote, action.Node.Local.Location) != nil
	}
	return action.Kind == planner.SetBase || action.Kind == planner.Rebind
}

// auditRestore decides whether the files were restored from a backup while the client was
// stopped and its state was not. Deletions and reverts are then undone instead of committed.
// That discards no data: a reverted file is replaced only if its content is in the history.
func (e *Engine) auditRestore(ctx context.Context) {
	reverted, isRestored, err := e.findRevertedFiles(ctx)
	if err != nil {
		e.setOfflineError(err)
		return
	}
	e.state.IsAuditPending, e.state.AreAllFilesReplaced, e.queue.hasProgress = false, false, true
	e.watchedEdits = nil
	missingCount := len(e.removals.unconfirmedFiles)
	if !isRestored || len(reverted)+len(e.removals.startTimes) == 0 {
		return
	}
	for _, node := range reverted {
		e.trees.SetSynced(node, node.Synced.WithContent(node.Local.Content))
	}
	e.RestoreDeletions()
	e.addNotice(".", fmt.Sprintf("looks restored from a backup, so %d older and %d missing files are downloaded again; "+
		"to commit such changes, start sync with --confirm", len(reverted), missingCount))
}

// findRevertedFiles returns the files whose local content is a past revision. They come from
// a backup if one has an older mtime than its base, or if all inodes are new and most contents are not.
func (e *Engine) findRevertedFiles(ctx context.Context) (reverted []*tree.Node, isRestored bool, err error) {
	var fileCount, unchangedCount int
	displaced := e.findDisplacedContents()
	for node := range e.trees.All() {
		if node.Kind != localfs.KindFile || node.Local == nil || node.Synced == nil || node.Remote == nil {
			continue
		}
		fileCount++
		isOlder := node.Local.ModifiedTime < node.Synced.ModifiedTime && !displaced[node.Local.ID]
		if node.Local.HasSameData(node.Synced.Content) {
			unchangedCount++
		} else if (isOlder || e.state.AreAllFilesReplaced) && e.watchedEdits[node] != node.Fingerprint && e.predatesTracking(node) {
			versions, err := e.listPastVersions(ctx, node)
			if err != nil {
				return nil, false, err
			}
			if slices.ContainsFunc(versions, node.Local.HasSameData) {
				reverted, isRestored = append(reverted, node), isRestored || isOlder
			}
		}
	}
	// With a single file, a new inode is an ordinary save.
	isCopied := e.state.AreAllFilesReplaced && 2*(unchangedCount+len(reverted)) > fileCount && fileCount+len(e.removals.unconfirmedFiles) > 1
	return reverted, isRestored || isCopied, nil
}

func findWatchedEdits(state *statedb.State) map[*tree.Node]localfs.Fingerprint {
	edits := map[*tree.Node]localfs.Fingerprint{}
	for node := range state.Trees.All() {
		if !state.IsAuditPending && node.Synced != nil && node.Local != nil && node.Local != node.Synced {
			edits[node] = node.Fingerprint
		}
	}
	return edits
}

// predatesTracking reports whether the local file of node was last changed before trackingStartTime.
func (e *Engine) predatesTracking(node *tree.Node) bool {
	info, err := localfs.StatExpected(e.config.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
	return err == nil && info.ChangeTime <= e.trackingStartTime.Add(MinSettleDelay).UnixNano()
}

// findDisplacedContents returns the synced contents that have left their files. One that appears elsewhere was moved, not restored.
func (e *Engine) findDisplacedContents() map[block.Hash]bool {
	displaced := map[block.Hash]bool{}
	for node := range e.trees.All() {
		if node.Synced != nil && (node.Local == nil || node.Local.ID != node.Synced.ID) {
			displaced[node.Synced.ID] = true
		}
	}
	return displaced
}

// listPastVersions returns the contents of the newest api.DefaultListLimit revisions of a remote file.
func (e *Engine) listPastVersions(ctx context.Context, node *tree.Node) (versions []tree.Content, err error) {
	history, err := e.config.Server.ListPage(ctx, e.config.Namespace, client.History, client.Query{FileID: node.FileID})
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return nil, nil
	}
	for _, revision := range history.Files {
		if revision.Revision <= node.Revision && !revision.ContentID.IsZero() {
			versions = append(versions, convertContent(revision, nil))
		}
	}
	return versions, err
}

// maxAuditAttempts ends the wait for a directory that changes continuously.
const maxAuditAttempts = 64

// isReadyForAudit reports whether the actions that isAllowedBeforeAudit selects are done.
func (e *Engine) isReadyForAudit() bool {
	if len(e.jobs.running) > 0 || len(e.queue.stack) > 0 {
		return false
	}
	e.auditAttemptCount++
	return e.queue.isSettled() && (!e.queue.hasProgress || len(e.queue.deferred) == 0) || e.auditAttemptCount > maxAuditAttempts
}
