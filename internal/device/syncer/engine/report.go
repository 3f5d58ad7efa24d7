package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const noticeLifetime = 7 * 24 * time.Hour

// BuildOfflineReport returns the status of a stopped client, without contacting the server or saving. The engine is then discarded.
func (e *Engine) BuildOfflineReport() (status.Report, error) {
	e.restoration.ScheduleCheck(false)
	err := e.local.ScanChanges()
	return e.BuildReport(), err
}

// BuildReport returns the current status. Its cost is linear in the number of entries.
func (e *Engine) BuildReport() status.Report {
	report := status.Report{
		Namespace: e.config.Namespace, RemotePath: e.state.RootPath, Cursor: e.state.Cursor,
		HeldDeletionCount: e.holds.CountHeldDeletions(), HeldRewriteCount: e.holds.CountHeldRewrites(), ConflictCopyCount: e.copies.CountCreatedCopies(),
		UploadedBytes: e.transfers.UploadedBytes.Load(), DownloadedBytes: e.transfers.DownloadedBytes.Load(),
	}
	report.ExcludedPaths, report.OnlyPaths = e.selection.GetPaths()
	isWaiting, unsynced := e.holds.FindWaitingMembers(), unsyncedNodes{blockedDocuments: tree.Set{}}
	for node := range e.trees.All() {
		if node.Local != nil {
			report.EntryCount++
		}
		if !node.IsInSync() && (node.Local != nil || node.Remote != nil) && !e.usage.IsContendedLock(node) && !isWaiting[node] {
			e.reportUnsyncedNode(&report, node, &unsynced)
		} else if needsHydration := e.storage.NeedsHydration(node); needsHydration && e.queue.HasCurrentError(node) {
			report.AddBlocked(node.GetDisplayPath(), e.queue.GetReason(node))
		} else if needsHydration {
			report.AddPending(node.GetDisplayPath(), cmp.Or(e.queue.GetReason(node), "downloading to keep it on this device"))
		} else if node.IsVerificationDue() {
			report.AddPending(node.GetDisplayPath(), "to be verified after a crash, reboot or remount")
		}
	}
	e.reportIdleNodes(&report, unsynced)
	for path, problem := range e.scanner.ListProblems() {
		report.AddBlocked(path, problem.Error())
	}
	for _, node := range e.copies.ListLinkedNodes() {
		report.AddConflict(node.GetDisplayPath(), e.copies.DescribeConflict(node))
	}
	e.storage.ReportOmittedStubs(&report)
	e.marks.ReportMarks(&report)
	e.permissions.ReportServerLocks(&report)
	e.reportDeselectedEdits(&report)
	e.recovery.ReportRetainedFiles(&report)
	for _, items := range [][]status.Item{report.Locked, report.Pending, report.Blocked, report.Conflicts} {
		slices.SortFunc(items, func(left, right status.Item) int { return cmp.Compare(left.Path, right.Path) })
	}
	report.Notices = slices.DeleteFunc(slices.Clone(e.state.Notices), func(notice status.Notice) bool {
		return e.config.Now().Sub(notice.Time) > noticeLifetime
	})
	report.State, report.Reason = e.summarizeReport(report)
	return report
}

// findDocumentRoot returns the package of node, the primary file of its group, or else node.
func (e *Engine) findDocumentRoot(node *tree.Node) *tree.Node {
	if root := node.FindDocument(); root != node {
		return root
	} else if members := e.trees.FindGroup(node); members != nil {
		return members[0]
	}
	return node
}

// unsyncedNodes is what reportUnsyncedNode leaves to reportIdleNodes.
type unsyncedNodes struct {
	// idle nodes have no error, job or delay of their own.
	idle []*tree.Node
	// blockedDocuments holds findDocumentRoot of each node that the report lists with its error.
	blockedDocuments tree.Set
}

