package engine

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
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

// remoteState is what the engine knows about the server besides the remote tree.
type remoteState struct {
	identity         api.Identity
	needsJournalRead bool
	offlineError     error
	retryTime        time.Time
}

// updateRemoteTree settles the pending commit and brings the remote tree up to date. It reports whether planning may follow.
func (e *Engine) updateRemoteTree(ctx context.Context) bool {
	delivered := e.takeDelivery()
	e.remote.needsJournalRead = e.remote.needsJournalRead || delivered.needsJournalRead
	if delivered.isReconnected {
		e.queue.requeueDelayed(never)
	} else if e.config.Now().Before(e.remote.retryTime) {
		return false
	}
	err := e.exchangeChanges(ctx, delivered.entries)
	if code := api.GetCode(err); code == api.CodeHistoryMismatch || code == api.CodeFutureCursor || errors.Is(err, errInconsistentJournal) {
		e.addNotice(".", "the server's history changed; nothing is deleted, and newer local files are uploaded again")
		if err = e.config.Database.ArchiveVersions(e.trees); err == nil {
			e.state.HasRemoteTree, e.state.Commit = false, nil
			err = e.exchangeChanges(ctx, nil)
		}
	}
	e.setOfflineError(err)
	return err == nil
}

func (e *Engine) setOfflineError(err error) {
	if e.remote.offlineError = err; err != nil {
		e.remote.needsJournalRead, e.remote.retryTime = true, e.config.Now().Add(offlineRetryInterval)
	}
}

func (e *Engine) exchangeChanges(ctx context.Context, pushed []api.JournalEntry) (err error) {
	if e.remote.identity.User == "" {
		if e.remote.identity, err = e.config.Server.GetIdentity(ctx); err != nil {
			return err
		}
		e.transfers.Chunking = e.remote.identity.Chunking
	}
	if !e.state.HasRemoteTree {
		e.remote.needsJournalRead, pushed = true, nil // They may belong to the former history.
		if err := e.listRemoteTree(ctx); err != nil {
			return err
		}
	}
	// The result of a commit binds file IDs, so it must precede the commit's journal entry.
	if err := e.sendPendingCommit(ctx); err != nil {
		return err
	}
	if e.state.IsAuditPending && e.state.Cursor >= e.state.CommittedSeq {
		e.remote.needsJournalRead = true
		return nil
	}
	if err := e.applyEntries(pushed); err != nil {
		return err
	}
	for e.remote.needsJournalRead || e.state.Cursor < e.state.CommittedSeq {
		cursor, _ := e.GetCursor()
		page, err := e.config.Server.ReadJournal(ctx, cursor, journalPageLength)
		if err != nil {
			return err
		}
		e.remote.needsJournalRead = page.HasMore
		if err := e.applyEntries(page.Entries); err != nil {
			return err
		}
		if err := e.saveState(); err != nil {
			return err
		}
	}
	return nil
}

// listRemoteTree replaces the remote tree with a listing. It discards the synced
// tree, so entries are matched by path and an absence on either side is no deletion.
func (e *Engine) listRemoteTree(ctx context.Context) error {
	for node := range e.trees.All() {
		if node.FileID != 0 || node.ConflictOf != 0 {
			node.ConflictOf, node.Flags = 0, node.Flags&tree.MountPoint
			e.trees.SetFileID(node, 0)
			e.trees.SetEntries(node, node.Local, nil, nil)
		}
	}
	e.state.Cursor, e.state.CommittedSeq, e.trackingStartTime = 0, 0, e.config.Now()
	for query := (client.Query{Limit: listingPageLength}); ; {
		page, err := e.config.Server.ListPage(ctx, e.config.Namespace, client.Tree, query)
		if err != nil {
			return err
		}
		for _, file := range page.Files {
			if err := e.applyFileState(file); err != nil {
				return err
			}
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			e.state.HasRemoteTree, e.state.HistoryID, e.state.Cursor = true, page.HistoryID, page.Seq
		}
		if err := e.saveState(); err != nil || e.state.HasRemoteTree {
			return err
		}
	}
}

