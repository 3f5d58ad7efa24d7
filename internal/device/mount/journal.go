package mount

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/locks"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

var errJournalGap = errors.New("the journal continues after the cached tree's seq")

// followNamespaces watches every namespace, and starts again when their list changes.
func (f *Filesystem) followNamespaces() {
	for f.ctx.Err() == nil {
		ctx, cancel := context.WithCancel(f.ctx)
		var watches sync.WaitGroup
		var hasFailed bool
		for cursors := range slices.Chunk(f.listCursors(), api.MaxCursorsPerWatch) {
			watches.Go(func() {
				// Only single saves of a few KiB are pushed. They cost little if unread, and otherwise save a round trip.
				err := f.config.Server.Watch(ctx, cursors, client.WatchHandler{OnEntries: f.receiveEntries, OnConnectionChange: f.setConnectionError, WillDownload: true})
				if ctx.Err() == nil {
					f.setConnectionError(err)
					f.mutex.Lock()
					hasFailed = true
					f.mutex.Unlock()
					cancel()
				}
			})
		}
		for ticker := time.NewTicker(refreshInterval); ctx.Err() == nil; {
			select {
			case <-ticker.C:
				_ = f.refreshNamespaces(ctx, true) // The watch reports an outage.
			case <-f.refreshSignal:
				cancel()
			case <-ctx.Done():
			}
		}
		cancel()
		// A watch ends when a membership, the history or the token does.
		if watches.Wait(); hasFailed && f.waitForSignal(nil, f.config.RetryDelay) {
			_ = f.refreshNamespaces(f.ctx, true) // The next watch reports the cause.
		}
	}
}

func (f *Filesystem) listCursors() (cursors []api.Cursor) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	select {
	case <-f.refreshSignal:
	default:
	}
	for _, ns := range f.namespaces {
		if !ns.IsRemoved {
			cursors = append(cursors, ns.getCursor())
		}
	}
	return cursors
}

func (f *Filesystem) setConnectionError(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.connectionErr != nil && err == nil {
		f.pinSignal.notify()
	}
	f.connectionErr = err
}

func (f *Filesystem) receiveEntries(event api.WatchEvent) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.refreshSignal) > 0 { // The stream may belong to a former history.
		return errJournalGap
	}
	return f.namespaces[event.Namespace].addEntries(event.Entries)
}

// addEntries skips the entries that are known, because catchUp and the watch overlap.
func (ns *namespace) addEntries(entries []api.JournalEntry) error {
	defer ns.applyBacklog()
	for _, entry := range entries {
		if nextSeq := ns.tree.Seq() + api.Seq(len(ns.backlog)) + 1; entry.Seq > nextSeq {
			return errJournalGap
		} else if entry.Seq == nextSeq {
			ns.backlog = append(ns.backlog, entry)
		}
	}
	return nil
}

// catchUp reads the journal to its end. The caller does not hold the mutex.
func (ns *namespace) catchUp(ctx context.Context) error {
	f := ns.filesystem
	for {
		f.mutex.Lock()
		cursor := ns.getCursor()
		cursor.Seq += api.Seq(len(ns.backlog))
		f.mutex.Unlock()
		page, err := f.config.Server.ReadJournal(ctx, cursor, 0)
		f.mutex.Lock()
		if err == nil && cursor.HistoryID == ns.Info.HistoryID {
			err = ns.addEntries(page.Entries)
		}
		f.mutex.Unlock()
		if err != nil || !page.HasMore {
			return err
		}
	}
}

func (ns *namespace) applyBacklog() {
	f := ns.filesystem
	isTracked := func(fileID api.FileID) bool { return ns.nodes[fileID] != nil || ns.changes[fileID] != nil }
	for len(ns.backlog) > 0 && (ns.intent == nil || ns.backlog[0].Device != f.account.Identity.Device) {
		entry := ns.backlog[0]
		ns.backlog = ns.backlog[1:]
		for _, update := range ns.tree.ApplyEntry(entry, isTracked) {
			ns.applyUpdate(update, entry)
		}
		ns.applyLockChanges(entry)
		ns.recordForeignChanges(entry)
		f.wakePinsIfAffected(ns, entry)
	}
	if len(ns.queue) > 0 {
		ns.wakeCommitter()
	}
}

