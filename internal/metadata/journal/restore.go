package journal

import (
	"cmp"

	"github.com/tessera-drive/tessera/api"
)

// restoreEntry gives target its state as of the source revision, or undeletes it if it is nil.
// An existing target keeps its current name and parent.
func (t *transaction) restoreEntry(step *operation, target *entry) (*entry, *refusal) {
	source, reason := t.findRestoreSource(step, target)
	if reason != nil {
		return nil, reason
	}
	if reason := t.addSource(source.node); reason != nil {
		return nil, reason
	}
	switch {
	case target == nil:
		return t.undeleteEntry(step, source)
	case target.isDirectory() && source.isDirectory():
		return target, nil
	default:
		return t.writeState(step, target, source.node)
	}
}

// findRestoreSource prefers the target's own revision to that of another file that was at its path.
func (t *transaction) findRestoreSource(step *operation, target *entry) (*entry, *refusal) {
	past, reason := t.getCommittedView().selectSeq(step.SourceRevision)
	if reason != nil {
		return nil, reason
	}
	fileID := step.FileId
	if target != nil {
		fileID = target.FileId
	}
	source := past.findByID(fileID)
	if source == nil && step.FileId == 0 {
		source = past.findByPath(past.findByID(cmp.Or(step.ParentId, rootID)), step.Path)
	}
	if source == nil {
		return nil, newRefusal(api.CodeNotFound, "%s did not exist at seq %d", describeTarget(step), step.SourceRevision)
	}
	return source, checkNotPurged(source)
}

// undeleteEntry recreates source under its file ID. An operation by path places
// it there. One by file ID places it in its former parent if that exists, and
// otherwise at its former path.
func (t *transaction) undeleteEntry(step *operation, source *entry) (*entry, *refusal) {
	if moved := t.findByID(source.FileId); moved != nil {
		return nil, newConflict(t.getPreviousRevision(moved), "%s was moved to %q; restore it there, or copy it", describeTarget(step), moved.getPath())
	}
	startID, path := step.ParentId, step.Path
	if step.FileId != 0 {
		if startID, path = source.ParentId, source.Name; t.findByID(startID) == nil {
			startID, path = rootID, source.getPath()
		}
	}
	parent, name, reason := t.createParents(startID, path)
	if reason != nil {
		return nil, reason
	}
	if occupant := t.findChild(parent, name); occupant != nil {
		return nil, t.newOccupiedConflict(occupant)
	}
	target := t.getChild(parent, source.FileId)
	if target == nil {
		return nil, newRefusal(api.CodeInternal, "the node of file ID %d is unreadable", source.FileId)
	}
	t.beginRevision(target)
	if reason := t.linkEntry(target, parent, name); reason != nil {
		return nil, reason
	}
	if target.isDirectory() {
		target.Incarnation++ // The former children stay deleted.
		delete(t.movedSubtreeSeqs, target.FileId)
	}
	t.undeletedIDs = append(t.undeletedIDs, target.FileId)
	target.IsDeleted, target.ConflictOf = false, step.ConflictOf
	t.replaceContent(target.node, source.node)
	t.finishRevision(target, getCreationOp(target.node))
	return target, nil
}
