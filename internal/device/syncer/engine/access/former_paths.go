package access

import (
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Applications save by path. One that has loaded and closed a document therefore saves to
// tree.Node.ReadPath after another device has moved the document. That save conflicts with the move.

// RecordReadPaths runs before a remote change takes the subtree root away from rootPath.
func (l *Log) RecordReadPaths(root *tree.Node, rootPath string) {
	prefixLength := len(root.GetPath(tree.Local))
	for _, node := range l.Trees.ListSubtree(tree.Local, root) {
		if node.Base != readbase.Unused {
			l.RecordReadPath(node, rootPath+node.GetPath(tree.Local)[prefixLength:])
		}
	}
}

// RecordReadPath keeps an earlier path, because nothing has read node since.
func (l *Log) RecordReadPath(node *tree.Node, readPath string) {
	if l.isObserving() && node.Base != readbase.Unused && node.ReadPath == nil && node.FindDocument() == node {
		node.ReadPath = &readPath
		l.Trees.MarkChanged(node)
	}
}

// clearReadPath runs when document is read. An entry at the read path may be an earlier save, which is still to be linked.
func (l *Log) clearReadPath(document *tree.Node) {
	if document.ReadPath == nil {
		return
	}
	if _, err := l.Filesystem.Stat(*document.ReadPath); err != nil || document.Local != nil && document.GetPath(tree.Local) == *document.ReadPath {
		delete(l.movedDocuments, *document.ReadPath)
	}
	document.ReadPath = nil
	l.Trees.MarkChanged(document)
}

// HasMovedDocuments reports whether any document has a read path.
func (l *Log) HasMovedDocuments() bool { return len(l.movedDocuments) > 0 }

// FindMovedDocument returns the document whose read path node has newly taken on disk, or nil.
func (l *Log) FindMovedDocument(node *tree.Node) *tree.Node {
	if !l.HasMovedDocuments() || node.Synced != nil && !node.IsMoved(tree.Local) || companions.GetPrimaryName(node.Local.Name) != node.Local.Name {
		return nil
	}
	document := l.movedDocuments[node.GetPath(tree.Local)]
	if document == nil || document == node || document.Kind != node.Kind || document.IsDeletedLocally() {
		return nil
	}
	return document
}

// An application may save by deleting a document and putting another entry at its path.
// If that document had an unread revision, the save is as stale as one in place.

// maxRecreationDelay is how long after a deletion a new entry at its path may belong to the same save.
const maxRecreationDelay = 10 * time.Minute

func (l *Log) isExpiredStep(stepTime time.Time) bool {
	return l.Now().Sub(stepTime).Abs() > maxRecreationDelay
}

// DeleteExpiredSteps also builds formerPaths. It does its work at start-up, and then at most once in maxRecreationDelay.
func (l *Log) DeleteExpiredSteps() {
	if !l.isExpiredStep(l.expiryCheckTime) {
		return
	}
	l.State.BackupRenames.DeleteRecords(func(rename statedb.BackupRename) bool { return l.isExpiredStep(rename.Time) })
	l.State.UnreadDepartures.DeleteRecords(func(departure statedb.UnreadDeparture) bool { return l.isExpiredStep(departure.Time) })
	l.expiryCheckTime, l.formerPaths = l.Now(), map[api.FileID][]string{}
	for formerPath, departure := range l.State.UnreadDepartures.All() {
		l.formerPaths[departure.FileID] = append(l.formerPaths[departure.FileID], formerPath)
	}
}

// RecordBackupRename precedes the move of document. An entry that takes its path is then listed as its conflict.
func (l *Log) RecordBackupRename(document *tree.Node) {
	if !document.IsMoved(tree.Local) || document.Remote.Parent.Local == nil {
		return
	}
	if l.RecordUnreadDeparture(document); document.FindDocument() != document || document.IsDirectory() && tree.FindPackage(tree.Remote, document) == nil {
		return
	}
	rename := statedb.BackupRename{FormerPath: document.Remote.GetPath(tree.Local), Time: l.Now(), ContentIDs: map[block.Hash]bool{}}
	for _, member := range l.Trees.ListSubtree(tree.Local, document) {
		if member.Synced != nil {
			rename.ContentIDs[member.Synced.ID] = true
		}
	}
	l.DeleteExpiredSteps()
	l.State.BackupRenames.SetRecord(document.FileID, rename)
}

// FindBackupRename returns the recent rename of document, which may be the first step of a save.
func (l *Log) FindBackupRename(document *tree.Node) (rename statedb.BackupRename, isFound bool) {
	rename, isFound = l.State.BackupRenames.FindRecord(document.FileID)
	return rename, isFound && !l.isExpiredStep(rename.Time)
}

// ForgetBackupRename takes a document whose deletion is canceled.
func (l *Log) ForgetBackupRename(document *tree.Node) {
	l.State.BackupRenames.DeleteRecord(document.FileID)
}

// HasUnreadDepartures reports whether any unread document has recently left its path.
func (l *Log) HasUnreadDepartures() bool { return l.State.UnreadDepartures.Len() > 0 }

// TakeUnreadDeparture returns the other, unread document that has recently left the local path of node, and forgets it.
func (l *Log) TakeUnreadDeparture(node *tree.Node) (fileID api.FileID, isFound bool) {
	departure, _ := l.State.UnreadDepartures.FindRecord(node.GetPath(tree.Local))
	l.State.UnreadDepartures.DeleteRecord(node.GetPath(tree.Local))
	return departure.FileID, departure.FileID != node.FileID && departure.HistoryID == l.State.HistoryID && !l.isExpiredStep(departure.Time)
}

// RecordUnreadDeparture precedes the deletion or move of the subtree root. It records the paths of its unread documents.
func (l *Log) RecordUnreadDeparture(root *tree.Node) {
	for _, document := range l.Trees.ListSubtree(tree.Remote, root) {
		if document.HasUnreadRevision() {
			l.recordFormerPath(document, path.Join(root.Remote.GetPath(tree.Local), tree.GetRelativePath(tree.Remote, root, document)))
		}
	}
}

func (l *Log) recordFormerPath(node *tree.Node, formerPath string) {
	l.DeleteExpiredSteps()
	l.State.UnreadDepartures.SetRecord(formerPath, statedb.UnreadDeparture{HistoryID: l.State.HistoryID, FileID: node.FileID, Time: l.Now()})
	if !slices.Contains(l.formerPaths[node.FileID], formerPath) {
		l.formerPaths[node.FileID] = append(l.formerPaths[node.FileID], formerPath)
	}
}

// releaseFormerPaths runs when the revision of document is read. An entry that already has one of its former paths may be a stale save.
func (l *Log) releaseFormerPaths(document *tree.Node) {
	for _, formerPath := range l.formerPaths[document.FileID] {
		location, hasParent := l.Trees.FindLocalLocation(formerPath)
		departure, _ := l.State.UnreadDepartures.FindRecord(formerPath)
		if departure.FileID == document.FileID && (!hasParent || l.Trees.FindChild(tree.Local, location) == nil) {
			l.State.UnreadDepartures.DeleteRecord(formerPath)
		}
	}
	delete(l.formerPaths, document.FileID)
}

// RecordUnreadMembers is RecordUnreadDeparture for the deletion of root from a package, whose base applies to its members.
func (l *Log) RecordUnreadMembers(root *tree.Node) {
	document := root.FindDocument()
	if document == root || root.Remote.Parent.Local == nil || !document.HasUnreadRevision() {
		return
	}
	isForeign := func(member *tree.Node) bool { return !member.IsDirectory() && !member.HasFlag(tree.AuthoredHere) }
	if slices.ContainsFunc(l.Trees.ListSubtree(tree.Remote, root), isForeign) {
		l.recordFormerPath(root, root.Remote.GetPath(tree.Local))
	}
}

// ReleaseMemberPath precedes the commit of node. A member that is created after its package was read is no stale save.
func (l *Log) ReleaseMemberPath(node *tree.Node) {
	if document := node.FindDocument(); document != node && node.Local != nil && !document.HasUnreadRevision() {
		l.State.UnreadDepartures.DeleteRecord(node.GetPath(tree.Local))
	}
}