// reportIdleNodes omits the nodes that cannot sync before a blocked one, so that they do not keep the state pending.
func (e *Engine) reportIdleNodes(report *status.Report, unsynced unsyncedNodes) {
	isBlocked := func(node *tree.Node) bool {
		return node != nil && len(unsynced.blockedDocuments) > 0 && unsynced.blockedDocuments.Contains(e.findDocumentRoot(node))
	}
	for _, node := range unsynced.idle {
		if !node.IsDeletedLocally() || !e.config.Siblings.IsHolderBlocked(e.config.Namespace, node) {
			continue
		}
		report.AddBlocked(node.GetDisplayPath(), "may have been moved to another synced directory, where it is blocked, so the server keeps it")
		for ; node.IsDeletedLocally(); node = node.Remote.Parent {
			unsynced.blockedDocuments.SetMembership(e.findDocumentRoot(node), true)
		}
	}
	for _, node := range unsynced.idle {
		switch {
		case !node.NeedsHash() && (isBlocked(node) || isBlocked(e.queue.GetDependency(node))):
		case node.IsDeletedLocally():
			report.AddPending(node.GetDisplayPath(), "deleted here")
		case node.Local != node.Synced:
			report.AddPending(node.GetDisplayPath(), "changed here")
		default:
			report.AddPending(node.GetDisplayPath(), "changed on the server")
		}
	}
}

func (e *Engine) reportUnsyncedNode(report *status.Report, node *tree.Node, unsynced *unsyncedNodes) {
	if node.Local == nil {
		remotePath := node.GetPath(tree.Remote)
		if e.scanner.IsIgnored(remotePath, node.IsDirectory()) {
			return
		}
		if err := e.selection.ValidateLocalPath(remotePath); err != nil {
			report.AddBlocked(node.GetDisplayPath(), err.Error())
			return
		}
	}
	if blocked := e.selection.FindBlockedRemoval(node); blocked != nil && blocked != node {
		if blocked.IsInSync() { // Otherwise it has an item of its own.
			report.AddBlocked(blocked.GetDisplayPath(), e.queue.GetReason(blocked))
		}
		return
	}
	switch hold := e.holds.GetUploadHold([]*tree.Node{node}); {
	case e.queue.HasCurrentError(node):
		report.AddBlocked(node.GetDisplayPath(), e.queue.GetReason(node))
		unsynced.blockedDocuments.SetMembership(e.findDocumentRoot(node), true)
	case e.queue.HasCurrentError(node.FindDocument()):
		report.AddBlocked(node.GetDisplayPath(), e.queue.GetReason(node.FindDocument()))
		unsynced.blockedDocuments.SetMembership(node.FindDocument(), true)
	case !e.holds.IsReturnedEntry(node) && (e.holds.AwaitsBlockedDeletion(node) || e.holds.FindReturnedAncestor(node) != nil):
	case hold != nil:
		report.AddBlocked(node.GetDisplayPath(), hold.Error())
	case e.jobs.IsRunning(node):
		report.AddPending(node.GetDisplayPath(), string(e.jobs.GetKind(node)))
	case e.queue.IsDelayed(node):
		report.AddPending(node.GetDisplayPath(), e.queue.GetReason(node))
	default:
		unsynced.idle = append(unsynced.idle, node)
	}
}

func (e *Engine) summarizeReport(report status.Report) (state status.State, reason string) {
	switch {
	case e.local.GetPauseError() != nil:
		return status.Paused, e.local.GetPauseError().Error()
	case e.session.GetOfflineError() != nil:
		return status.Offline, e.session.GetOfflineError().Error()
	case report.HeldDeletionCount+report.HeldRewriteCount > 0:
		return status.Blocked, describeHolds(report)
	case report.PendingCount > 0 || !e.state.HasRemoteTree || e.state.Commit != nil || e.uploads.HasUploads() || e.session.NeedsJournalRead() && !e.config.IsReadOnly || e.HasChanges(),
		e.listings.IsIncomplete():
		return status.Pending, ""
	case report.BlockedCount > 0:
		return status.Blocked, english.Plural(report.BlockedCount, "entry", "entries") + " cannot be synced"
	}
	return status.Synced, ""
}

func describeHolds(report status.Report) string {
	var changes []string
	for index, count := range []int{report.HeldDeletionCount, report.HeldRewriteCount} {
		if count > 0 {
			changes = append(changes, english.Plural(count, "file was", "files were")+[]string{" deleted", " rewritten or renamed"}[index])
		}
	}
	return english.WordSeries(changes, "and") + ` here; run "tessera resolve" with --confirm-deletes to commit that, or --restore-deletes to undo it`
}
