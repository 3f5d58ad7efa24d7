package engine

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/syncer/status"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

const (
	noticeLifetime = 7 * 24 * time.Hour
	// supersessionWindow is how long after a save another editor may still have had the previous version open.
	supersessionWindow = 24 * time.Hour
)

// addNotice logs a message and keeps it for status.
func (e *Engine) addNotice(path, message string) {
	e.config.Logger.Info("notice", "path", path, "message", message)
	notices := slices.DeleteFunc(e.state.Notices, func(notice status.Notice) bool { return notice.Path == path && notice.Message == message })
	notices = append(notices, status.Notice{Time: e.config.Now(), Path: path, Message: message})
	e.state.Notices = notices[max(0, len(notices)-status.MaxItemCount):]
}

// reportSupersession tells the author when another device replaces a recent save. An application
// that holds neither a descriptor nor a lock file may have saved over it without having loaded it.
func (e *Engine) reportSupersession(node *tree.Node, replacement api.FileInfo) {
	if !node.HasFlag(tree.AuthoredHere) || node.Synced != nil && node.Synced.ID == replacement.ContentID {
		return
	}
	node.SetFlag(tree.AuthoredHere, false)
	if replacement.Time.Sub(time.Unix(0, node.Remote.ModifiedTime)) < supersessionWindow {
		e.addNotice(replacement.Path, fmt.Sprintf("%s saved a newer revision; tessera log has yours, which it superseded", replacement.User))
	}
}

func getDisplayPath(node *tree.Node) string {
	switch {
	case node.Local != nil:
		return node.GetPath(tree.Local)
	case node.Remote != nil:
		return node.GetPath(tree.Remote)
	}
	return ""
}

// BuildOfflineReport returns the status of a stopped client, without contacting the server or saving. The engine is then discarded.
func (e *Engine) BuildOfflineReport() (status.Report, error) {
	e.state.IsAuditPending, e.remote.needsJournalRead = false, false
	err := e.ScanChanges()
	return e.BuildReport(), err
}

// BuildReport returns the current status. Its cost is linear in the number of entries.
func (e *Engine) BuildReport() status.Report {
	report := status.Report{
		Namespace: e.config.Namespace, Cursor: e.state.Cursor, ExcludedPaths: e.config.ExcludedPaths,
		HeldDeletionCount: e.countHeldDeletions(), ConflictCopyCount: e.conflicts.createdCount,
		UploadedBytes: e.transfers.UploadedBytes.Load(), DownloadedBytes: e.transfers.DownloadedBytes.Load(),
	}
	for node := range e.trees.All() {
		if node.Local != nil {
			report.EntryCount++
		}
		if !node.IsInSync() && (node.Local != nil || node.Remote != nil) {
			e.reportUnsyncedNode(&report, node)
		}
	}
	for path, problem := range e.scanner.ListProblems() {
		if report.BlockedCount++; len(report.Blocked) < status.MaxItemCount {
			report.Blocked = append(report.Blocked, status.Item{Path: path, Reason: problem.Error()})
		}
	}
	for _, node := range listSortedNodes(e.conflicts.copies) {
		addItem(&report.Conflicts, &report.ConflictCount, node, e.describeConflict(node))
	}
	for _, items := range [][]status.Item{report.Pending, report.Blocked, report.Conflicts} {
		slices.SortFunc(items, func(left, right status.Item) int { return cmp.Compare(left.Path, right.Path) })
	}
	report.Notices = slices.DeleteFunc(slices.Clone(e.state.Notices), func(notice status.Notice) bool {
		return e.config.Now().Sub(notice.Time) > noticeLifetime
	})
	report.State, report.Reason = e.summarizeReport(report)
	return report
}

func addItem(items *[]status.Item, count *int, node *tree.Node, reason string) {
	if *count++; len(*items) < status.MaxItemCount {
		*items = append(*items, status.Item{Path: getDisplayPath(node), Reason: reason})
	}
}

func (e *Engine) reportUnsyncedNode(report *status.Report, node *tree.Node) {
	if node.Local == nil {
		remotePath := node.GetPath(tree.Remote)
		if e.scanner.Rules.IsIgnored(remotePath, node.IsDirectory()) {
			return
		}
		if err := e.validateLocalPath(remotePath); err != nil {
			addItem(&report.Blocked, &report.BlockedCount, node, err.Error())
			return
		}
	}
	reason := "changed on the server"
	switch pending := e.queue.delays[node]; {
	case pending != nil && pending.class == delayBlocked:
		addItem(&report.Blocked, &report.BlockedCount, node, pending.reason)
		return
	case e.jobs.running[node] != "":
		reason = string(e.jobs.running[node])
	case e.queue.isDelayed(node):
		reason = pending.reason
	case node.IsDeletedLocally():
		reason = "deleted here"
	case node.Local != node.Synced:
		reason = "changed here"
	}
	addItem(&report.Pending, &report.PendingCount, node, reason)
}

func (e *Engine) summarizeReport(report status.Report) (state status.State, reason string) {
	switch {
	case e.local.pauseError != nil:
		return status.Paused, e.local.pauseError.Error()
	case e.remote.offlineError != nil:
		return status.Offline, e.remote.offlineError.Error()
	case report.HeldDeletionCount > 0:
		return status.Blocked, fmt.Sprintf("%d files were deleted here; run \"tessera resolve\" with --confirm-deletes or --restore-deletes", report.HeldDeletionCount)
	case report.PendingCount > 0 || !e.state.HasRemoteTree || e.state.Commit != nil || e.remote.needsJournalRead || e.hasChanges():
		return status.Pending, ""
	case report.BlockedCount > 0:
		return status.Blocked, english.Plural(report.BlockedCount, "entry", "entries") + " cannot be synced"
	}
	return status.Synced, ""
}
