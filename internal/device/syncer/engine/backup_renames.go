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
func (c *saveChecker) recordRenamedContents(document *tree.Node) {
	if !document.IsMoved(tree.Local) || document.Remote.Parent.Local == nil || document.FindDocument() != document ||
		document.IsDirectory() && tree.FindPackage(tree.Remote, document) == nil {
		return
	}
	rename := statedb.BackupRename{FormerPath: document.Remote.GetPath(tree.Local), Time: c.config.Now(), ContentIDs: map[block.Hash]bool{}}
	for _, member := range c.trees.ListSubtree(tree.Local, document) {
		if member.Synced != nil {
			rename.ContentIDs[member.Synced.ID] = true
		}
	}
	c.deleteExpiredSteps()
	c.state.BackupRenames.SetRecord(document.FileID, rename)
}

// isEditedBackup reports whether a save has renamed document, which has since got an unread edit by another device.
func (c *saveChecker) isEditedBackup(document *tree.Node) bool {
	rename, isRenamed := c.state.BackupRenames.FindRecord(document.FileID)
	if !isRenamed || c.isExpiredStep(rename.Time) || c.trees.FindByPath(tree.Local, rename.FormerPath) == nil {
		return false
	}
	return slices.ContainsFunc(c.trees.ListSubtree(tree.Remote, document), func(member *tree.Node) bool {
		return member.Kind == localfs.KindFile && !rename.ContentIDs[member.Remote.ID] && !member.HasFlag(tree.AuthoredHere) &&
			!c.isExcluded(member) && member.FindDocument().Base != readbase.Current
	})
}

// restoreEditedBackup executes planner.RestoreBackup.
func (c *saveChecker) restoreEditedBackup(document *tree.Node) {
	c.recordDeletion(document)
	c.state.BackupRenames.DeleteRecord(document.FileID)
	if document.ConflictOf == 0 {
		c.copies.linkConflict(document, document)
	}
	c.addNotice(document.GetPath(tree.Remote), conflict.KeptRemoteNotice)
	c.forgetLocalDeletions(c.trees.ListSubtree(tree.Remote, document))
}

// recordEditedBackup precedes a deletion of document that is not canceled. An edit that followed its rename is then superseded at its former path.
func (c *saveChecker) recordEditedBackup(document *tree.Node) {
	rename, isRenamed := c.state.BackupRenames.FindRecord(document.FileID)
	if !isRenamed || c.isExpiredStep(rename.Time) {
		return
	}
	isEdited := false
	for _, member := range c.trees.ListSubtree(tree.Remote, document) {
		if c.predecessors.hasPredecessor(member) && !rename.ContentIDs[member.Remote.ID] {
			if successor := c.trees.FindByPath(tree.Local, rename.FormerPath); successor != nil {
				c.predecessors.recordSuccessor(member.FileID, successor)
			}
			isEdited = true
		}
	}
	if isEdited {
		c.predecessors.recordOwnDepartureFrom(document, rename.FormerPath)
	}
}
