package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

// purgeFile erases the content of every revision of the file that is, or last
// was, at path. Each of its journal entries keeps its seq and holds a tombstone.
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
	for _, old := range decodeRecords[node](scanPrefix(t.state, newKey(prefixOldNode, t.namespace, last.FileId))) {
		t.eraseRevision(old)
		t.buffer.setRecord(newKey(prefixOldNode, t.namespace, old.FileId, old.Revision), old)
	}
	if target != nil {
		t.eraseRevision(target.node)
		t.deleteEntry(target, api.ChangePurge)
	} else {
		if target = t.getCommittedView().findLastState(last.FileId); target == nil {
			return newRefusal(api.CodeInternal, "the node of file ID %d is unreadable", last.FileId)
		}
		t.eraseRevision(target.node)
		t.writeTombstone(target, api.ChangePurge)
		t.changedDirectories = nil // The file was already deleted, so no directory changes.
	}
	t.addFileResult(target.node)
	t.head.HasPurgedFiles = true
	// The next expiry removes the remaining pages of a long file.
	for _, pageHash := range t.releasedPageHashes[:min(len(t.releasedPageHashes), maxRemovedPagesPerCommand)] {
		t.removePage(pageHash)
	}
	return nil
}

// eraseRevision modifies revision in place and rewrites its journal entry.
func (t *transaction) eraseRevision(revision *node) {
	t.replaceContent(revision, &node{})
	revision.IsPurged, revision.Op = true, string(api.ChangePurge)
	key := newKey(prefixEntry, t.namespace, revision.Revision)
	journalEntry := getRecord[wire.JournalEntry](t.state, key)
	for index, change := range journalEntry.GetChanges() {
		if change.FileId == revision.FileId {
			journalEntry.Changes[index] = &wire.Change{
				Op: revision.Op, FileId: change.FileId, ParentId: change.ParentId, Path: change.Path, OldPath: change.OldPath, Kind: change.Kind,
			}
		}
	}
	t.buffer.setRecord(key, journalEntry)
}
