package engine

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A slow save commits its new document before its last step: the move to the path of a deleted document, or the deletion
// of the backup. One such operation can supersede many documents, so their marks are committed first, each on a guard.

// supersession is a revision whose change the committed document may lack.
type supersession struct {
	document   *tree.Node
	superseded statedb.Revision
}

// checkMove precedes the move of the subtree root, which may be the first or the last step of a save.
func (u *uploader) checkMove(ctx context.Context, root *tree.Node) error {
	if !root.IsMoved(tree.Local) || u.lostChanges.IsResubmitted(root) {
		return nil
	}
	if u.predecessors.recordOwnDeparture(root); root.ConflictOf != 0 || u.isBatchingPackage {
		return nil
	}
	if err := u.saves.checkEntries(u.trees.ListSubtree(tree.Local, root), func(node *tree.Node) error { return u.saves.checkReplacement(ctx, node) }); err != nil {
		return err
	}
	return u.markMovedDocuments(root)
}

// markMovedDocuments precedes the move of the directory root. It returns errPostponed until the marks of its documents are committed.
func (u *uploader) markMovedDocuments(root *tree.Node) error {
	if len(u.classifier.saves) == 0 || !root.IsDirectory() {
		return nil
	}
	var supersessions []supersession
	for _, node := range u.trees.ListSubtree(tree.Local, root) {
		if superseded := u.classifier.findMark(node, node.Local.ID); superseded.Seq != 0 && superseded.FileID != node.FileID && node.Remote != nil {
			supersessions = append(supersessions, supersession{node.FindDocument(), superseded})
		}
	}
	return u.batchMarks(root, supersessions)
}

// markSuccessors precedes the deletion of the subtree root. It returns errPostponed until
// each document that has taken the path of one of its files or was made from one, and may lack that file's change, is marked.
func (u *uploader) markSuccessors(ctx context.Context, root *tree.Node) error {
	u.saves.recordEditedBackup(root)
	var supersessions []supersession
	var postponement error
	for _, node := range u.trees.ListSubtree(tree.Remote, root) {
		if node.Kind != localfs.KindFile {
			continue
		}
		record, _ := u.predecessors.findFileRecord(node)
		successor := u.trees.FindByID(record.SuccessorID)
		if successor != nil && (successor.ID == tree.RootID || !successor.IsInLocalTree()) {
			successor = nil
		}
		if successor == nil && root.Remote.Parent.Local != nil {
			var err error
			if successor, err = u.findRenamedSuccessor(ctx, node, path.Join(root.Remote.GetPath(tree.Local), tree.GetRelativePath(tree.Remote, root, node))); err != nil {
				if postponement == nil || !errors.Is(err, errPostponed) {
					postponement = err // The jobs of the other files run meanwhile.
				}
				continue
			}
		}
		if successor == nil || successor.FindDocument().ConflictOf != 0 {
			continue
		}
		document := successor.FindDocument()
		if u.commits.isBatched(successor) || u.isReserved(document) || u.jobs.isRunning(successor) {
			return errPostponed
		}
		if successor.Remote == nil || successor.IsMoved(tree.Local) {
			continue // It may wait for this deletion, and its own commit then has the mark.
		}
		switch result, err := u.classifier.selectMarkOrCopy(ctx); {
		case err != nil:
			return err
		case result == copiedSave:
			u.saves.linkReplacement(document, node.FileID)
		default:
			supersessions = append(supersessions, supersession{document, record.Revision})
		}
	}
	if postponement != nil {
		return postponement
	}
	return u.batchMarks(root, supersessions)
}

// batchMarks adds one mark for each document, as far as the commit has room. A refusal delays the node waiting.
func (u *uploader) batchMarks(waiting *tree.Node, supersessions []supersession) (err error) {
	isMarked, batch := map[*tree.Node]bool{}, u.commits
	for _, current := range supersessions {
		isMarked[current.document] = isMarked[current.document] || u.classifier.isMarked(current.superseded)
	}
	supersessions = slices.DeleteFunc(supersessions, func(current supersession) bool { return isMarked[current.document] || current.document.Remote == nil })
	if len(supersessions) > 0 && len(batch.commit.Operations) > 0 {
		return errPostponed // Those operations may move a document, or rely on its revision.
	}
	for _, current := range supersessions {
		document := current.document
		if isMarked[document] || batch.isFull() {
			continue
		}
		isMarked[document], err = true, errPostponed
		baseRevision, location := u.commits.getBaseRevision(document), document.Remote.Location
		_ = batch.addStagingOperation(api.Operation{Op: api.OpCheck, FileID: document.FileID, BaseRevision: baseRevision}, waiting) // The batch is not full.
		guard := conflict.NewGuard(document.FileID, baseRevision, location.Parent.FileID, location.Name, u.trees.FindTemporaryLocation(location).Name)
		addMark(&guard[1], current.superseded)
		for _, operation := range guard {
			batch.appendOperation(operation, u.trees.Root(), nil)
		}
	}
	batch.isClosed = batch.isClosed || err != nil
	return err
}

// moveNode executes planner.MoveRemote.
func (u *uploader) moveNode(ctx context.Context, node *tree.Node) error {
	if err := u.checkMove(ctx, node); err != nil {
		return err
	}
	u.saves.recordBackupRename(node)
	u.saves.recordRenamedContents(node)
	u.accesses.recordLocalMove(node)
	return u.commits.batchMove(planner.MoveRemote, node, node.Local.Location)
}

// deleteNode executes planner.DeleteRemote.
func (u *uploader) deleteNode(ctx context.Context, node *tree.Node) error {
	isResubmitted := u.lostChanges.IsResubmitted(node)
	if !isResubmitted {
		u.saves.recordDeletion(node)
	}
	if u.saves.recordUnreadMembers(node); !u.isBatchingPackage && !isResubmitted {
		if err := u.markSuccessors(ctx, node); err != nil {
			return err
		}
	}
	return u.commits.batchDeletion(node)
}
