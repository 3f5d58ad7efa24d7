package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	offlineRetryInterval = time.Second
	listingPageLength    = 5000
	journalPageLength    = 1000
)

// errInconsistentJournal means that an entry does not fit the remote tree, which is then listed again.
var errInconsistentJournal = errors.New("entry does not match the remote tree")

var localKinds = map[api.Kind]localfs.Kind{
	api.KindFile: localfs.KindFile, api.KindDirectory: localfs.KindDirectory, api.KindSymlink: localfs.KindSymlink,
}

// journalFollower keeps the remote tree up to date.
type journalFollower struct {
	*syncedDirectory
	permissions *permissionKeeper
	selection   *pathSelection
	commits     *committer
	restoration *restoreDetector
}

// updateRemoteTree settles the pending commit and brings the remote tree up to date. It reports whether planning may follow.
func (f *journalFollower) updateRemoteTree(ctx context.Context) bool {
	delivered := f.takeDelivery()
	f.remote.needsJournalRead = f.remote.needsJournalRead || delivered.needsJournalRead
	if delivered.isReconnected {
		f.queue.requeueDelayed(never)
	} else if f.config.Now().Before(f.remote.retryTime) {
		return false
	}
	err := f.exchangeChanges(ctx, delivered.entries)
	switch code := api.GetCode(err); {
	case !f.state.HasRemoteTree:
	case code == api.CodeHistoryMismatch || code == api.CodeFutureCursor:
		if err = f.adoptHistory(ctx); err == nil {
			err = f.exchangeChanges(ctx, nil)
		}
	case errors.Is(err, errInconsistentJournal):
		if err = f.rewindTrees(ctx, f.state.HistoryID, 0, fork.Unknown); err == nil {
			f.addNotice(".", "the server's files were listed again, and nothing is deleted")
			err = f.exchangeChanges(ctx, nil)
		}
	}
	f.setOfflineError(err)
	return err == nil
}

var errOtherCluster = errors.New("this directory was synced with another cluster; log in to that one, or delete .tessera to upload the directory to this one")

// loadIdentity refuses another cluster, which would look like a restored one: the ID of a home namespace depends only on the user's name.
func (f *journalFollower) loadIdentity(ctx context.Context) error {
	identity, err := f.config.Server.GetIdentity(ctx)
	if err != nil {
		return err
	}
	if f.state.ClusterID = cmp.Or(f.state.ClusterID, identity.ClusterID); identity.ClusterID != "" && identity.ClusterID != f.state.ClusterID {
		return errOtherCluster
	}
	f.remote.identity, f.transfers.Chunking = identity, identity.Chunking
	return nil
}

func (f *journalFollower) exchangeChanges(ctx context.Context, pushed []api.JournalEntry) (err error) {
	if f.remote.identity.User == "" {
		if err := f.loadIdentity(ctx); err != nil {
			return err
		}
	}
	if !f.state.HasRemoteTree {
		f.remote.needsJournalRead, pushed = true, nil // They may belong to the former history.
		if err := f.listRemoteTree(ctx); err != nil {
			return err
		}
	}
	if err := cmp.Or(f.permissions.listServerLocks(ctx), f.marks.listMarks(ctx)); err != nil {
		return err
	}
	// The result of a commit binds file IDs, so it must precede the commit's journal entry.
	if err := f.commits.sendPendingCommit(ctx); err != nil {
		return err
	}
	if f.state.IsRestoreCheckPending && f.state.Cursor >= f.state.CommittedSeq {
		f.remote.needsJournalRead = true
		return nil
	}
	if err := f.applyEntries(ctx, pushed); err != nil {
		return err
	}
	for f.remote.needsJournalRead || f.state.Cursor < f.state.CommittedSeq {
		cursor, _ := f.GetCursor()
		page, err := f.config.Server.ReadJournal(ctx, cursor, journalPageLength)
		if err != nil {
			return err
		}
		f.remote.needsJournalRead = page.HasMore
		if err := f.applyEntries(ctx, page.Entries); err != nil {
			return err
		}
		if err := f.saveState(); err != nil {
			return err
		}
	}
	if err := f.describeHistory(ctx); err != nil {
		return err
	}
	if !f.remote.isRootVerified {
		return f.verifyRoot(ctx, false)
	}
	return nil
}

