package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
	"github.com/tessera-drive/tessera/internal/device/localfs"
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
func (x *executor) checkMove(ctx context.Context, root *tree.Node) error {
	if !root.IsMoved(tree.Local) || x.lostChanges.IsResubmitted(root) {
		return nil
	}
	if x.predecessors.recordOwnDeparture(root); root.ConflictOf != 0 || x.uploads.isBatchingPackage {
		return nil
	}
	if err := x.saves.checkEntries(x.trees.ListSubtree(tree.Local, root), func(node *tree.Node) error { return x.saves.checkReplacement(ctx, node) }); err != nil {
		return err
	}
	return x.markMovedDocuments(root)
}

// markMovedDocuments precedes the move of the directory root. It returns errPostponed until the marks of its documents are committed.
func (x *executor) markMovedDocuments(root *tree.Node) error {
	if len(x.classifier.saves) == 0 || !root.IsDirectory() {
		return nil
	}
	var supersessions []supersession
	for _, node := range x.trees.ListSubtree(tree.Local, root) {
		if superseded := x.classifier.findMark(node, node.Local.ID); superseded.Seq != 0 && superseded.FileID != node.FileID && node.Remote != nil {
			supersessions = append(supersessions, supersession{node.FindDocument(), superseded})
		}
	}
	return x.batchMarks(root, supersessions)
}

// markSuccessors precedes the deletion of the subtree root. It returns errPostponed until
// each document that has taken the path of one of its files or was made from one, and may lack that file's change, is marked.
func (x *executor) markSuccessors(ctx context.Context, root *tree.Node) error {
	x.recordEditedBackup(root)
	var supersessions []supersession
	var postponement error
	for _, node := range x.trees.ListSubtree(tree.Remote, root) {
		if node.Kind != localfs.KindFile {
			continue
		}
		record, _ := x.predecessors.findFileRecord(node)
		successor := x.trees.FindByID(record.SuccessorID)
		if successor != nil && (successor.ID == tree.RootID || !successor.IsInLocalTree()) {
			successor = nil
		}
		if successor == nil && root.Remote.Parent.Local != nil {
			var err error
			if successor, err = x.findRenamedSuccessor(ctx, node, path.Join(root.Remote.GetPath(tree.Local), tree.GetRelativePath(tree.Remote, root, node))); err != nil {
				postponement = err // The jobs of the other files run meanwhile.
				continue
			}
		}
		if successor == nil || successor.FindDocument().ConflictOf != 0 {
			continue
		}
		document := successor.FindDocument()
		if x.isBatched(successor) || x.uploads.isReserved(document) || x.jobs.running[successor] != "" {
			return errPostponed
		}
		if successor.Remote == nil || successor.IsMoved(tree.Local) {
			continue // It may wait for this deletion, and its own commit then has the mark.
		}
		switch result, err := x.classifier.selectMarkOrCopy(ctx); {
		case err != nil:
			return err
		case result == copiedSave:
			x.saves.linkReplacement(document, node.FileID)
		default:
			supersessions = append(supersessions, supersession{document, record.Revision})
		}
	}
	if postponement != nil {
		return postponement
	}
	return x.batchMarks(root, supersessions)
}

// batchMarks adds one mark for each document, as far as the commit has room. A refusal delays the node waiting.
func (x *executor) batchMarks(waiting *tree.Node, supersessions []supersession) (err error) {
	isMarked, batch := map[*tree.Node]bool{}, &x.commits.batch
	for _, current := range supersessions {
		isMarked[current.document] = isMarked[current.document] || x.classifier.isMarked(current.superseded)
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
		baseRevision, location := x.commits.getBaseRevision(document), document.Remote.Location
		_ = batch.addStagingOperation(api.Operation{Op: api.OpCheck, FileID: document.FileID, BaseRevision: baseRevision}, waiting) // The batch is not full.
		guard := conflict.NewGuard(document.FileID, baseRevision, location.Parent.FileID, location.Name, x.trees.FindTemporaryLocation(location).Name)
		addMark(&guard[1], current.superseded)
		for _, operation := range guard {
			batch.appendOperation(operation, x.trees.Root(), nil)
		}
	}
	batch.isClosed = batch.isClosed || err != nil
	return err
}
