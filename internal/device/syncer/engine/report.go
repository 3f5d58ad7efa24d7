package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	noticeLifetime = 7 * 24 * time.Hour
	// supersessionWindow is how long after a save another editor may still have had the previous version open.
	supersessionWindow = 24 * time.Hour
)

// reporter describes the state of the other components for status.
type reporter struct {
	*syncedDirectory
	usage       *usageMonitor
	holds       *changeGuard
	permissions *permissionKeeper
	jobs        *jobScheduler
	copies      *copyRegistry
	uploads     *uploader
	local       *localObserver

	// deselectedEdits is the last result of the scanner, and nextVerificationCount the one that outdates it.
	deselectedEdits       []scanner.DeselectedEdit
	nextVerificationCount int
}

func (r *reporter) buildOfflineReport() (status.Report, error) {
	r.state.IsRestoreCheckPending, r.remote.needsJournalRead = false, false
	err := r.local.scanChanges()
	return r.buildReport(), err
}

func (r *reporter) buildReport() status.Report {
	report := status.Report{
		Namespace: r.config.Namespace, Cursor: r.state.Cursor, ExcludedPaths: r.config.ExcludedPaths, OnlyPaths: r.config.OnlyPaths,
		HeldDeletionCount: r.holds.countHeldDeletions(), HeldRewriteCount: r.holds.countHeldRewrites(), ConflictCopyCount: r.copies.createdCount,
		UploadedBytes: r.transfers.UploadedBytes.Load(), DownloadedBytes: r.transfers.DownloadedBytes.Load(),
	}
	isWaiting := r.findWaitingMembers()
	for node := range r.trees.All() {
		if node.Local != nil {
			report.EntryCount++
		}
		if !node.IsInSync() && (node.Local != nil || node.Remote != nil) && !r.usage.isContendedLock(node) && !isWaiting[node] {
			r.reportUnsyncedNode(&report, node)
		} else if node.IsVerificationDue() {
			addItem(&report.Pending, &report.PendingCount, node, "to be verified after a crash, reboot or remount")
		}
	}
	for path, problem := range r.scanner.ListProblems() {
		addPathItem(&report.Blocked, &report.BlockedCount, path, problem.Error())
	}
	for _, node := range tree.ListSortedNodes(r.copies.linkedNodes) {
		addItem(&report.Conflicts, &report.ConflictCount, node, r.copies.describeConflict(node))
	}
	r.marks.reportMarks(&report)
	r.permissions.reportServerLocks(&report)
	r.reportDeselectedEdits(&report)
	r.reportRetainedFiles(&report)
	for _, items := range [][]status.Item{report.Locked, report.Pending, report.Blocked, report.Conflicts} {
		slices.SortFunc(items, func(left, right status.Item) int { return cmp.Compare(left.Path, right.Path) })
	}
	report.Notices = slices.DeleteFunc(slices.Clone(r.state.Notices), func(notice status.Notice) bool {
		return r.config.Now().Sub(notice.Time) > noticeLifetime
	})
	report.State, report.Reason = r.summarizeReport(report)
	return report
}

// reportDeselectedEdits walks the deselected entries only when the result decides the state: they may be far more than the synced ones.
func (r *reporter) reportDeselectedEdits(report *status.Report) {
	isBlocking := func(edit scanner.DeselectedEdit) bool { return !edit.IsExcluded }
	isOutdated := r.local.verificationCount >= r.nextVerificationCount || slices.ContainsFunc(r.deselectedEdits, isBlocking)
	if state, _ := r.summarizeReport(*report); isOutdated && (state == status.Synced || state == status.Blocked) {
		r.deselectedEdits, r.nextVerificationCount = r.scanner.ListDeselectedEdits(), r.local.verificationCount+1
	}
	for _, edit := range r.deselectedEdits {
		if isBlocking(edit) {
			addPathItem(&report.Blocked, &report.BlockedCount, edit.Path, "changed here after --only stopped selecting it; select it again to upload it, or --exclude it")
		} else {
			addPathItem(&report.LocalOnly, &report.LocalOnlyCount, edit.Path, "changed here, and is not uploaded because it is excluded")
		}
	}
}

func addItem(items *[]status.Item, count *int, node *tree.Node, reason string) {
	if *count++; len(*items) < status.MaxItemCount {
		*items = append(*items, status.Item{Path: node.GetDisplayPath(), Reason: reason})
	}
}

func addPathItem(items *[]status.Item, count *int, path, reason string) {
	if *count++; len(*items) < status.MaxItemCount {
		*items = append(*items, status.Item{Path: path, Reason: reason})
	}
}

func (r *reporter) reportUnsyncedNode(report *status.Report, node *tree.Node) {
	if node.Local == nil {
		remotePath := node.GetPath(tree.Remote)
		if r.scanner.IsIgnored(remotePath, node.IsDirectory()) {
			return
		}
		if err := r.validateLocalPath(remotePath); err != nil {
			addItem(&report.Blocked, &report.BlockedCount, node, err.Error())
			return
		}
	}
	if blocked := r.findBlockedRemoval(node); blocked != nil && blocked != node {
		if blocked.IsInSync() { // Otherwise it has an item of its own.
			addItem(&report.Blocked, &report.BlockedCount, blocked, r.queue.delays[blocked].reason)
		}
		return
	}
	reason := "changed on the server"
	switch pending := r.queue.delays[node]; {
	case pending != nil && pending.class == delayBlocked:
		addItem(&report.Blocked, &report.BlockedCount, node, pending.reason)
		return
	case r.isBlocked(node.FindDocument()):
		addItem(&report.Blocked, &report.BlockedCount, node, r.queue.delays[node.FindDocument()].reason)
		return
	case r.isReturnedEntry(node):
		addItem(&report.Blocked, &report.BlockedCount, node, errReturnedEntry.Error())
		return
	case r.holds.awaitsBlockedDeletion(node), r.findReturnedAncestor(node) != nil:
		return
	case r.lostChanges.IsHeld(node):
		addItem(&report.Blocked, &report.BlockedCount, node, errLostDeletion.Error())
		return
	case r.hasSuspectedChange(node):
		addItem(&report.Blocked, &report.BlockedCount, node, errSuspectedChange.Error())
		return
	case r.jobs.isRunning(node):
		reason = string(r.jobs.running[node])
	case r.queue.isDelayed(node):
		reason = pending.reason
	case node.IsDeletedLocally():
		reason = "deleted here"
	case node.Local != node.Synced:
		reason = "changed here"
	}
	addItem(&report.Pending, &report.PendingCount, node, reason)
}

func (r *reporter) summarizeReport(report status.Report) (state status.State, reason string) {
	switch {
	case r.local.pauseError != nil:
		return status.Paused, r.local.pauseError.Error()
	case r.remote.offlineError != nil:
		return status.Offline, r.remote.offlineError.Error()
	case report.HeldDeletionCount+report.HeldRewriteCount > 0:
		return status.Blocked, describeHolds(report)
	case report.PendingCount > 0 || !r.state.HasRemoteTree || r.state.Commit != nil || len(r.uploads.uploads) > 0 || r.remote.needsJournalRead || r.hasChanges():
		return status.Pending, ""
	case report.BlockedCount > 0:
		return status.Blocked, english.Plural(report.BlockedCount, "entry", "entries") + " cannot be synced"
	}
	return status.Synced, ""
}
