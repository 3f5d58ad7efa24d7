package journal

import (
	"cmp"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A supersession mark says that a save may not contain the change of a revision that it replaced. It belongs to that
// revision and is no part of a node, so no later save, move or deletion affects it, and ending it makes no revision.

func validateMark(step *operation) error {
	switch op := api.Op(step.Op); {
	case step.SupersededRevision == 0 && step.SupersededFileId != 0:
		return api.NewProblem(api.CodeInvalidRequest, "superseded_file_id requires a superseded_revision")
	case step.SupersededRevision == 0 || op == api.OpPut || op == api.OpSymlink || op == api.OpCopy || op == api.OpMove || op == api.OpResolve:
		return nil
	default:
		return api.NewProblem(api.CodeInvalidRequest, "op %.50q does not accept a superseded_revision", op)
	}
}

// executeMarkedOperation is executeOperation for a step that may add or end a mark.
// Below api.MarksClusterVersion, Machine.Apply hides the fields of marks.
func (t *transaction) executeMarkedOperation(step *operation) (*entry, *refusal) {
	switch {
	case step.SupersededRevision == 0:
		return t.executeOperation(step)
	case api.Op(step.Op) == api.OpResolve:
		return t.endMark(step)
	}
	changeCount := len(t.changes)
	target, reason := t.executeOperation(step)
	if reason != nil {
		return nil, reason
	}
	if len(t.changes) == changeCount {
		return nil, newRefusal(api.CodeInvalidRequest, "op %q changes nothing, so it cannot have a superseded_revision", step.Op)
	}
	return target, t.addMark(target, cmp.Or(step.SupersededFileId, target.FileId), step.SupersededRevision)
}

// addMark records that the last change, which produced target, supersedes revision of fileID.
func (t *transaction) addMark(target *entry, fileID, revision uint64) *refusal {
	past := t.getCommittedView().withSeq(min(revision, t.head.Seq))
	switch superseded := past.findByID(fileID); {
	case superseded == nil || superseded.Revision != revision || superseded.isDirectory():
		return newRefusal(api.CodeInvalidRequest, "superseded_revision is %d, which is not a revision of a file or symlink with ID %d", revision, fileID)
	case superseded.IsPurged || superseded.IsContentPurged:
		return nil // Its change is erased, so there is nothing to choose.
	}
	key := newKey(prefixMark, t.namespace, fileID, revision)
	if _, isOpen := t.state.Get(key); isOpen {
		return nil
	}
	t.buffer.setRecord(key, &journalpb.Mark{FileId: target.FileId, Revision: target.Revision})
	change := t.changes[len(t.changes)-1]
	t.changeBytes -= change.SizeVT()
	change.SupersededFileId, change.SupersededRevision = fileID, revision
	t.changeBytes += change.SizeVT()
	return nil
}

// endMark conflicts unless the mark is open and its entry has step.BaseRevision. No lock applies, because no file changes.
func (t *transaction) endMark(step *operation) (*entry, *refusal) {
	target := t.findTarget(step)
	if target == nil && step.BaseRevision == 0 && step.FileId != 0 {
		target = t.getCommittedView().findLastEvent(step.FileId)
		if target == nil || !target.IsDeleted {
			return nil, newConflict(0, "%s was not deleted before this commit, and base_revision is 0", describeTarget(step))
		}
	} else if reason := t.checkPreconditions(&operation{Op: string(api.OpCheck), FileId: step.FileId, Path: step.Path, BaseRevision: step.BaseRevision}, target); reason != nil {
		return nil, reason
	}
	fileID := cmp.Or(step.SupersededFileId, target.FileId)
	key := newKey(prefixMark, t.namespace, fileID, step.SupersededRevision)
	if getRecord[journalpb.Mark](t.state, key).GetFileId() != target.FileId || t.getNode(fileID).GetIsPurged() {
		return nil, newConflict(t.getPreviousRevision(target), "%q has no open mark with superseded_revision %d", target.getPath(), step.SupersededRevision)
	}
	t.buffer.deleteKey(key)
	change := target.newLocationChange(api.ChangeResolve)
	change.Size = 0 // The change is not a revision, so a purge would not erase its size.
	change.SupersededFileId, change.SupersededRevision = fileID, step.SupersededRevision
	t.addChange(change)
	return target, nil
}

// eraseMark removes the mark of a purged revision.
func (t *transaction) eraseMark(revision *node) {
	if t.shard.FormatVersion >= api.MarksClusterVersion {
		t.buffer.deleteKey(newKey(prefixMark, t.namespace, revision.FileId, revision.Revision))
	}
}