// listRemoteTree makes the first listing. Entries are matched by path, and an absence on either side is no deletion.
func (f *journalFollower) listRemoteTree(ctx context.Context) error {
	f.lostChanges.StartRewind(0, fork.Unknown, false).Apply() // Discards the pages of an interrupted listing.
	f.state.Locks, f.state.MarksHistoryID = nil, ""
	f.state.Cursor, f.state.CommittedSeq, f.trackingStartTime = 0, 0, f.config.Now()
	for query := (client.Query{FileID: f.config.RootID, Limit: listingPageLength}); ; {
		page, err := f.config.Server.ListPage(ctx, f.config.Namespace, client.Tree, query)
		if query.PageToken == "" && (err == nil || api.GetCode(err) == api.CodeNotFound) {
			err = cmp.Or(f.verifyRoot(ctx, f.state.HistoryID != "" && page.HistoryID != f.state.HistoryID), err)
		}
		if err != nil {
			return err
		}
		for _, file := range page.Files {
			if err := f.applyFileState(file); err != nil {
				return err
			}
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			f.state.HasRemoteTree, f.state.HistoryID, f.state.Cursor = true, page.HistoryID, page.Seq
		}
		if err := f.saveState(); err != nil || f.state.HasRemoteTree {
			return err
		}
	}
}

func (f *journalFollower) applyEntries(ctx context.Context, entries []api.JournalEntry) error {
	for _, entry := range entries {
		if entry.Seq != f.state.Cursor+1 {
			f.remote.needsJournalRead = f.remote.needsJournalRead || entry.Seq > f.state.Cursor
			continue
		}
		arrivals, err := f.listArrivals(ctx, entry)
		if err != nil {
			return err
		}
		if err := f.recordDeletedMembers(entry); err != nil {
			return err
		}
		for _, change := range entry.Changes {
			if err := f.applyChange(entry, change); err != nil {
				return err
			}
		}
		if err := f.applyArrivals(arrivals); err != nil {
			return err
		}
		f.state.Cursor, f.state.CursorTime = entry.Seq, localfs.ConvertTime(entry.Time)
	}
	return nil
}

func (f *journalFollower) applyChange(entry api.JournalEntry, change api.Change) error {
	f.accesses.isApplyingOwnEntry = entry.User == f.remote.identity.User
	defer func() { f.accesses.isApplyingOwnEntry = false }()
	if err := f.recordRemoval(entry, change); err != nil {
		return err
	}
	if change.Op == api.ChangePurge {
		f.lostChanges.ApplyPurge(change.FileID)
	}
	f.marks.applyChange(entry, change)
	change, err := f.convertChange(change)
	if err != nil {
		return err
	}
	f.predecessors.trackChange(change)
	switch change.Op {
	case api.ChangeCreate, api.ChangeUpdate, api.ChangeMkdir, api.ChangeMove:
		if change.Op == api.ChangeMove {
			if err := errors.Join(f.selection.followOnlyPaths(change), f.selection.followExclusions(change)); err != nil {
				return err
			}
		}
		if change.Op == api.ChangeMove && change.Kind == api.KindDirectory {
			f.queue.requeueSkipped()
		}
		if node := f.trees.FindByFileID(change.FileID); change.Op == api.ChangeUpdate && entry.Device != f.remote.identity.Device && node != nil && node.IsDeletedLocally() {
			// A new revision wins over the deletion even if its data is the same; see tree.OverwrittenByMove.
			node.SetFlag(tree.RewrittenRemotely, true)
		}
		file := api.FileInfo{FileState: change.FileState, Revision: entry.Seq, User: entry.User, Device: entry.Device, Time: entry.Time}
		if entry.Device == f.remote.identity.Device && (change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate) {
			return f.applyOwnChange(file)
		}
		if node := f.trees.FindByFileID(change.FileID); change.Op == api.ChangeUpdate && node != nil {
			f.lostChanges.ApplySave(node, convertContent(file, node.Remote))
		}
		return f.applyFileState(file)
	case api.ChangeDelete, api.ChangePurge:
		if node := f.trees.FindByFileID(change.FileID); node != nil && node.Remote != nil && node.ID != tree.RootID {
			for _, descendant := range slices.Backward(f.trees.ListSubtree(tree.Remote, node)) {
				if change.Op == api.ChangeDelete {
					f.lostChanges.ApplyDeletion(descendant)
				}
				f.trees.SetRemote(descendant, nil)
				f.queue.cancelDelay(descendant)
			}
		}
	case api.ChangeLock, api.ChangeUnlock, api.ChangeBreakLock:
		f.permissions.applyLockChange(entry, change)
	}
	return nil
}

