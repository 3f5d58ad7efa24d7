package journal

import (
	"cmp"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

// The functions of this file run after checkPreconditions. A nil target does not exist.

func (t *transaction) putFile(step *operation, target *entry) (*entry, *refusal) {
	state := &node{Kind: kindFile, Attributes: step.Attributes}
	if len(step.PageHashes) == 0 {
		t.storeBlockList(state, step.Blocks)
	} else if reason := t.storePageList(state, step.PageHashes); reason != nil {
		return nil, reason
	}
	return t.writeState(step, target, state)
}

func (t *transaction) copyFile(step *operation, target *entry) (*entry, *refusal) {
	sourceView := &t.view
	if step.SourceRevision != 0 {
		var reason *refusal
		if sourceView, reason = t.getCommittedView().selectSeq(step.SourceRevision); reason != nil {
			return nil, reason
		}
	}
	source, reason := sourceView.selectEntry(step.SourceFileId, step.Source)
	if reason != nil {
		return nil, reason
	}
	if source.isDirectory() {
		return nil, newRefusal(api.CodeInvalidRequest, "source %q is a directory; copy its files individually", source.getPath())
	}
	if reason := t.addSource(source.node); reason != nil {
		return nil, reason
	}
	return t.writeState(step, target, source.node)
}

// writeState creates or replaces the target with the kind, content and attributes of state.
func (t *transaction) writeState(step *operation, target *entry, state *node) (*entry, *refusal) {
	op := api.ChangeUpdate
	switch {
	case target == nil:
		parent, name, reason := t.createParents(step.ParentId, step.Path)
		if reason != nil {
			return nil, reason
		}
		target, op = t.newEntry(state.Kind), getCreationOp(state)
		if reason := t.linkEntry(target, parent, name); reason != nil {
			return nil, reason
		}
	case target.Kind != state.Kind:
		return nil, newConflict(t.getPreviousRevision(target), "%q is a %s and cannot become a %s", target.getPath(), target.Kind, state.Kind)
	default:
		t.beginRevision(target)
	}
	t.replaceContent(target.node, state)
	target.ConflictOf = cmp.Or(step.ConflictOf, target.ConflictOf)
	t.finishRevision(target, op)
	return target, nil
}

func getCreationOp(state *node) api.ChangeOp {
	if state.Kind == kindDirectory {
		return api.ChangeMkdir
	}
	return api.ChangeCreate
}

func (t *transaction) newOccupiedConflict(occupant *entry) *refusal {
	return newConflict(t.getPreviousRevision(occupant), "%q already exists", occupant.getPath())
}

func (t *transaction) moveEntry(step *operation, target *entry) *refusal {
	parent, name, reason := t.createParents(step.DestinationParentId, step.Destination)
	if reason != nil {
		return reason
	}
	oldPath := target.getPath()
	if parent.isWithin(target.FileId) {
		return newConflict(t.getPreviousRevision(target), "%q cannot be moved beneath itself", oldPath)
	}
	conflictOf := cmp.Or(step.ConflictOf, target.ConflictOf)
	if occupant := t.findChild(parent, name); occupant != nil {
		if occupant.FileId != target.FileId {
			return t.newOccupiedConflict(occupant)
		}
		if name == target.Name && conflictOf == target.ConflictOf {
			return nil
		}
	}
	if reason := t.checkDescendantPaths(target, parent.getPathLength().addName(name)); reason != nil {
		return reason
	}
	t.beginRevision(target)
	t.unlinkEntry(target)
	if parent.FileId != target.ParentId {
		t.markAncestorsChanged(target)
	}
	if reason := t.linkEntry(target, parent, name); reason != nil {
		return reason
	}
	if target.isDirectory() {
		t.recordMovedSubtree(target)
	}
	t.indexMovedLocks(target)
	target.ConflictOf = conflictOf
	t.finishRevision(target, api.ChangeMove).OldPath = oldPath
	if !t.isVersion1 {
		t.changeBytes += (&wire.Change{OldPath: oldPath}).SizeVT()
	} else if t.oldPathBytes += len(oldPath); t.oldPathBytes > maxVersion1OldPathBytes {
		omitLongOldPaths(&wire.JournalEntry{Changes: t.changes})
	}
	return nil
}

// recordMovedSubtree prevents a commit from deleting changes that its author has
// not seen, by moving their directory into another and deleting that one.
func (t *transaction) recordMovedSubtree(directory *entry) {
	if t.movedSubtreeSeqs == nil {
		t.movedSubtreeSeqs = map[uint64]uint64{}
	}
	seq := t.getLastChangeBeneath(directory)
	for ancestor := directory.parent; ancestor != nil; ancestor = ancestor.parent {
		t.movedSubtreeSeqs[ancestor.FileId] = max(t.movedSubtreeSeqs[ancestor.FileId], seq)
	}
}

// deleteEntry leaves the descendants of a directory unchanged; see invariant 3.
func (t *transaction) deleteEntry(target *entry, op api.ChangeOp) {
	for _, lock := range t.findLocksWithin(target) {
		t.removeLock(lock.FileId)
	}
	t.unlinkEntry(target)
	t.writeTombstone(target, op)
}

func (t *transaction) writeTombstone(target *entry, op api.ChangeOp) {
	t.beginRevision(target)
	t.replaceContent(target.node, &node{Size: target.Size})
	if op == api.ChangePurge {
		maskRevision(target.node)
		t.eraseWebDAVState(target.FileId)
	}
	target.IsDeleted, target.ConflictOf = true, 0
	t.finishRevision(target, op)
}

func (t *transaction) resolveConflict(target *entry) {
	if target.ConflictOf != 0 {
		t.beginRevision(target)
		target.ConflictOf = 0
		t.finishRevision(target, api.ChangeUpdate)
	}
}
