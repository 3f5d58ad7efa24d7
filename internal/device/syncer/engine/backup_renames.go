package engine

import (
	"context"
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
	if !document.IsMoved(tree.Local) || document.Remote.Parent.Local == nil || findDocument(document) != document ||
		document.IsDirectory() && findPackagePath(tree.Remote, document) == "" {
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
	if !isRenamed || x.saves.isExpiredStep(rename.Time) || x.findByPath(tree.Local, rename.FormerPath) == nil {
		return false
	}
	members := x.trees.ListSubtree(tree.Remote, document)
	if !slices.ContainsFunc(members, func(member *tree.Node) bool {
		return member.Kind == localfs.KindFile && !rename.ContentIDs[member.Remote.ID] && !member.HasFlag(tree.AuthoredHere) &&
			!x.isExcluded(member) && findDocument(member).Base != readbase.Current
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

// deleteRemote batches the deletion of node. If that is a backup with another device's change,
// which its successor is not known to contain, a guard of the successor carries a mark.
func (x *executor) deleteRemote(ctx context.Context, node *tree.Node) error {
	rename, isRenamed := x.state.BackupRenames.FindRecord(node.FileID)
	if !isRenamed || x.saves.isExpiredStep(rename.Time) {
		return x.commits.batchDeletion(node)
	}
	successor, superseded := x.findByPath(tree.Local, rename.FormerPath), x.classifier.findDeletedRevision(x.trees.ListSubtree(tree.Remote, node))
	if successor == nil || successor.ConflictOf != 0 || superseded.Seq == 0 {
		return x.commits.batchDeletion(node)
	}
	if x.isBatched(successor) || x.uploads.isReserved(successor) || x.jobs.running[successor] != "" || !x.commits.batch.hasRoom(guardOperationCount, 0) {
		return errPostponed
	}
	if successor.Remote == nil || successor.IsMoved(tree.Local) { // It may wait for this deletion, and its own commit then has the mark.
		return x.commits.batchDeletion(node)
	}
	result, err := x.classifier.selectMarkOrCopy(ctx)
	if err == nil {
		err = x.commits.batchDeletion(node)
	}
	if err != nil {
		return err
	}
	guard := conflict.NewGuard(successor.FileID, x.commits.getBaseRevision(successor), successor.Remote.Parent.FileID, successor.Remote.Name, x.findTemporaryLocation(successor.Remote.Location).Name)
	if result == markedSave {
		addMark(&guard[1], superseded)
	} else {
		guard[1].ConflictOf = node.FileID
	}
	for _, operation := range guard {
		x.commits.batch.appendOperation(operation, x.trees.Root(), nil)
	}
	x.commits.batch.isClosed = true // The guard advances the revision of successor.
	return nil
}
