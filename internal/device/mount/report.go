package mount

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	maxNoticeCount      = 20
	conflictListTimeout = 3 * time.Second
)

var errNotMember = errors.New("the user is no longer a member; the change is kept in this mount")

func (ns *namespace) addNotice(entryPath, message string) {
	f := ns.filesystem
	notice := status.Notice{Time: time.Now(), Path: path.Join(ns.name, entryPath), Message: message}
	f.config.Logger.Warn(message, "path", notice.Path)
	f.account.Notices = append(slices.Clone(f.account.Notices[max(0, len(f.account.Notices)-maxNoticeCount+1):]), notice)
	f.isAccountUnsaved = true
	f.checkpointSignal.notify()
}

// Flush commits the earlier changes without their delays, except those of files that are open for writing. It also retries the refused ones.
func (f *Filesystem) Flush() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, ns := range f.namespaces {
		ns.flushNumber = f.lastChangeNumber
		ns.retryBlockedChanges()
	}
}

func addItem(items *[]status.Item, count *int, entryPath, reason string) {
	if *count++; len(*items) < status.MaxItemCount {
		*items = append(*items, status.Item{Path: entryPath, Reason: reason})
	}
}

// GetProgress returns the status without conflicts, which need a request.
func (f *Filesystem) GetProgress() status.Report {
	cachedBytes, pinnedBytes := f.cache.GetUsage()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	report := status.Report{
		IsRunning: true, State: status.Synced, Notices: f.account.Notices, ConflictCopyCount: f.conflictCopyCount,
		UploadedBytes: f.uploadedBytes.Load(), DownloadedBytes: f.store.DownloadedBytes.Load(),
		Mount: &status.Mount{
			CacheDirectory: f.config.Directory, CacheLimit: f.config.CacheSize, CachedBytes: cachedBytes, PinnedBytes: pinnedBytes, RequestedBytes: f.store.QueuedBytes.Load(),
			LastChangeNumber: f.lastChangeNumber, AcknowledgedNumber: f.lastChangeNumber, SettledNumber: f.lastChangeNumber,
		},
	}
	offlineErr := f.connectionErr
	for _, name := range slices.Sorted(maps.Keys(f.namespacesByName)) {
		f.namespacesByName[name].addToReport(&report)
		offlineErr = cmp.Or(offlineErr, f.namespacesByName[name].commitErr)
	}
	arePinsComplete := true
	for _, pin := range f.account.Pins {
		state := f.pinStates[pin]
		state.Path, arePinsComplete = path.Join(f.namespaces[pin.Namespace].name, pin.Path), arePinsComplete && state.IsComplete
		report.Mount.Pins = append(report.Mount.Pins, state)
	}
	for _, items := range [][]status.Item{report.Pending, report.Blocked, report.Locked} {
		slices.SortFunc(items, func(a, b status.Item) int { return strings.Compare(a.Path, b.Path) })
	}
	switch diskErr := cmp.Or(f.diskErr, f.getStallError()); {
	case diskErr != nil:
		report.State, report.Reason = status.Paused, "the cache directory cannot be written: "+diskErr.Error()
	case offlineErr != nil:
		report.State, report.Reason = status.Offline, offlineErr.Error()
	case report.BlockedCount > 0:
		report.State = status.Blocked
	case report.PendingCount > 0 || !arePinsComplete:
		report.State = status.Pending
	}
	return report
}

func (ns *namespace) addToReport(report *status.Report) {
	report.HeldDeletionCount, report.HeldRewriteCount = report.HeldDeletionCount+ns.HeldDeletionCount, report.HeldRewriteCount+ns.HeldRewriteCount
	isHeld := ns.HeldDeletionCount > 0
	for c := range ns.queue {
		if !c.isPending() {
			continue
		}
		entryPath := c.getPath()
		if c.isNew() && c.isIgnored(entryPath) || c.isContendedLock() {
			continue
		}
		entryPath, reason, isBlocked := path.Join(ns.name, entryPath), cmp.Or(c.waitReason, "waiting for its commit"), true
		switch {
		case ns.IsRemoved:
			reason = errNotMember.Error()
		case c.blockedErr != nil:
			reason = c.blockedErr.Error()
		case isHeld && c.IsDeleted && c.Remote.Kind == api.KindDirectory:
			reason = reasonHeld
		default:
			isBlocked = reason == reasonHeld || reason == reasonIgnoredMove
		}
		number := max(c.firstNumber, 1) - 1
		if report.Mount.AcknowledgedNumber = min(report.Mount.AcknowledgedNumber, number); isBlocked {
			addItem(&report.Blocked, &report.BlockedCount, entryPath, reason)
			continue
		}
		report.Mount.SettledNumber = min(report.Mount.SettledNumber, number)
		addItem(&report.Pending, &report.PendingCount, entryPath, reason)
		if u := c.upload; len(report.Mount.Uploads) >= status.MaxItemCount || c.node == nil {
			continue
		} else if u != nil && u.attachedSize == 0 {
			report.Mount.Uploads = append(report.Mount.Uploads, status.Upload{Path: entryPath, SentBytes: u.sentBytes.Load(), Size: u.snapshot.Size})
		} else if c.node.earlyUploadCount > 0 {
			size := c.node.file.GetSummary().Size
			report.Mount.Uploads = append(report.Mount.Uploads, status.Upload{Path: entryPath, SentBytes: min(size, c.node.earlySentBytes.Load()), Size: size})
		}
	}
	for fileID := range ns.locks {
		if entryPath, isKnown := ns.getPath(fileID); isKnown {
			addItem(&report.Locked, &report.LockedCount, path.Join(ns.name, entryPath), ns.locks.CheckWritable(fileID).Error())
		}
	}
	if problem := ns.rules.Problem; problem != nil {
		report.Notices = append(slices.Clone(report.Notices), status.Notice{Time: time.Now(), Path: ns.name, Message: problem.Error()})
	}
}

// GetStatus also lists the conflicts of the namespaces that were visited since the start.
func (f *Filesystem) GetStatus() status.Report {
	report, namesByID := f.GetProgress(), map[api.NamespaceID]string{}
	f.mutex.Lock()
	for id, ns := range f.namespaces {
		if !ns.IsRemoved && f.connectionErr == nil && (!ns.lockRetryTime.IsZero() || ns.commitSignal != nil) {
			namesByID[id] = ns.name
		}
	}
	f.mutex.Unlock()
	ctx, cancel := context.WithTimeout(f.ctx, conflictListTimeout)
	defer cancel()
	for _, id := range slices.Sorted(maps.Keys(namesByID)) {
		conflicts, err := f.config.Server.ListConflicts(ctx, id)
		if err != nil {
			report.Notices = append(slices.Clone(report.Notices), status.Notice{Time: time.Now(), Path: namesByID[id], Message: "conflicts cannot be listed: " + err.Error()})
		}
		for _, conflict := range conflicts {
			addItem(&report.Conflicts, &report.ConflictCount, path.Join(namesByID[id], conflict.Copy.Path), "conflicts with "+conflict.Original.Path)
		}
	}
	return report
}

// GetSeq returns the last journal entry of a namespace that the view includes.
func (f *Filesystem) GetSeq(id api.NamespaceID) api.Seq {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if ns := f.namespaces[id]; ns != nil {
		return ns.tree.Seq()
	}
	return 0
}
