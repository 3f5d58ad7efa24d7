// Package follower keeps the remote tree equal to the namespace at the cursor, from a listing and then from the journal.
// It applies entries in order and without gaps. After a change of history it rewinds through package fork, and deletes nothing.
package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/checkpoint"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/commits"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/marks"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/permissions"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/selection"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// errInconsistentJournal means that an entry does not fit the remote tree, which is then listed again.
var errInconsistentJournal = errors.New("entry does not match the remote tree")

// errScanPending ends a step early, because the next entry needs the local changes that were made since the scan of that step.
var errScanPending = errors.New("the local tree lacks requested scans")

// maxPushDelay bounds the wait for the watch stream to deliver this device's commit, which spares a read of the journal and its round trip.
const maxPushDelay = 25 * time.Millisecond

var localKinds = map[api.Kind]localfs.Kind{
	api.KindFile: localfs.KindFile, api.KindDirectory: localfs.KindDirectory, api.KindSymlink: localfs.KindSymlink,
}

// Follower keeps the remote tree up to date.
type Follower struct {
	Trees        *tree.Tree
	State        *statedb.State
	Transfers    *transfer.Manager
	LostChanges  *fork.Tracker
	Inbox        *inbox.Inbox
	Queue        *workqueue.Queue
	Store        *checkpoint.Store
	Session      *remote.Session
	Selection    *selection.Selection
	Copies       interface{ ForceConflict(node *tree.Node) }
	Predecessors interface{ TrackChange(change api.Change) }
	Marks        *marks.Table
	Commits      *commits.Queue
	Listings     *listings.Tracker
	Disk         interface{ DeleteLocal(node *tree.Node) error }
	Permissions  *permissions.Keeper
	Resolutions  interface{ SetOwnEntry(isOwnEntry bool) }
	Database     *statedb.Database
	StoreRootID  func(api.FileID) error
	RootID       api.FileID
	Restoration  interface {
		ExcuseChange(node *tree.Node)
		RestartTracking()
	}
	// IsConcurrent lets the listings of several directories overlap. Without it the follower is deterministic.
	IsConcurrent bool

	isRootVerified bool
	// hasProjectRules means that State.ProjectPatterns is current. projectRulesID is the file from which it was read.
	hasProjectRules bool
	projectRulesID  api.FileID
	// postponedSeq is the last entry that has caused errScanPending. Each does so once, so that continuous writes cannot stop the journal.
	postponedSeq api.Seq
	// scanWaitTime is when removeUnlistedDirectories began to return errScanPending, or zero.
	scanWaitTime time.Time
}

// UpdateRemoteTree settles the pending commit and brings the remote tree up to date. It reports whether planning may follow.
func (f *Follower) UpdateRemoteTree(ctx context.Context) bool {
	delivered := f.Inbox.TakeDelivery()
	if delivered.NeedsJournalRead {
		f.Session.RequestJournalRead()
	}
	if delivered.IsReconnected {
		f.Queue.HandleReconnection()
	} else if !f.Session.IsRetryDue() {
		return false
	}
	err := f.exchangeChanges(ctx, delivered.Entries)
	switch code := api.GetCode(err); {
	case !f.State.HasRemoteTree:
	case code == api.CodeHistoryMismatch || code == api.CodeFutureCursor:
		if err = f.adoptHistory(ctx); err == nil {
			err = f.exchangeChanges(ctx, nil)
		}
	case errors.Is(err, errInconsistentJournal):
		if err = f.rewindTrees(ctx, f.State.HistoryID, 0, fork.Unknown); err == nil {
			f.Store.AddNotice(".", "the server's files were listed again, and nothing is deleted")
			err = f.exchangeChanges(ctx, nil)
		}
	}
	if errors.Is(err, errScanPending) {
		f.Session.SetOfflineError(nil)
		return false
	}
	f.Session.SetOfflineError(err)
	return err == nil
}

