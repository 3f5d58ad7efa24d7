// Package restorecheck tells the changes made while the client was stopped from a restored backup, and from downloads that a crash left unrecorded.
// It runs once after each start, before any new commit and before newer journal entries are applied. It discards no bytes that the server lacks.
package restorecheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Config holds the dependencies of a Detector.
type Config struct {
	Trees        *tree.Tree
	State        *statedb.State
	LostChanges  *fork.Tracker
	Queue        *workqueue.Queue
	Store        interface{ AddNotice(path, message string) }
	Session      *remote.Session
	Selection    interface{ IsExcluded(node *tree.Node) bool }
	Copies       interface{ ForceConflict(node *tree.Node) }
	Predecessors interface{ RecordUnrelatedVersion(node *tree.Node) }
	Holds        *holds.Guard
	Jobs         interface{ IsIdle() bool }
	Filesystem   localfs.Filesystem
	Now          func() time.Time
	Inbox        inbox.ScanRequester
	Volumes      interface {
		StatNode(node *tree.Node) (localfs.Info, error)
		VerifyDirectory(directory *tree.Node) error
	}
	// Stubs is nil unless the directory is an on-demand one.
	Stubs *stub.Filesystem
}

// Detector tells the changes made while the client was stopped from a restored backup and from unrecorded downloads.
type Detector struct {
	Config
	// watchedEdits holds the uncommitted edits and deletions that the previous run saw happen, until CheckForRestore has run.
	watchedEdits             map[*tree.Node]localfs.Fingerprint
	restoreCheckAttemptCount int
	// trackingStartTime is when the engine started, or last rewound the synced tree.
	trackingStartTime time.Time
	// watchEndTime is the latest time, in Unix nanoseconds, at which the previous run is known to have seen the directory.
	watchEndTime int64
}

// NewDetector returns a Detector that tracks no node yet.
func NewDetector(config Config) *Detector {
	return &Detector{
		Config:       config,
		watchedEdits: findWatchedEdits(config.State), watchEndTime: max(config.State.PresenceTime, config.State.StopTime), trackingStartTime: config.Now(),
	}
}

// ScheduleCheck says whether the changes that the first scan finds may come from a backup.
func (r *Detector) ScheduleCheck(isNeeded bool) { r.State.IsRestoreCheckPending = isNeeded }

// RecordReplacedFiles takes a first scan that found only new inodes.
func (r *Detector) RecordReplacedFiles() {
	r.State.AreAllFilesReplaced = r.State.AreAllFilesReplaced || r.State.IsRestoreCheckPending
}

// CheckForRestore decides whether the files were restored from a backup while the client was
// stopped and its state was not. Deletions and reverts are then undone instead of committed.
// That discards no data: a reverted file is replaced only if its content is in the history.
// Any other edit has no known base, and becomes a conflict copy.
// It follows each planning pass, and runs once after each start.
func (r *Detector) CheckForRestore(ctx context.Context) {
	if !r.State.IsRestoreCheckPending || !r.isReadyForRestoreCheck() {
		return
	}
	if err := r.adoptSupersededDownloads(ctx); err != nil {
		r.Session.SetOfflineError(err)
		return
	}
	reverted, isRestored, err := r.findRevertedFiles(ctx)
	isRecopied := false
	if err == nil && !isRestored {
		isRecopied, err = r.holdAmbiguousChanges(ctx)
	}
	if errors.Is(err, localfs.ErrChanged) {
		r.Inbox.RequestScan(".", true) // The next step repeats the check.
		return
	}
	if err != nil {
		r.Session.SetOfflineError(err)
		return
	}
	r.State.IsRestoreCheckPending = false
	r.Queue.ReportProgress()
	if isRestored {
		r.undoRestore(ctx, reverted)
	}
	r.holdReturnedEntries(isRestored, isRecopied)
	r.watchedEdits, r.State.AreAllFilesReplaced = nil, false
	r.State.DepartedDirectories.DeleteRecords(func(tree.NodeID) bool { return true })
}

