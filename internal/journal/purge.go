package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

// A purge has two phases, so that no command's cost depends on the number of revisions. purgeFile
// deletes the file, and from then on reads mask its older revisions. ExpirePages commands then erase
// those, a bounded number at a time, and release their blocks.
const (
	// A command erases no further revision once it has reached one of these bounds.
	maxErasureWrites     = 2048
	maxErasureEntryBytes = 1 << 20
)

// purgeFile makes every revision of the file that is, or last was, at path
// unreadable. Each of its journal entries keeps its seq and holds a tombstone.
func (t *transaction) purgeFile(path string) *refusal {
	last := t.getCommittedView().findLastOccupant(path)
	if last == nil {
		return newRefusal(api.CodeNotFound, "no file has ever been at %q", path)
	}
	if last.isDirectory() {
		return newRefusal(api.CodeInvalidRequest, "%q is a directory; purge its files individually", path)
	}
	if reason := checkNotPurged(last); reason != nil {
		return reason
	}
	target := t.findByID(last.FileId)
	if target != nil && t.findByPath(rootEntry, path) == nil {
		return newRefusal(api.CodeInvalidState, "%q was moved to %q; purge it under that path", path, target.getPath())
	}
	t.buffer.setValue(newKey(prefixPendingPurge, t.namespace, last.FileId), appendInteger(nil, 0))
	if target != nil {
		t.deleteEntry(target, api.ChangePurge)
	} else {
		if target = t.getCommittedView().findLastState(last.FileId); target == nil {
			return newRefusal(api.CodeInternal, "the node of file ID %d is unreadable", last.FileId)
		}
		t.writeTombstone(target, api.ChangePurge)
		t.changedDirectories = nil // The file was already deleted, so no directory changes.
	}
	t.addFileResult(target.node)
	t.head.LastPurgeSeq = t.getNextSeq()
	t.events.Purges = append(t.events.Purges, Purge{Namespace: api.NamespaceID(t.namespace), Seq: t.head.LastPurgeSeq})
	return nil
}

// erasePurgedRevisions advances the first pending purge of any namespace. It returns false if there is none.
func (t *transaction) erasePurgedRevisions() bool {
	for key, value := range scanPrefix(t.state, newKey(prefixPendingPurge)) {
		remainder, fileID := cutLastInteger(key)
		_, t.namespace = cutLastInteger(remainder)
		_, firstRevision := cutLastInteger(value)
		t.eraseRevisionsFrom(fileID, firstRevision)
		return true
	}
	return false
}

func (t *transaction) eraseRevisionsFrom(fileID, firstRevision uint64) {
	progressKey, entryBytes := newKey(prefixPendingPurge, t.namespace, fileID), 0
	lower, upper := newKey(prefixOldNode, t.namespace, fileID, firstRevision), newKey(prefixOldNode, t.namespace, fileID+1)
	for _, revision := range decodeRecords[node](t.state.Scan(lower, upper)) {
		if len(t.buffer.writes) >= maxErasureWrites || entryBytes >= maxErasureEntryBytes {
			t.buffer.setValue(progressKey, appendInteger(nil, revision.Revision))
			return
		}
		t.replaceContent(revision, &node{})
		maskRevision(revision)
		t.buffer.setRecord(newKey(prefixOldNode, t.namespace, fileID, revision.Revision), revision)
		journalEntry := t.getJournalEntry(revision.Revision)
		entryBytes += journalEntry.SizeVT()
		maskChanges(journalEntry, map[uint64]bool{fileID: true})
		t.buffer.setRecord(newKey(prefixEntry, t.namespace, revision.Revision), journalEntry)
	}
	t.buffer.deleteKey(progressKey)
}

// listPendingPurges returns the set of file IDs whose journal entries may not be erased yet.
func (v *view) listPendingPurges() map[uint64]bool {
	if v.head.LastPurgeSeq == 0 {
		return nil
	}
	isPending := map[uint64]bool{}
	for key := range scanPrefix(v.state, newKey(prefixPendingPurge, v.namespace)) {
		_, fileID := cutLastInteger(key)
		isPending[fileID] = true
	}
	return isPending
}

// maskRevision removes the content and attributes from revision, in place.
func maskRevision(revision *node) {
	revision.Size, revision.ContentId, revision.Blocks, revision.Attributes = 0, nil, nil, nil
	revision.IsPurged, revision.Op = true, string(api.ChangePurge)
}

// maskChanges replaces the changes of the file IDs in isPurged with tombstones, in place.
func maskChanges(journalEntry *wire.JournalEntry, isPurged map[uint64]bool) {
	for index, change := range journalEntry.GetChanges() {
		if isPurged[change.FileId] {
			journalEntry.Changes[index] = &wire.Change{
				Op: string(api.ChangePurge), FileId: change.FileId, ParentId: change.ParentId, Path: change.Path, OldPath: change.OldPath, Kind: change.Kind,
			}
		}
	}
}