// applyUpdate tells the nodes and the kernel of a change that the overlay does not hide.
func (ns *namespace) applyUpdate(update listings.Update, entry api.JournalEntry) {
	f, fileID := ns.filesystem, max(update.Old.FileID, update.New.FileID)
	if update.New.FileID == 0 && len(ns.links[fileID]) > 0 {
		ns.rescueIgnoredChildren(fileID)
	}
	isMoved := update.Old.ParentID != update.New.ParentID || update.Old.Name != update.New.Name
	if isMoved && update.Old.FileID == update.New.FileID && entry.Device != f.account.Identity.Device {
		ns.tree.SetAnnotation(annotationForeignMove, fileID, entry.Seq)
	}
	if ns.changes[fileID] != nil {
		return
	}
	for _, state := range [...]listings.Entry{update.Old, update.New} {
		if parent := ns.nodes[state.ParentID]; parent != nil {
			if isMoved {
				parent.attributes.ModifiedTime = entry.Time
			}
			f.invalidate(parent, state.Name)
		}
	}
	if target := ns.nodes[fileID]; target != nil {
		ns.refreshNode(target, update.New, entry.Seq-1)
	}
}

// refreshNode gives a node without a change the attributes of entry, or supersedes it as of lastSeq if entry has other content.
func (ns *namespace) refreshNode(target *node, entry listings.Entry, lastSeq api.Seq) bool {
	if !target.entry.HasSameContent(entry) {
		delete(ns.nodes, target.key)
		target.lastSeq = lastSeq
		return false
	}
	if target.entry.Revision != entry.Revision && entry.Kind != api.KindDirectory {
		target.attributes = entry.Attributes
		ns.filesystem.invalidate(target, "")
	}
	target.entry = entry
	return true
}

func (ns *namespace) applyLockChanges(entry api.JournalEntry) {
	if ns.lockBacklog != nil {
		ns.lockBacklog = append(ns.lockBacklog, entry)
	}
	if ns.locks == nil {
		return
	}
	for _, change := range entry.Changes {
		formerHolder := ns.locks.ApplyChange(change, entry.User, ns.filesystem.account.Identity.User)
		if formerHolder != "" {
			ns.retryBlockedChanges()
		}
		if formerHolder != "" || change.Op == api.ChangeLock {
			ns.filesystem.invalidate(ns.nodes[change.FileID], "")
		}
	}
}

// waitForLocks lets the first lookups in a namespace show locked files as read-only. The caller does not hold the mutex.
func (f *Filesystem) waitForLocks(directoryID NodeID) (hasWaited bool) {
	var done chan struct{}
	f.mutex.Lock()
	if directory := f.nodes[directoryID]; directory != nil && directory.ns != nil {
		if directory.ns.startLockListing(); directory.ns.lockBacklog != nil && directory.ns.lockRetryTime.IsZero() && f.connectionErr == nil {
			done = directory.ns.lockListingDone
		}
	}
	f.mutex.Unlock()
	return done != nil && f.waitForSignal(done, startTimeout)
}

// startLockListing lists the locks in the background unless they are known. The server enforces them in any case.
func (ns *namespace) startLockListing() {
	f := ns.filesystem
	if ns.locks != nil || ns.lockBacklog != nil || time.Now().Before(ns.lockRetryTime) {
		return
	}
	done := make(chan struct{})
	ns.lockBacklog, ns.lockListingDone = []api.JournalEntry{}, done
	id, historyNumber := ns.Info.ID, ns.historyNumber
	f.startTask(func() {
		defer close(done)
		listing, err := f.config.Server.ListLocks(f.ctx, id)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		entries := ns.lockBacklog
		if ns.lockBacklog, ns.lockRetryTime = nil, time.Now().Add(f.config.RetryDelay); err != nil || historyNumber != ns.historyNumber {
			return
		}
		ns.locks = locks.NewTable(listing, f.account.Identity.User)
		for _, entry := range entries {
			ns.applyLockChanges(entry)
		}
		for fileID := range ns.locks {
			f.invalidate(ns.nodes[fileID], "")
		}
	})
}
