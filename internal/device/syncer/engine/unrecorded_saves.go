package engine

import "github.com/tessera-drive/tessera/internal/device/syncer/tree"

// Events show that a save is stale, and they end with the process. A clean stop therefore records each
// such save. After a crash, a save over an unread revision is stale unless an atime shows an earlier read.

// recordPendingSaves precedes a clean stop. It scans the files of pinned documents that were written since the last step.
func (o *localObserver) recordPendingSaves() error {
	if !o.hasScanned || o.pauseError != nil {
		return nil
	}
	o.accesses.applyEventsBeforeScan()
	hasPendingSave := false
	for _, document := range listSortedNodes(o.accesses.overwritten) {
		if len(o.accesses.overwritten[document]) > 0 {
			o.requestNodeScan(document)
			hasPendingSave = true
		}
	}
	if !hasPendingSave {
		return nil
	}
	return o.updateLocalTree()
}

// mayBeUnrecordedSave reports whether the first scan has found a change of member that may be a stale save:
// one from before a crash, or the deletion of the backup of a save that began before the client ended.
func (l *accessLog) mayBeUnrecordedSave(member pinnedMember) bool {
	switch node := member.node; {
	case !l.isObserving():
		return false
	case node.Local == nil:
		_, mayBeBackup := l.partialSaves.BackupRenames.FindRecord(member.document.FileID)
		return l.mayHaveCrashed || mayBeBackup && member.document.Local == nil
	default:
		return l.mayHaveCrashed && node.Fingerprint != member.fingerprint && !l.isSyncedOnDisk(node) && !l.source.WasReadBeforeWrite(node.GetPath(tree.Local))
	}
}