// undoRestore does nothing unless an entry is older than its base or missing. A copy to another disk also gives new inodes.
func (r *Detector) undoRestore(ctx context.Context, reverted map[*tree.Node]tree.Content) {
	var edited, added []*tree.Node
	hasOriginalTimes := true
	for node := range reverted {
		hasOriginalTimes = hasOriginalTimes && node.Local.ModifiedTime < node.Synced.ModifiedTime
	}
	for node := range r.Trees.All() {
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
	// In an on-demand directory, records decide each absence, and a power loss can give a hydrated or evicted file a new identity.
	if olderCount == 0 && (r.Holds.CountRemovals() == 0 || r.Stubs != nil) {
		return
	}
	if olderCount == 0 || olderCount == 1 && !r.State.AreAllFilesReplaced { // That says nothing about the other entries.
		edited, added = older, slices.DeleteFunc(added, func(node *tree.Node) bool { return !r.wasOnServer(ctx, node) })
	}
	for _, node := range tree.ListSortedNodes(reverted) {
		r.adoptVersion(node, reverted[node])
	}
	for _, node := range edited {
		if node.Local.HasSameData(node.Synced.Content) {
			r.adoptVersion(node, node.Local.Content)
		} else {
			r.Copies.ForceConflict(node)
		}
	}
	for _, node := range added {
		if r.State.RestoredEntries == nil {
			r.State.RestoredEntries = map[tree.NodeID]uint64{}
		}
		r.State.RestoredEntries[node.ID] = node.Fingerprint.Identity
	}
	r.Store.AddNotice(".", fmt.Sprintf("looks restored from a backup, so %d older and %d missing files are downloaded again, and other differences become conflict copies; "+
		"to commit such changes, start sync with --confirm", len(reverted), r.Holds.CountPendingDeletions()))
	r.Holds.RestoreDeletions()
}

// wasOnServer reports whether the server may have deleted an entry at the path of the new entry node.
func (r *Detector) wasOnServer(ctx context.Context, node *tree.Node) bool {
	remotePath := path.Join(r.State.RootPath, node.Local.GetPath(tree.Remote))
	return api.GetCode(r.Session.CheckHistory(ctx, 0, remotePath)) != api.CodeNotFound
}

// hasOldEntry reports whether the subtree root has an mtime from before watchEndTime, so that no application has created it since.
func (r *Detector) hasOldEntry(root *tree.Node) bool {
	return slices.ContainsFunc(r.Trees.ListSubtree(tree.Local, root), func(node *tree.Node) bool {
		info, err := r.Filesystem.Stat(node.GetPath(tree.Local))
		return err == nil && info.ModifiedTime < r.watchEndTime
	})
}

// IsRestoredEntry reports whether the upload of node could undo a deletion or move.
func (r *Detector) IsRestoredEntry(node *tree.Node) bool {
	identity, isRecorded := r.State.RestoredEntries[node.ID]
	return isRecorded && identity == node.Fingerprint.Identity && node.Local != nil && node.Remote == nil
}

// ForgetRestoredEntry takes a node that is in sync, or has a conflict name.
func (r *Detector) ForgetRestoredEntry(node *tree.Node) {
	delete(r.State.RestoredEntries, node.ID)
}

// adoptVersion makes content, which the local file of node has or seems to have, its base.
func (r *Detector) adoptVersion(node *tree.Node, content tree.Content) {
	node.SetFlag(tree.PresumedUnwritten, node.NeedsHash())
	r.Trees.SetSynced(node, cmp.Or(node.Synced, node.Local).WithContent(content))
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
func (r *Detector) findRevertedFiles(ctx context.Context) (reverted map[*tree.Node]tree.Content, isRestored bool, err error) {
	reverted = map[*tree.Node]tree.Content{}
	var fileCount, unchangedCount int
	displaced := r.findDisplacedContents()
	for node := range r.Trees.All() {
		if node.Kind != localfs.KindFile || node.Local == nil || node.Synced == nil || node.Remote == nil {
			continue
		}
		fileCount++
		isOlder := node.Local.ModifiedTime < node.Synced.ModifiedTime && !displaced[node.Local.ID] && !node.HasFlag(tree.OverwrittenByMove)
		if node.Local.HasSameData(node.Synced.Content) {
			unchangedCount++
		} else if (isOlder || r.State.AreAllFilesReplaced) && r.watchedEdits[node] != node.Fingerprint && r.predatesTracking(node) {
			if version, err := r.findRevertedVersion(ctx, node); err != nil {
				return nil, false, err
			} else if version != nil {
				reverted[node], isRestored = version.Content, isRestored || isOlder
			}
		}
	}
	// With a single file, a new inode is an ordinary save.
	isCopied := r.State.AreAllFilesReplaced && 2*(unchangedCount+len(reverted)) > fileCount && fileCount+r.Holds.CountPendingDeletions() > 1
	return reverted, isRestored || isCopied, nil
}

// findRevertedVersion returns the newest revision with the bytes of the local file node, or nil. It has the attributes of that file.
func (r *Detector) findRevertedVersion(ctx context.Context, node *tree.Node) (found *pastVersion, _ error) {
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
func (r *Detector) predatesTracking(node *tree.Node) bool {
	info, err := r.Volumes.StatNode(node)
	return err == nil && info.ChangeTime <= r.trackingStartTime.Add(saves.MinSettleDelay).UnixNano()
}

// findDisplacedContents returns the synced contents that have left their files. One that appears elsewhere was moved, not restored.
func (r *Detector) findDisplacedContents() map[block.Hash]bool {
	displaced := map[block.Hash]bool{}
	for node := range r.Trees.All() {
		if node.Synced != nil && (node.Local == nil || node.Local.ID != node.Synced.ID) {
			displaced[node.Synced.ID] = true
		}
	}
	return displaced
}

// listPastVersions yields the revisions of a remote file, newest first.
// If node was never synced, only those that the client can have left at its local location count: they were
// at that location, and do not precede this device's last commit of the file. A user has put any other one there.
func (r *Detector) listPastVersions(ctx context.Context, node *tree.Node) iter.Seq2[pastVersion, error] {
	return func(yield func(pastVersion, error) bool) {
		for history, err := range r.Session.ListHistory(ctx, node.FileID) {
			if err != nil && !remote.IsGone(err) {
				yield(pastVersion{}, err)
				return
			}
			for _, revision := range history.Files {
				isAtLocation := revision.ParentID == node.Local.Parent.FileID && api.FoldName(path.Base(revision.Path)) == api.FoldName(node.Local.Name)
				hasContent := !revision.ContentID.IsZero() || revision.Target != "" && node.Synced == nil && r.LostChanges.HasChange(node)
				isEligible := revision.Revision <= node.Revision && hasContent && (node.Synced != nil || isAtLocation)
				if isEligible && !yield(pastVersion{tree.ConvertContent(revision, nil), revision.Revision}, nil) || node.Synced == nil && revision.Device == r.Session.GetIdentity().Device {
					return
				}
			}
		}
	}
}

// ExcuseChange keeps a pending check from taking the local change of node for the effect of a backup.
func (r *Detector) ExcuseChange(node *tree.Node) {
	if r.State.IsRestoreCheckPending && r.LostChanges.IsResubmitted(node) {
		r.watchedEdits[node] = node.Fingerprint
	}
}

// RestartTracking follows a listing or a rewind of the synced tree.
func (r *Detector) RestartTracking() { r.trackingStartTime = r.Now() }

// maxRestoreCheckAttempts ends the wait for a directory that changes continuously.
const maxRestoreCheckAttempts = 64

// isReadyForRestoreCheck reports whether the actions that the planner allows before the check are done.
func (r *Detector) isReadyForRestoreCheck() bool {
	if !r.Jobs.IsIdle() || r.Queue.HasReadyNodes() {
		return false
	}
	r.restoreCheckAttemptCount++
	return r.Queue.IsSettled() && !r.Queue.MayRequeueDeferred() || r.restoreCheckAttemptCount > maxRestoreCheckAttempts
}

// adoptSupersededDownloads finds the installations of older versions that a crash left unrecorded. It runs before
// newer journal entries are read: after a remote deletion, such a file would pass for a local change.
func (r *Detector) adoptSupersededDownloads(ctx context.Context) error {
	for node := range r.Trees.All() {
		if node.IsDirectory() || node.Local == nil || node.Remote == nil || node.Local.Content == node.Remote.Content {
			continue
		}
		// The engine may have removed it for a move to an excluded path, so this may be an unrelated file.
		if node.Synced != nil && !node.Local.HasSameData(node.Synced.Content) && r.watchedEdits[node] != node.Fingerprint && r.Selection.IsExcluded(node) {
			r.Copies.ForceConflict(node)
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
func (r *Detector) findUnrecordedDownload(ctx context.Context, node *tree.Node) (found *pastVersion, _ error) {
	if !r.predatesTracking(node) && r.Stubs.FindHydratedList(node.Local.ID) == nil { // A hydration changes the ctime, but not the version.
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

// FindLostBases precedes a conflict of the document that has members. It reports whether it has found that
// one version of a member precedes the other. In a package or group, only lost changes are examined.
func (r *Detector) FindLostBases(ctx context.Context, members []*tree.Node) (isFound bool, _ error) {
	for _, node := range members {
		isFound = r.LostChanges.AdvanceBase(node) || isFound
	}
	if isFound {
		return true, nil
	}
	for _, node := range members {
		if node.Local == nil || node.Remote == nil || node.Local.HasSameData(node.Remote.Content) || len(members) > 1 && (node.Synced != nil || !r.LostChanges.HasChange(node)) {
			continue
		}
		if node.Synced != nil && r.LostChanges.IsResubmitted(node) { // A revision with its version precedes the fork, or AdvanceBase would have followed it.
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
