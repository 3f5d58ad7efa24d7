package journal

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A purge has two phases, so that no command's cost depends on the number of revisions. purgeFile
// deletes the file, and from then on reads mask its older revisions. ExpirePages commands then erase
// those, a bounded number at a time, and release their blocks.
const (
	// A command erases no further revision once it has reached one of these bounds.
	maxErasureWrites     = 2048
	maxErasureEntryBytes = 1 << 20
)

// maxListedOccupants bounds the files that the refusal of an ambiguous path names.
const maxListedOccupants = 100

// selectPurgeTarget returns the last state of the file with purge.FileId, or of the file that is, or last was, at purge.Path.
func (t *transaction) selectPurgeTarget(purge *journalpb.Purge) (*entry, *refusal) {
	committed := t.getCommittedView()
	if purge.FileId != 0 {
		last := committed.findLastState(purge.FileId)
		if last == nil {
			return nil, newRefusal(api.CodeNotFound, "no file has the ID %d", purge.FileId)
		}
		t.result.Path = last.getPath()
		return last, nil
	}
	last := committed.findLastOccupant(purge.Path)
	if last == nil {
		return nil, newRefusal(api.CodeNotFound, "no file has ever been at %q", purge.Path)
	}
	if t.isVersion1 {
		return last, nil
	}
	return last, committed.checkOnlyOccupant(purge.Path, last)
}

// checkOnlyOccupant refuses a path that has held an unpurged file other than last.
func (v *view) checkOnlyOccupant(path string, last *entry) *refusal {
	var fileIDs []uint64
	var descriptions []string
	search := occupantSearch{view: v, remainingFormerLinks: math.MaxInt, yield: func(occupant *entry) bool {
		if !occupant.isDirectory() && !occupant.IsPurged && !slices.Contains(fileIDs, occupant.FileId) {
			fileIDs = append(fileIDs, occupant.FileId)
			descriptions = append(descriptions, fmt.Sprintf("file ID %d (revision %d, %d bytes)", occupant.FileId, occupant.Revision, occupant.Size))
		}
		return len(fileIDs) < maxListedOccupants
	}}
	search.visitDirectory(rootEntry.node, path, seqRange{start: 0, end: v.seq + 1})
	if len(fileIDs) == 0 || len(fileIDs) == 1 && fileIDs[0] == last.FileId {
		return nil
	}
	reason := newRefusal(api.CodeInvalidState,
		"%q has named more than one entry; purge by file ID. The newest unpurged files are: %s", path, strings.Join(descriptions, ", "))
	reason.FileIds = fileIDs
	return reason
}

// purgeFile makes every revision of a file unreadable. Each of its journal entries keeps its seq and holds a tombstone.
func (t *transaction) purgeFile(purge *journalpb.Purge) *refusal {
	last, reason := t.selectPurgeTarget(purge)
	if reason != nil {
		return reason
	}
	if last.isDirectory() {
		return newRefusal(api.CodeInvalidRequest, "%q is a directory; purge its files individually", last.getPath())
	}
	current := t.getNode(last.FileId) // last may be an earlier state, at purge.Path.
	if current == nil {
		return newRefusal(api.CodeInternal, "the node of file ID %d is unreadable", last.FileId)
	}
	if t.isRepeatedPurge = last.IsPurged && t.shard.FormatVersion >= 4; t.isRepeatedPurge {
		t.addFileResult(current)
		return nil
	}
	if reason := checkNotPurged(last); reason != nil {
		return reason
	}
	if purge.ExpectedRevision != 0 && purge.ExpectedRevision != current.Revision {
		return newRefusal(api.CodeInvalidState, "file ID %d has revision %d, and expected_revision is %d", last.FileId, current.Revision, purge.ExpectedRevision)
	}
	revocation := &journalpb.Revocation{FileId: last.FileId, Revision: current.Revision, RevisionUnixNano: current.TimeUnixNano}
	target := t.findByID(last.FileId)
	if target != nil && purge.FileId == 0 && t.findByPath(rootEntry, purge.Path) == nil {
		return newRefusal(api.CodeInvalidState, "%q was moved to %q; purge it under that path", purge.Path, target.getPath())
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
	if t.shard.FormatVersion >= 4 {
		t.startErasure()
		t.restartSweep()
		if isReplay := t.command.User == ""; !isReplay {
			t.revocation = revocation
		}
	}
	return nil
}

// planPurge executes a purge and discards its writes.
func planPurge(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) *refusal {
	current := &view{state: state, namespace: query.Namespace, seq: currentSeq}
	if !query.IsAdministrator {
		return cmp.Or(current.authorizeQuery(query), newAdministratorRequired(query.User))
	}
	if query.Command.GetPurge() == nil || query.Command.Namespace != query.Namespace {
		return newRefusal(api.CodeInvalidRequest, "the planned command is not a purge in the namespace of the query")
	}
	execution := newTransaction(getShardState(state), state, &Events{}, query.Command, query.ArrivalUnixNano)
	result := execution.executeCommand()
	if result.Refusal != nil {
		return result.Refusal
	}
	state.discardWrites()
	if reason := current.loadHead(); reason != nil {
		return reason
	}
	if last := current.withSeq(current.head.Seq).findLastState(result.FileIds[0]); last != nil { // It is nil only after a storage error.
		appendFileInfo(answer, last, "")
	}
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
		t.eraseMark(revision)
		t.replaceContent(revision, &node{})
		maskRevision(revision)
		t.buffer.setRecord(newKey(prefixOldNode, t.namespace, fileID, revision.Revision), revision)
		var journalEntry *wire.JournalEntry
		if catchDamage(func() { journalEntry = t.getJournalEntry(revision.Revision) }) != nil {
			entryBytes = maxErasureEntryBytes
			continue // No request can read the entry, and a refusal would stop every purge of the shard.
		}
		entryBytes += journalEntry.SizeVT()
		maskChanges(journalEntry, map[uint64]bool{fileID: true})
		t.storeJournalEntry(revision.Revision, journalEntry)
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

// maskLockChange replaces each change of a purged file's lock with a tombstone, in place.
// Such a change is not a revision, so erasure does not find it.
func (v *view) maskLockChange(journalEntry *wire.JournalEntry) {
	if journalEntry.Seq > v.head.LastPurgeSeq {
		return
	}
	isPurged := map[uint64]bool{}
	for _, change := range journalEntry.Changes {
		if op := api.ChangeOp(change.Op); op == api.ChangeLock || op == api.ChangeUnlock || op == api.ChangeBreakLock {
			isPurged[change.FileId] = v.getNode(change.FileId).GetIsPurged()
		}
	}
	maskChanges(journalEntry, isPurged)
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
