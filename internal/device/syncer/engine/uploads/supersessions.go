package uploads

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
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
func (u *Uploader) checkMove(ctx context.Context, root *tree.Node) error {
	if !root.IsMoved(tree.Local) || u.LostChanges.IsResubmitted(root) {
		return nil
	}
	if u.Predecessors.RecordOwnDeparture(root); root.ConflictOf != 0 || u.isBatchingPackage {
		return nil
	}
	if err := u.Saves.CheckEntries(u.Trees.ListSubtree(tree.Local, root), func(node *tree.Node) error { return u.Saves.CheckReplacement(ctx, node) }); err != nil {
		return err
	}
	return u.markMovedDocuments(root)
}

// markMovedDocuments precedes the move of the directory root. It returns workqueue.ErrPostponed until the marks of its documents are committed.
func (u *Uploader) markMovedDocuments(root *tree.Node) error {
	if !u.Classifier.HasEvidence() || !root.IsDirectory() {
		return nil
	}
	var supersessions []supersession
	for _, node := range u.Trees.ListSubtree(tree.Local, root) {
		if superseded := u.Classifier.FindMark(node, node.Local.ID); superseded.Seq != 0 && superseded.FileID != node.FileID && node.Remote != nil {
			supersessions = append(supersessions, supersession{node.FindDocument(), superseded})
		}
	}
	return u.batchMarks(root, supersessions)
}

// markSuccessors precedes the deletion of the subtree root. It returns workqueue.ErrPostponed until
// each document that has taken the path of one of its files or was made from one, and may lack that file's change, is marked.
func (u *Uploader) markSuccessors(ctx context.Context, root *tree.Node) error {
	u.Saves.RecordEditedBackup(root)
	var supersessions []supersession
	var postponement error
	for _, node := range u.Trees.ListSubtree(tree.Remote, root) {
		if node.Kind != localfs.KindFile {
			continue
		}
		record, _ := u.Predecessors.FindFileRecord(node)
		successor := u.Trees.FindByID(record.SuccessorID)
		if successor != nil && (successor.ID == tree.RootID || !successor.IsInLocalTree()) {
			successor = nil
		}
		if successor == nil && root.Remote.Parent.Local != nil {
			var err error
			formerPath := path.Join(root.Remote.GetPath(tree.Local), tree.GetRelativePath(tree.Remote, root, node))
			if successor, err = u.Renames.FindRenamedSuccessor(ctx, node, formerPath, u.isCommitting); err != nil {
				if postponement == nil || !errors.Is(err, workqueue.ErrPostponed) {
					postponement = err // The jobs of the other files run meanwhile.
				}
				continue
			}
		}
		if successor == nil || successor.FindDocument().ConflictOf != 0 {
			continue
		}
		document := successor.FindDocument()
		if u.Commits.IsBatched(successor) || u.IsReserved(document) || u.Jobs.IsRunning(successor) {
			return workqueue.ErrPostponed
		}
		if successor.Remote == nil || successor.IsMoved(tree.Local) {
			continue // It may wait for this deletion, and its own commit then has the mark.
		}
		switch hasMarks, err := u.Session.HasMarks(ctx); {
		case err != nil:
			return err
		case !hasMarks:
			u.Saves.LinkReplacement(document, node.FileID)
		default:
			supersessions = append(supersessions, supersession{document, record.Revision})
		}
	}
	if postponement != nil {
		return postponement
	}
	return u.batchMarks(root, supersessions)
}

func (u *Uploader) isCommitting(node *tree.Node) bool {
	return u.Commits.IsBatched(node) || u.IsReserved(node.FindDocument())
}

// batchMarks adds one mark for each document, as far as the commit has room. A refusal delays the node waiting.
func (u *Uploader) batchMarks(waiting *tree.Node, supersessions []supersession) (err error) {
	isMarked := map[*tree.Node]bool{}
	for _, current := range supersessions {
		isMarked[current.document] = isMarked[current.document] || u.Classifier.IsMarked(current.superseded)
	}
	supersessions = slices.DeleteFunc(supersessions, func(current supersession) bool { return isMarked[current.document] || current.document.Remote == nil })
	if len(supersessions) > 0 && !u.Commits.IsEmpty() {
		return workqueue.ErrPostponed // Those operations may move a document, or rely on its revision.
	}
	for _, current := range supersessions {
		document := current.document
		if isMarked[document] || u.Commits.IsFull() {
			continue
		}
		isMarked[document], err = true, workqueue.ErrPostponed
		baseRevision, location := u.Commits.GetBaseRevision(document), document.Remote.Location
		_ = u.Commits.AddStagingOperation(api.Operation{Op: api.OpCheck, FileID: document.FileID, BaseRevision: baseRevision}, waiting) // The batch is not full.
		guard := conflict.NewGuard(document.FileID, baseRevision, location.Parent.FileID, location.Name, u.Trees.FindTemporaryLocation(location).Name)
		classifier.AddMark(&guard[1], current.superseded)
		u.Commits.AppendGuards(guard[:]...)
	}
	if err != nil {
		u.Commits.CloseBatch()
	}
	return err
}

// MoveNode executes planner.MoveRemote.
func (u *Uploader) MoveNode(ctx context.Context, node *tree.Node) error {
	if err := u.checkMove(ctx, node); err != nil {
		return err
	}
	u.Accesses.RecordBackupRename(node)
	u.Accesses.RecordLocalMove(node)
	return u.Commits.BatchMove(planner.MoveRemote, node, node.Local.Location)
}

// DeleteNode executes planner.DeleteRemote.
func (u *Uploader) DeleteNode(ctx context.Context, node *tree.Node) error {
	isResubmitted := u.LostChanges.IsResubmitted(node)
	if !isResubmitted {
		u.Saves.RecordDeletion(node)
	}
	if u.Accesses.RecordUnreadMembers(node); !u.isBatchingPackage && !isResubmitted {
		if err := u.markSuccessors(ctx, node); err != nil {
			return err
		}
	}
	if err := u.Destinations.CheckDeletable(node); err != nil {
		return err
	}
	if err := u.Storage.CheckDeletable(node); err != nil {
		return err
	}
	if err := u.Volumes.VerifyAbsence(node.Remote.Location); err != nil {
		return err
	}
	return u.Commits.BatchDeletion(node)
}