// applyFileState records one entry of a listing or of the journal in the remote tree.
func (f *journalFollower) applyFileState(file api.FileInfo) error {
	listed, isValid := f.convertListedFile(file)
	location := tree.Location{Parent: f.trees.FindByFileID(file.ParentID), Name: listed.Name}
	if !isValid || location.Parent == nil || location.Parent.Remote == nil {
		return newInconsistencyError(file)
	}
	entry := &tree.Entry{Location: location, Content: listed.Content}
	node := f.trees.FindByFileID(file.FileID)
	if node == nil {
		if node = f.lostChanges.FindCreatedNode(listed.Kind, entry); node == nil {
			node = f.trees.AddNode(listed.Kind)
		}
		node.SetFlag(tree.UnsentConflict, false)
		f.trees.SetFileID(node, file.FileID)
	}
	if err := f.recordNewContent(node, entry.Content, file); err != nil {
		return err
	}
	isResolved := node.HasFlag(tree.OwnConflictCopy) && !node.HasFlag(tree.UnsentConflict) && node.ConflictOf != 0 && file.ConflictOf == 0
	if isResolved && node.Local != nil { // A pending losing save must not replace the version that a user has chosen to keep.
		for _, member := range f.trees.ListSubtree(tree.Local, node) {
			if member.IsRewritten() {
				f.handleFailure(member, f.discardBase(member))
			}
		}
	}
	if node.Revision = file.Revision; !node.HasFlag(tree.UnsentConflict) {
		node.ConflictOf = file.ConflictOf
	}
	f.state.CursorTime = max(f.state.CursorTime, localfs.ConvertTime(file.Time))
	f.trees.SetRemote(node, entry)
	f.lostChanges.AdvanceBase(node)
	f.queue.cancelDelay(node)
	f.retryKeptDirectories(location)
	return nil
}

func convertContent(file api.FileInfo, previous *tree.Entry) tree.Content {
	switch file.Kind {
	case api.KindDirectory:
		return tree.Content{}
	case api.KindSymlink:
		return tree.Content{Target: file.Target}
	}
	content := tree.Content{ID: file.ContentID, Size: file.Size, IsExecutable: file.IsExecutable}
	switch {
	case !file.ModifiedTime.IsZero():
		content.ModifiedTime = localfs.ConvertTime(file.ModifiedTime)
	case previous != nil && previous.HasSameData(content):
		content.ModifiedTime = previous.ModifiedTime
	default:
		content.ModifiedTime = localfs.ConvertTime(file.Time)
	}
	return content
}

// recordNewContent stores the hints that a change of a remote file's data provides.
func (f *journalFollower) recordNewContent(node *tree.Node, content tree.Content, file api.FileInfo) error {
	if node.IsDirectory() || node.Remote != nil && node.Remote.HasSameData(content) {
		return nil
	}
	if node.Remote != nil {
		f.reportSupersession(node, file)
		if err := f.config.Database.RecordSupersededVersion(node.FileID, node.Remote.Content); err != nil {
			return err
		}
	}
	if node.HasFlag(tree.AuthoredHere) {
		if err := f.config.Database.RecordCommitTime(node.FileID, localfs.ConvertTime(file.Time)); err != nil {
			return err
		}
	}
	if len(file.Blocks) > 0 && (node.Local == nil || !node.Local.HasSameData(content)) {
		return f.config.Database.RecordRemoteBlocks(node.ID, file.Blocks)
	}
	return nil
}

// reportSupersession tells the author when another device replaces a recent save. An application
// that holds neither a descriptor nor a lock file may have saved over it without having loaded it.
func (f *journalFollower) reportSupersession(node *tree.Node, replacement api.FileInfo) {
	if !node.HasFlag(tree.AuthoredHere) || node.Synced != nil && node.Synced.ID == replacement.ContentID {
		return
	}
	node.SetFlag(tree.AuthoredHere, false)
	if replacement.Time.Sub(time.Unix(0, cmp.Or(f.config.Database.FindCommitTime(node.FileID), node.Remote.ModifiedTime))) < supersessionWindow {
		f.addNotice(replacement.Path, fmt.Sprintf("%s saved a newer revision; tessera log has yours, which it superseded", replacement.User))
	}
}
