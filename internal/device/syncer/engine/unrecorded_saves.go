package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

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

// omitUnreadBackups omits each member that a save has replaced, if its former inode remains under another name and was never read.
func (l *accessLog) omitUnreadBackups(members []pinnedMember) []pinnedMember {
	isUnread := map[uint64]bool{} // By former identity.
	for _, member := range members {
		if member.node.Fingerprint.Identity != member.fingerprint.Identity {
			isUnread[member.fingerprint.Identity] = false
		}
	}
	for node := range l.trees.All() {
		if _, isFormer := isUnread[node.Fingerprint.Identity]; isFormer && node.Kind == localfs.KindFile && node.Local != nil {
			isUnread[node.Fingerprint.Identity] = l.isObserving() && l.source.WasNeverRead(node.GetPath(tree.Local))
		}
	}
	return slices.DeleteFunc(members, func(member pinnedMember) bool { return isUnread[member.fingerprint.Identity] })
}