func (f *Follower) exchangeChanges(ctx context.Context, pushed []api.JournalEntry) (err error) {
	if f.Session.GetIdentity().User == "" {
		if err := f.Session.LoadIdentity(ctx); err != nil {
			return err
		}
		f.Transfers.Chunking = f.Session.GetIdentity().Chunking
	}
	if !f.State.HasRemoteTree {
		f.Session.RequestJournalRead()
		pushed = nil // They may belong to the former history.
		if err := f.listRemoteTree(ctx); err != nil {
			return err
		}
	}
	if err := cmp.Or(f.Permissions.ListServerLocks(ctx), f.Marks.ListMarks(ctx)); err != nil {
		return err
	}
	// The result of a commit binds file IDs, so it must precede the commit's journal entry.
	hasCommit, startTime := f.State.Commit != nil, f.Session.Now()
	if err := f.Commits.SendPendingCommit(ctx); err != nil {
		return err
	}
	if hasCommit && !f.Session.NeedsJournalRead() && f.State.Cursor < f.State.CommittedSeq {
		timeout := min(f.Session.Now().Sub(startTime)/2, maxPushDelay)
		pushed = append(pushed, f.Inbox.AwaitEntries(f.State.Cursor, f.State.CommittedSeq, timeout)...)
	}
	if f.State.IsRestoreCheckPending && f.State.Cursor >= f.State.CommittedSeq {
		f.Session.RequestJournalRead()
		return f.listDueDirectories(ctx)
	}
	f.Listings.UpdateRescue()
	if err := f.applyEntries(ctx, pushed); err != nil {
		return err
	}
	for !f.Listings.IsRescuing() && (f.Session.NeedsJournalRead() || f.State.Cursor < f.State.CommittedSeq) {
		entries, err := f.Session.ReadJournal(ctx)
		if err != nil {
			return err
		}
		if err := f.applyEntries(ctx, entries); err != nil {
			return err
		}
		if err := f.Store.SaveState(); err != nil {
			return err
		}
	}
	if err := f.describeHistory(ctx); err != nil {
		return err
	}
	if !f.isRootVerified {
		if err := f.verifyRoot(ctx, false); err != nil {
			return err
		}
	}
	if err := f.updateProjectRules(ctx); err != nil {
		return err
	}
	return f.listDueDirectories(ctx)
}

// restartHistory makes the other components drop what they knew about the journal up to the former cursor.
func (f *Follower) restartHistory() {
	f.hasProjectRules = false
	f.Permissions.DiscardLocks()
	f.Marks.DiscardListing()
	f.Commits.ForgetCommittedSeq()
	f.Restoration.RestartTracking()
}

func (f *Follower) applyEntries(ctx context.Context, entries []api.JournalEntry) error {
	for _, entry := range entries {
		if entry.Seq != f.State.Cursor+1 {
			if entry.Seq > f.State.Cursor {
				f.Session.RequestJournalRead()
			}
			continue
		}
		if isWaiting, err := f.rescueMovedDirectories(ctx, entry); isWaiting || err != nil {
			f.Session.RequestJournalRead()
			return err
		}
		destinations, err := f.listDestinations(ctx, entry)
		if err != nil {
			return err
		}
		if err := f.removeUnlistedDirectories(entry); err != nil {
			return err
		}
		if err := f.recordDeletedMembers(entry); err != nil {
			return err
		}
		for _, change := range entry.Changes {
			if err := f.applyChange(entry, change, destinations); err != nil {
				return err
			}
		}
		f.State.Cursor, f.State.CursorTime = entry.Seq, localfs.ConvertTime(entry.Time)
	}
	return nil
}

func (f *Follower) applyChange(entry api.JournalEntry, change api.Change, destinations map[api.FileID]bool) error {
	f.Resolutions.SetOwnEntry(entry.User == f.Session.GetIdentity().User)
	defer f.Resolutions.SetOwnEntry(false)
	if err := f.recordRemoval(entry, change); err != nil {
		return err
	}
	if change.Op == api.ChangePurge {
		f.LostChanges.ApplyPurge(change.FileID)
		f.Transfers.EvictPurgedFiles(change.FileID)
	}
	f.Marks.ApplyChange(entry, change)
	f.trackProjectRules(change)
	change, err := f.convertChange(change, destinations)
	if err != nil {
		return err
	}
	f.Predecessors.TrackChange(change)
	switch change.Op {
	case api.ChangeCreate, api.ChangeUpdate, api.ChangeMkdir, api.ChangeMove:
		if change.Op == api.ChangeMove {
			if err := errors.Join(f.Selection.FollowOnlyPaths(change), f.Selection.FollowExclusions(change)); err != nil {
				return err
			}
		}
		if change.Op == api.ChangeMove && change.Kind == api.KindDirectory {
			f.Queue.RequeueSkipped()
			f.Listings.RequestSweep()
		}
		if node := f.Trees.FindByFileID(change.FileID); change.Op == api.ChangeUpdate && entry.Device != f.Session.GetIdentity().Device && node != nil && node.IsDeletedLocally() {
			// A new revision wins over the deletion even if its data is the same; see tree.OverwrittenByMove.
			node.SetFlag(tree.RewrittenRemotely, true)
		}
		file := api.FileInfo{FileState: change.FileState, Revision: entry.Seq, User: entry.User, Device: entry.Device, Time: entry.Time}
		if entry.Device == f.Session.GetIdentity().Device && (change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate) {
			return f.applyOwnChange(file)
		}
		if node := f.Trees.FindByFileID(change.FileID); change.Op == api.ChangeUpdate && node != nil {
			f.LostChanges.ApplySave(node, tree.ConvertContent(file, node.Remote))
		}
		return f.applyFileState(file, change.Op == api.ChangeMkdir)
	case api.ChangeDelete, api.ChangePurge:
		if node := f.Trees.FindByFileID(change.FileID); node != nil && node.Remote != nil && node.ID != tree.RootID {
			for _, descendant := range slices.Backward(f.Trees.ListSubtree(tree.Remote, node)) {
				if change.Op == api.ChangeDelete {
					f.LostChanges.ApplyDeletion(descendant)
				}
				f.Trees.SetRemote(descendant, nil)
				f.Queue.CancelDelay(descendant)
			}
		}
	case api.ChangeLock, api.ChangeUnlock, api.ChangeBreakLock:
		f.Permissions.ApplyLockChange(entry, change)
	}
	return nil
}