func (e *Engine) applyEntries(entries []api.JournalEntry) error {
	for _, entry := range entries {
		if entry.Seq != e.state.Cursor+1 {
			e.remote.needsJournalRead = e.remote.needsJournalRead || entry.Seq > e.state.Cursor
			continue
		}
		for _, change := range entry.Changes {
			if err := e.applyChange(entry, change); err != nil {
				return err
			}
		}
		e.state.Cursor = entry.Seq
	}
	return nil
}

func (e *Engine) applyChange(entry api.JournalEntry, change api.Change) error {
	switch change.Op {
	case api.ChangeCreate, api.ChangeUpdate, api.ChangeMkdir, api.ChangeMove:
		if change.Op == api.ChangeMove && change.Kind == api.KindDirectory {
			e.queue.requeueSkipped()
		}
		if node := e.trees.FindByFileID(change.FileID); change.Op == api.ChangeUpdate && entry.Device != e.remote.identity.Device && node != nil && node.IsDeletedLocally() {
			// A new revision wins over the deletion even if its data is the same; see tree.OverwrittenByMove.
			node.SetFlag(tree.RewrittenRemotely, true)
		}
		return e.applyFileState(api.FileInfo{FileState: change.FileState, Revision: entry.Seq, User: entry.User, Device: entry.Device, Time: entry.Time})
	case api.ChangeDelete, api.ChangePurge:
		if node := e.trees.FindByFileID(change.FileID); node != nil && node.Remote != nil && node.ID != tree.RootID {
			for _, descendant := range slices.Backward(e.trees.ListSubtree(tree.Remote, node)) {
				e.trees.SetRemote(descendant, nil)
				e.queue.cancelDelay(descendant)
			}
		}
	case api.ChangeUnlock, api.ChangeBreakLock:
		e.queue.requeueDelayed(never)
	}
	return nil
}

// applyFileState records one entry of a listing or of the journal in the remote tree.
func (e *Engine) applyFileState(file api.FileInfo) error {
	kind, isKnownKind := localKinds[file.Kind]
	location := tree.Location{Parent: e.trees.FindByFileID(file.ParentID), Name: path.Base(file.Path)}
	if !isKnownKind || file.FileID <= api.RootID || location.Parent == nil || location.Parent.Remote == nil || api.ValidateName(location.Name) != nil {
		return fmt.Errorf("%s %q with ID %d and parent %d: %w", file.Kind, file.Path, file.FileID, file.ParentID, errInconsistentJournal)
	}
	location.Name = strings.Clone(location.Name) // Frees the rest of the path.
	node := e.trees.FindByFileID(file.FileID)
	if node == nil {
		node = e.trees.AddNode(kind)
		e.trees.SetFileID(node, file.FileID)
	}
	entry := &tree.Entry{Location: location, Content: convertContent(file, node.Remote)}
	if err := e.recordNewContent(node, entry.Content, file); err != nil {
		return err
	}
	if node.Revision = file.Revision; !node.HasFlag(tree.UnsentConflict) {
		node.ConflictOf = file.ConflictOf
	}
	e.trees.SetRemote(node, entry)
	e.queue.cancelDelay(node)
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
func (e *Engine) recordNewContent(node *tree.Node, content tree.Content, file api.FileInfo) error {
	if node.Kind != localfs.KindFile || node.Remote != nil && node.Remote.HasSameData(content) {
		return nil
	}
	if node.Remote != nil {
		e.reportSupersession(node, file)
		if err := e.config.Database.RecordSupersededVersion(node.FileID, node.Remote.Content); err != nil {
			return err
		}
	}
	if len(file.Blocks) > 0 && (node.Local == nil || !node.Local.HasSameData(content)) {
		return e.config.Database.RecordRemoteBlocks(node.ID, file.Blocks)
	}
	return nil
}
