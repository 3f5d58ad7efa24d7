package engine

import (
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// An application may read back what it has saved. That is no read of the revision that the save replaces.

// recordCreatedMember takes each written file of a pinned document.
func (l *accessLog) recordCreatedMember(node *tree.Node) {
	document := findDocument(node)
	if document == node || node.Synced != nil || node.Remote != nil || l.createdMembers[document][node] {
		return
	}
	if l.createdMembers[document] == nil {
		l.createdMembers[document] = map[*tree.Node]bool{}
	}
	l.createdMembers[document][node] = false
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