// applyFileState records one entry of a listing or of the journal in the remote tree.
// A directory that is new there is unlisted, unless isEmpty and this device uses it: the journal then has all its children.
func (f *Follower) applyFileState(file api.FileInfo, isEmpty bool) error {
	listed, isValid := f.convertListedFile(file)
	location := tree.Location{Parent: f.Trees.FindByFileID(file.ParentID), Name: listed.Name}
	if !isValid || location.Parent == nil || location.Parent.Remote == nil {
		return newInconsistencyError(file)
	}
	entry := &tree.Entry{Location: location, Content: listed.Content}
	node := f.Trees.FindByFileID(file.FileID)
	if node == nil {
		if node = f.LostChanges.FindCreatedNode(listed.Kind, entry); node == nil {
			node = f.Trees.AddNode(listed.Kind)
		}
		node.SetFlag(tree.UnsentConflict, false)
		f.Trees.SetFileID(node, file.FileID)
	}
	if err := f.recordNewContent(node, entry.Content, file); err != nil {
		return err
	}
	isResolved := node.HasFlag(tree.OwnConflictCopy) && !node.HasFlag(tree.UnsentConflict) && node.ConflictOf != 0 && file.ConflictOf == 0
	if isResolved && node.Local != nil { // A pending losing save must not replace the version that a user has chosen to keep.
		for _, member := range f.Trees.ListSubtree(tree.Local, node) {
			if member.IsRewritten() {
				f.Copies.ForceConflict(member)
			}
		}
	}
	if node.Revision = file.Revision; !node.HasFlag(tree.UnsentConflict) {
		node.ConflictOf = file.ConflictOf
	}
	f.State.CursorTime = max(f.State.CursorTime, localfs.ConvertTime(file.Time))
	isArrival := node.Remote == nil
	if f.Trees.SetRemote(node, entry); isArrival {
		f.Permissions.TrackArrival(node.FileID)
	}
	if isArrival && node.IsDirectory() && (!isEmpty || node.Local == nil && !f.Listings.IsUsed(node)) {
		f.Listings.MarkUnlisted(node)
	}
	f.LostChanges.AdvanceBase(node)
	f.Queue.CancelDelay(node)
	f.Selection.RetryKeptDirectories(location)
	return nil
}

// recordNewContent stores the hints that a change of a remote file's data provides.
func (f *Follower) recordNewContent(node *tree.Node, content tree.Content, file api.FileInfo) error {
	if node.IsDirectory() || node.Remote != nil && node.Remote.HasSameData(content) {
		return nil
	}
	if node.Remote != nil {
		f.reportSupersession(node, file)
		if err := f.Database.RecordSupersededVersion(node.FileID, node.Remote.Content); err != nil {
			return err
		}
	}
	if node.HasFlag(tree.AuthoredHere) {
		if err := f.Database.RecordCommitTime(node.FileID, localfs.ConvertTime(file.Time)); err != nil {
			return err
		}
	}
	if len(file.Blocks) > 0 && (node.Local == nil || !node.Local.HasSameData(content)) {
		return f.Database.RecordRemoteBlocks(node.ID, file.Blocks)
	}
	return nil
}

// supersessionWindow is how long after a save another editor may still have had the previous version open.
const supersessionWindow = 24 * time.Hour

