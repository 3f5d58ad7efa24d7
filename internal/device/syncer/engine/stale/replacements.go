package stale

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/copies"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// RecordDeletion precedes the deletion of document, which may be the first step of a save.
func (c *Checker) RecordDeletion(document *tree.Node) {
	if document.Remote.Parent.Local != nil {
		c.Accesses.RecordUnreadDeparture(document)
		c.Predecessors.RecordOwnDeparture(document)
	}
}

// checkDeletedMembers returns copies.ErrStaleSave if a save writes files of a document and deletes another device's, and either
// the package is unread or the cluster has no mark for that. It cancels the deletions, so the document conflicts.
func (c *Checker) checkDeletedMembers(ctx context.Context, document *tree.Node, members []*tree.Node) (err error) {
	isForeignDeletion := func(member *tree.Node) bool {
		return !member.IsDirectory() && member.IsDeletedLocally() && !member.HasFlag(tree.AuthoredHere)
	}
	result := classifier.CleanSave
	switch {
	case !slices.ContainsFunc(members, (*tree.Node).IsWrittenFile):
	case document.IsDirectory() && document.HasUnreadRevision() && slices.ContainsFunc(members, isForeignDeletion):
		result = classifier.CopiedSave
	case c.Classifier.FindDeletedRevision(members).Seq != 0:
		result, err = c.Classifier.SelectMarkOrCopy(ctx)
	}
	if result != classifier.CopiedSave {
		return err
	}
	c.Accesses.ForgetLocalDeletions(members)
	return copies.ErrStaleSave
}

// LinkRecreatedDocument precedes the commit of root. Each of its entries is listed as the conflict of an unread document that has left its path.
func (c *Checker) LinkRecreatedDocument(root *tree.Node) {
	if !c.Accesses.HasUnreadDepartures() || root.Local == nil || root.Synced != nil && !root.IsMoved(tree.Local) {
		return
	}
	for _, node := range c.Trees.ListSubtree(tree.Local, root) {
		if node.ConflictOf != 0 || c.Commits.IsBatched(node) {
			continue
		}
		if fileID, isFound := c.Accesses.TakeUnreadDeparture(node); isFound {
			c.LinkReplacement(node, fileID)
		}
	}
}

// LinkStaleSave precedes the upload or move of node. It lists node as a conflict if it has taken the path of an unread or moved document.
func (c *Checker) LinkStaleSave(node *tree.Node) error {
	if c.LostChanges.IsResubmitted(node) {
		return nil
	}
	c.Accesses.ReleaseMemberPath(node)
	c.LinkRecreatedDocument(node)
	return c.LinkSaveAtReadPath(node)
}

// LinkReplacement lists node as a conflict of the file replacedID.
func (c *Checker) LinkReplacement(node *tree.Node, replacedID api.FileID) {
	node.ConflictOf = replacedID
	node.SetFlag(tree.UnsentConflict, true)
	c.Copies.ReportConflictCopy(node, node.Local.Location, "was created in place of a revision whose change it may lack")
	c.Trees.MarkChanged(node)
}

// A slow save renames a document to a backup name, writes its successor, and deletes the backup. Another
// device's edit follows the committed rename. It wins over that deletion even if it was downloaded meanwhile.

// IsEditedBackup reports whether a save has renamed document, which has since got an unread edit by another device.
func (c *Checker) IsEditedBackup(document *tree.Node) bool {
	rename, isRenamed := c.Accesses.FindBackupRename(document)
	if !isRenamed || c.Trees.FindByPath(tree.Local, rename.FormerPath) == nil {
		return false
	}
	return slices.ContainsFunc(c.Trees.ListSubtree(tree.Remote, document), func(member *tree.Node) bool {
		return member.Kind == localfs.KindFile && !rename.ContentIDs[member.Remote.ID] && !member.HasFlag(tree.AuthoredHere) &&
			!c.Selection.IsExcluded(member) && member.FindDocument().Base != readbase.Current
	})
}

// RestoreEditedBackup executes planner.RestoreBackup.
func (c *Checker) RestoreEditedBackup(document *tree.Node) {
	c.RecordDeletion(document)
	c.Accesses.ForgetBackupRename(document)
	if document.ConflictOf == 0 {
		c.Copies.LinkConflict(document, document)
	}
	c.Store.AddNotice(document.GetPath(tree.Remote), conflict.KeptRemoteNotice)
	c.Accesses.ForgetLocalDeletions(c.Trees.ListSubtree(tree.Remote, document))
}

// RecordEditedBackup precedes a deletion of document that is not canceled. An edit that followed its rename is then superseded at its former path.
func (c *Checker) RecordEditedBackup(document *tree.Node) {
	rename, isRenamed := c.Accesses.FindBackupRename(document)
	if !isRenamed {
		return
	}
	isEdited := false
	for _, member := range c.Trees.ListSubtree(tree.Remote, document) {
		if c.Predecessors.HasPredecessor(member) && !rename.ContentIDs[member.Remote.ID] {
			if successor := c.Trees.FindByPath(tree.Local, rename.FormerPath); successor != nil {
				c.Predecessors.RecordSuccessor(member.FileID, successor)
			}
			isEdited = true
		}
	}
	if isEdited {
		c.Predecessors.RecordOwnDepartureFrom(document, rename.FormerPath)
	}
}

// LinkSaveAtReadPath precedes the commit of node. The save keeps its name, under which its application goes on saving.
// It returns workqueue.ErrPostponed while the moved document is about to get its file ID.
func (c *Checker) LinkSaveAtReadPath(node *tree.Node) error {
	switch document := c.Accesses.FindMovedDocument(node); {
	case document == nil || node.ConflictOf != 0:
	case document.Remote != nil || document.ConflictOf != 0:
		if c.Copies.LinkConflict(node, document); document.Remote == nil { // It is itself an uncommitted conflict.
			node.ConflictOf = document.ConflictOf
			node.SetFlag(tree.UnsentConflict, true)
		}
		c.Copies.ReportConflictCopy(node, node.Local.Location, conflict.FormerPathNotice)
		c.Trees.MarkChanged(node)
	case document.IsBeneath(node): // It gets its file ID only after node, or in the same commit.
	case node.ReadPath == nil && c.Queue.IsTransient(document): // Only one of two such documents waits.
		return workqueue.ErrPostponed
	}
	return nil
}
