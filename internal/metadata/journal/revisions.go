package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A node is changed by calling beginRevision, modifying its fields and calling
// finishRevision. A commit that changes a node twice stores only the last state.

// newEntry returns an unstored entry with a new file ID.
func (t *transaction) newEntry(kind string) *entry {
	t.head.LastFileId = max(t.head.LastFileId, t.shard.FileIdFloor) + 1
	return &entry{node: &node{FileId: t.head.LastFileId, Kind: kind}}
}

// beginRevision moves the stored revision of target to its history, and removes
// it from the indexes that finishRevision fills.
func (t *transaction) beginRevision(target *entry) {
	if target.IsDeleted {
		t.buffer.deleteKey(newKey(prefixDeletion, t.namespace, target.Revision, target.FileId))
	}
	if target.ConflictOf != 0 {
		t.buffer.deleteKey(newKey(prefixConflict, t.namespace, target.FileId))
	}
	if target.Revision != t.getNextSeq() {
		t.storeNode(newKey(prefixOldNode, t.namespace, target.FileId, target.Revision), target.node)
		target.HoldsReferences, target.Op = false, ""
	}
}

// finishRevision stores target and adds its change to the journal entry.
func (t *transaction) finishRevision(target *entry, op api.ChangeOp) *wire.Change {
	wasCreated := target.Op == string(api.ChangeCreate) || target.Op == string(api.ChangeMkdir)
	if !wasCreated || target.IsDeleted {
		target.Op = string(op)
	}
	target.Revision, target.TimeUnixNano = t.getNextSeq(), t.getEntryTime()
	target.User, target.Device = t.command.User, t.command.Device
	t.storeNode(newKey(prefixNode, t.namespace, target.FileId), target.node)
	t.invalidateAncestor(target.FileId)
	t.countLinkedEntry(target, op)
	if op == api.ChangeDelete {
		t.buffer.setValue(newKey(prefixDeletion, t.namespace, target.Revision, target.FileId), nil)
	}
	if target.ConflictOf != 0 {
		t.buffer.setValue(newKey(prefixConflict, t.namespace, target.FileId), nil)
	}
	t.markAncestorsChanged(target)
	change := target.newStateChange(op)
	t.addChange(change)
	return change
}

func (t *transaction) markAncestorsChanged(target *entry) {
	if target.parent == t.lastMarkedDirectory {
		return
	}
	t.lastMarkedDirectory = target.parent
	for ancestor := target.parent; ancestor != rootEntry; ancestor = ancestor.parent {
		t.changedDirectories = append(t.changedDirectories, ancestor.node)
	}
}

// linkEntry makes target the child of parent with name, which must be unoccupied.
func (t *transaction) linkEntry(target, parent *entry, name string) *refusal {
	target.parent, target.Name = parent, name
	target.ParentId, target.ParentIncarnation = parent.FileId, parent.Incarnation
	if target.getPathLength().exceedsLimit(maxPathLength) {
		return convertValidationError(api.ValidatePath(target.getPath()))
	}
	if t.needsSpellingKey(target) {
		if reason := t.reserveSpelling(target); reason != nil {
			return reason
		}
	}
	link := &journalpb.Link{FileId: target.FileId, StartSeq: t.getNextSeq()}
	t.buffer.setRecord(newLinkKey(prefixLink, t.namespace, parent.node, api.FoldName(name)), link)
	return nil
}

// unlinkEntry frees the name of target, and keeps the link for reads at earlier seqs.
func (t *transaction) unlinkEntry(target *entry) {
	foldedName := api.FoldName(target.Name)
	key := newLinkKey(prefixLink, t.namespace, target.parent.node, foldedName)
	link := getRecord[journalpb.Link](t.state, key)
	t.uncountEntry(target, link.GetStartSeq())
	if link != nil && link.StartSeq != t.getNextSeq() {
		t.buffer.setRecord(appendInteger(newOldLinkPrefix(t.namespace, target.parent.node, foldedName), t.getNextSeq()), link)
	}
	t.buffer.deleteKey(key)
}

// getPreviousRevision returns the revision of target before this commit, or 0 if it did not exist.
func (t *transaction) getPreviousRevision(target *entry) uint64 {
	if target.Revision != t.getNextSeq() {
		return target.Revision
	}
	if previous := t.getCommittedView().findByID(target.FileId); previous != nil {
		return previous.Revision
	}
	return 0
}

// getCommittedView returns the view without the writes of this transaction.
// Reads of history must use it, because scans do not observe buffered writes.
func (t *transaction) getCommittedView() *view {
	if t.committedState == nil {
		t.committedState = &writeBuffer{Reader: t.buffer.Reader}
	}
	return &view{state: t.committedState, namespace: t.namespace, head: t.head, seq: t.head.Seq}
}
