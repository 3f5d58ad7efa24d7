package engine

import (
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A slow save renames a document to a backup name, writes its successor, and deletes the backup. Another
// device's edit follows the committed rename. It wins over that deletion even if it was downloaded meanwhile.

// recordRenamedContents precedes the move of document.
func (x *executor) recordRenamedContents(document *tree.Node) {
	if !document.IsMoved(tree.Local) || document.Remote.Parent.Local == nil || document.FindDocument() != document ||
		document.IsDirectory() && tree.FindPackage(tree.Remote, document) == nil {
		return
	}
	rename := statedb.BackupRename{FormerPath: document.Remote.GetPath(tree.Local), Time: x.config.Now(), ContentIDs: map[block.Hash]bool{}}
	for _, member := range x.trees.ListSubtree(tree.Local, document) {
		if member.Synced != nil {
			rename.ContentIDs[member.Synced.ID] = true
		}
	}
	x.saves.deleteExpiredSteps()
	x.state.BackupRenames.SetRecord(document.FileID, rename)
}

// restoreEditedBackup precedes the deletion of document. It reports whether it has canceled that, and listed document as a conflict.
func (x *executor) restoreEditedBackup(document *tree.Node) bool {
	rename, isRenamed := x.state.BackupRenames.FindRecord(document.FileID)
	if !isRenamed || x.saves.isExpiredStep(rename.Time) || x.trees.FindByPath(tree.Local, rename.FormerPath) == nil {
		return false
	}
	members := x.trees.ListSubtree(tree.Remote, document)
	if !slices.ContainsFunc(members, func(member *tree.Node) bool {
		return member.Kind == localfs.KindFile && !rename.ContentIDs[member.Remote.ID] && !member.HasFlag(tree.AuthoredHere) &&
			!x.isExcluded(member) && member.FindDocument().Base != readbase.Current
	}) {
		return false
	}
	x.state.BackupRenames.DeleteRecord(document.FileID)
	if document.ConflictOf == 0 {
		x.conflicts.copies.linkConflict(document, document)
	}
	x.addNotice(document.GetPath(tree.Remote), conflict.KeptRemoteNotice)
	x.forgetLocalDeletions(members)
	return true
}

// recordEditedBackup precedes a deletion of document that is not canceled. An edit that followed its rename is then superseded at its former path.
func (x *executor) recordEditedBackup(document *tree.Node) {
	rename, isRenamed := x.state.BackupRenames.FindRecord(document.FileID)
	if !isRenamed || x.saves.isExpiredStep(rename.Time) {
		return
	}
	isEdited := false
	for _, member := range x.trees.ListSubtree(tree.Remote, document) {
		if x.predecessors.hasPredecessor(member) && !rename.ContentIDs[member.Remote.ID] {
			if successor := x.trees.FindByPath(tree.Local, rename.FormerPath); successor != nil {
				x.predecessors.recordSuccessor(member.FileID, successor)
			}
			isEdited = true
		}
	}
	if isEdited {
		x.predecessors.recordOwnDepartureFrom(document, rename.FormerPath)
	}
}
