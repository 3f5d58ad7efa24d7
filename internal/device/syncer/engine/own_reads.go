package engine

import (
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// An application may read back what it has saved. That is no read of the revision that the save replaces.

// recordCreatedMember takes each written file of a pinned document.
func (l *accessLog) recordCreatedMember(node *tree.Node) {
	document := findDocument(node)
	if document == node || node.Synced != nil || node.Remote != nil || l.createdMembers[document][node] {
		return
	}
	l.setCreatedMember(document, node, false)
}

func (l *accessLog) setCreatedMember(document, member *tree.Node, wasRead bool) {
	if l.createdMembers[document] == nil {
		l.createdMembers[document] = map[*tree.Node]bool{}
	}
	l.createdMembers[document][member] = wasRead
	record := statedb.CreatedMember{PackageID: document.ID, WasRead: wasRead}
	if stored, _ := l.partialSaves.CreatedMembers.FindRecord(member.ID); stored != record && member.Local != nil {
		l.partialSaves.CreatedMembers.SetRecord(member.ID, record)
	}
}

// recordCreatedMemberRead reports whether member was created here, so that its read counts only for itself.
func (l *accessLog) recordCreatedMemberRead(document, member *tree.Node) bool {
	_, isCreatedHere := l.createdMembers[document][member]
	if isCreatedHere {
		l.setCreatedMember(document, member, true)
	}
	return isCreatedHere
}

func (l *accessLog) forgetCreatedMember(document, member *tree.Node) {
	if delete(l.createdMembers[document], member); l.trees.Contains(member) {
		l.partialSaves.CreatedMembers.DeleteRecord(member.ID)
	}
}

func (l *accessLog) forgetCreatedMembers(document *tree.Node) {
	for member := range l.createdMembers[document] {
		l.forgetCreatedMember(document, member)
	}
	delete(l.createdMembers, document)
}

// restoreCreatedMembers runs at start-up. After a crash, a record may name a node that was never saved.
func (l *accessLog) restoreCreatedMembers() {
	for nodeID, record := range l.partialSaves.CreatedMembers.All() {
		if member := l.trees.FindByID(nodeID); member != nil && findDocument(member).ID == record.PackageID && findDocument(member).Base.IsPinned() {
			l.setCreatedMember(findDocument(member), member, record.WasRead)
		} else {
			l.partialSaves.CreatedMembers.DeleteRecord(nodeID)
		}
	}
}

// flushUnreportedWrites takes the events that happened during a scan. A change without an event was made before its directory
// had a watch, so it precedes them, unless one comes from the directory that it has replaced.
func (l *accessLog) flushUnreportedWrites(events []readbase.Event) {
	if len(l.modified) == 0 {
		return
	}
	hasOrderedEvents := map[*tree.Node]bool{} // By document.
	for _, event := range events {
		if node := l.findFile(event); node != nil {
			isFromReplacedDirectory := node.Local == nil || node.Local.Parent.GetWatchKey() != event.DirectoryIdentity
			if event.Kind == readbase.Written || event.Kind == readbase.Released || event.Kind == readbase.Read && isFromReplacedDirectory {
				hasOrderedEvents[findDocument(node)] = true
			}
		}
	}
	for node := range l.modified {
		if !hasOrderedEvents[findDocument(node)] {
			l.setOverwritten(node, true)
		}
	}
}

// recordSaveSinceInstallation follows an installation whose event was applied early. The event of a later save may have been taken for it.
func (l *accessLog) recordSaveSinceInstallation(node *tree.Node) {
	if !node.IsDirectory() && node.Local != nil && !l.isSyncedOnDisk(node) {
		l.setOverwritten(node, true)
	}
}