// reportSupersession tells the author when another device replaces a recent save. An application
// that holds neither a descriptor nor a lock file may have saved over it without having loaded it.
func (f *Follower) reportSupersession(node *tree.Node, replacement api.FileInfo) {
	if !node.HasFlag(tree.AuthoredHere) || node.Synced != nil && node.Synced.ID == replacement.ContentID {
		return
	}
	node.SetFlag(tree.AuthoredHere, false)
	if replacement.Time.Sub(time.Unix(0, cmp.Or(f.Database.FindCommitTime(node.FileID), node.Remote.ModifiedTime))) < supersessionWindow {
		f.Store.AddNotice(replacement.Path, fmt.Sprintf("%s saved a newer revision; tessera log has yours, which it superseded", replacement.User))
	}
}

// applyOwnChange is applyFileState for a new revision by this device.
func (f *Follower) applyOwnChange(file api.FileInfo) error {
	var baseRevision api.Seq
	saved := f.Trees.FindByFileID(file.FileID)
	if saved != nil {
		baseRevision = saved.Revision
	} else if parent := f.Trees.FindByFileID(file.ParentID); parent != nil {
		saved = f.Trees.FindChild(tree.Local, tree.Location{Parent: parent, Name: path.Base(file.Path)})
	}
	if err := f.applyFileState(file, false); err != nil || saved == nil {
		return err
	}
	node := f.Trees.FindByFileID(file.FileID)
	if isAcknowledged := node.Synced != nil && node.Synced.Content == node.Remote.Content; !isAcknowledged && (node.Synced != nil || saved.Synced == nil && saved != node) &&
		f.Database.IsRefusedSave(saved.ID, baseRevision, node.Remote.Content) {
		node.SetFlag(tree.AuthoredHere, true)
		f.Trees.SetSynced(node, cmp.Or(node.Synced, node.Remote).WithContent(node.Remote.Content)) // The planner binds a new file to it.
	}
	return nil
}

// The deletions and moves in the journal are stored as hints, for a restore of the device or of the cluster.

// recordRemoval runs before change, which is not yet converted for a subdirectory, is applied.
func (f *Follower) recordRemoval(entry api.JournalEntry, change api.Change) error {
	root, isMove := f.Trees.FindByFileID(change.FileID), change.Op == api.ChangeMove
	if root == nil || root.Remote == nil || root.ID == tree.RootID || !isMove && change.Op != api.ChangeDelete && change.Op != api.ChangePurge {
		return nil
	}
	removed, removalTime := []*tree.Node{root}, localfs.ConvertTime(entry.Time)
	if !isMove {
		removed = f.Trees.ListSubtree(tree.Remote, root)
	}
	for _, node := range removed {
		if err := f.Database.RecordVacancy(node.Remote.Parent.FileID, node.Remote.Name, statedb.NewVacancy(node, removalTime)); err != nil {
			return err
		}
		if !isMove && !node.IsDirectory() {
			if err := f.Database.RecordSupersededVersion(node.FileID, node.Remote.Content); err != nil {
				return err
			}
		}
	}
	return nil
}

// locateRemoteDocument returns the location of the package or primary file to which the remote entry at location belongs.
func locateRemoteDocument(location tree.Location) tree.Location {
	if root := tree.FindPackage(tree.Remote, location.Parent); root != nil {
		return root.Remote.Location
	}
	return tree.Location{Parent: location.Parent, Name: companions.GetPrimaryName(location.Name)}
}

// recordDeletedMembers runs before the changes of entry are applied. A commit that deletes part of a package or group
// and writes another part is one save, as is one that replaces a package. No move to another namespace looks like that.
func (f *Follower) recordDeletedMembers(entry api.JournalEntry) error {
	deletedByDocument := map[tree.Location][]*tree.Node{}
	for _, change := range entry.Changes {
		if node := f.Trees.FindByFileID(change.FileID); change.Op == api.ChangeDelete && node != nil && node.Remote != nil && node.ID != tree.RootID {
			if document := locateRemoteDocument(node.Remote.Location); document != node.Remote.Location || tree.FindPackage(tree.Remote, node) == node {
				deletedByDocument[document] = append(deletedByDocument[document], f.Trees.ListSubtree(tree.Remote, node)...)
			}
		}
	}
	for _, change := range entry.Changes {
		parent := f.Trees.FindByFileID(change.ParentID)
		if len(deletedByDocument) == 0 || parent == nil || parent.Remote == nil {
			continue
		}
		document := locateRemoteDocument(tree.Location{Parent: parent, Name: path.Base(change.Path)})
		deleted := deletedByDocument[document]
		isReplacement := change.Op == api.ChangeMove && len(deleted) > 0 && deleted[0].Remote.Location == document
		if change.Op != api.ChangeCreate && change.Op != api.ChangeUpdate && !isReplacement {
			continue
		}
		for _, node := range deleted {
			if err := f.Database.RecordDeletedMember(node); err != nil {
				return err
			}
		}
		delete(deletedByDocument, document)
	}
	return nil
}
