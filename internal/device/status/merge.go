package status

import (
	"path"
	"slices"
)

// statesBySeverity ends with the state that a set of directories shows first. Pending
// follows Blocked as it does in one directory, unless changes are held for the user.
var statesBySeverity = []State{Synced, Blocked, Pending, Offline, Paused}

// Merge returns one report for several. The Directory of each, with forward slashes, becomes the prefix of its paths.
func Merge(reports []Report) Report {
	merged := Report{IsRunning: true, State: Synced}
	var heldReason string
	for _, report := range reports {
		reason := report.Reason
		if reason != "" {
			reason = report.Directory + ": " + reason
		}
		if slices.Index(statesBySeverity, report.State) > slices.Index(statesBySeverity, merged.State) {
			merged.State, merged.Reason = report.State, reason
		}
		if report.State == Blocked && report.HeldDeletionCount+report.HeldRewriteCount > 0 {
			heldReason = reason
		}
		merged.addCounts(report)
		merged.Pending = appendItems(merged.Pending, report.Pending, report.Directory)
		merged.Blocked = appendItems(merged.Blocked, report.Blocked, report.Directory)
		merged.Conflicts = appendItems(merged.Conflicts, report.Conflicts, report.Directory)
		merged.Locked = appendItems(merged.Locked, report.Locked, report.Directory)
		merged.LocalOnly = appendItems(merged.LocalOnly, report.LocalOnly, report.Directory)
		for _, notice := range report.Notices {
			notice.Path = path.Join(report.Directory, notice.Path)
			merged.Notices = append(merged.Notices, notice)
		}
	}
	if merged.State == Pending && heldReason != "" {
		merged.State, merged.Reason = Blocked, heldReason
	}
	slices.SortStableFunc(merged.Notices, func(left, right Notice) int { return left.Time.Compare(right.Time) })
	merged.Notices = merged.Notices[max(0, len(merged.Notices)-MaxItemCount):]
	return merged
}

func (r *Report) addCounts(other Report) {
	r.EntryCount += other.EntryCount
	r.PendingCount += other.PendingCount
	r.BlockedCount += other.BlockedCount
	r.HeldDeletionCount += other.HeldDeletionCount
	r.HeldRewriteCount += other.HeldRewriteCount
	r.LockedCount += other.LockedCount
	r.ConflictCount += other.ConflictCount
	r.LocalOnlyCount += other.LocalOnlyCount
	r.UploadedBytes += other.UploadedBytes
	r.DownloadedBytes += other.DownloadedBytes
	r.ConflictCopyCount += other.ConflictCopyCount
}

func appendItems(items, added []Item, prefix string) []Item {
	for _, item := range added[:min(len(added), MaxItemCount-len(items))] {
		item.Path = path.Join(prefix, item.Path)
		items = append(items, item)
	}
	return items
}
