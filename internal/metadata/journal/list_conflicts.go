package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// listConflicts adds each conflict copy followed by its original, and then the marks if query.IncludesMarks is set.
// Each page describes the current state. A position is the file ID of a copy, or the file ID and revision of a mark.
func (v *view) listConflicts(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	_, token, reason := v.parsePageToken(query)
	if reason != nil {
		return reason
	}
	budget := &pageBudget{state: v.state, answer: answer}
	if query.IncludesMarks && len(token.position) > integerSize {
		v.listMarks(query, token.position, budget, answer)
		return nil
	}
	prefix := newKey(prefixConflict, v.namespace)
	_, firstID := cutLastInteger([]byte(token.position))
	for key := range v.state.Scan(newKey(prefixConflict, v.namespace, firstID), kv.PrefixEnd(prefix)) {
		_, fileID := cutLastInteger(key)
		conflictCopy := v.findByID(fileID)
		if !budget.admitItem() || conflictCopy != nil && len(answer.Entries) == 2*getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = pageToken{seq: v.seq, position: string(appendInteger(nil, fileID))}.String()
			return nil
		}
		if conflictCopy == nil {
			continue // An ancestor is deleted.
		}
		original, op := v.findByID(conflictCopy.ConflictOf), ""
		if original == nil {
			original, op = v.findLastEvent(conflictCopy.ConflictOf), string(api.ChangeDelete)
		}
		if original == nil { // See isSkippedID. The copy is listed like a conflict with a deletion.
			original, op = conflictCopy, ""
		}
		conflictCopy, original = v.attributeConflict(conflictCopy, original)
		appendFileInfo(answer, conflictCopy, "")
		appendFileInfo(answer, original, op)
	}
	if query.IncludesMarks {
		v.listMarks(query, "", budget, answer)
	}
	return nil
}

// listMarks adds, from position on, the entry of each mark followed by the superseded revision.
func (v *view) listMarks(query *journalpb.Query, position string, budget *pageBudget, answer *journalpb.Answer) {
	prefix := newKey(prefixMark, v.namespace)
	for key, mark := range decodeRecords[journalpb.Mark](v.state.Scan(append(newKey(prefixMark, v.namespace), position...), kv.PrefixEnd(prefix))) {
		remainder, revision := cutLastInteger(key)
		_, fileID := cutLastInteger(remainder)
		superseded, save := v.withSeq(revision).findByID(fileID), v.withSeq(mark.Revision).getNode(mark.FileId)
		current, op := v.findByID(mark.FileId), ""
		if current == nil {
			current = v.findLastEvent(mark.FileId)
		}
		// A storage error fails the query, and erasure will remove the mark of a purged revision.
		isListed := superseded != nil && save != nil && current != nil && !superseded.IsPurged
		if !budget.admitItem() || isListed && len(answer.Entries) == 2*getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = pageToken{seq: v.seq, position: string(key[len(prefix):])}.String()
			return
		}
		if !isListed {
			continue
		}
		if current.IsDeleted {
			op = current.Op
		}
		appendFileInfo(answer, withAuthor(current, save), op)
		appendFileInfo(answer, withAuthor(superseded, v.findLastEdit(superseded.node)), "")
		answer.SupersededSeqs = append(answer.SupersededSeqs, v.findLastCurrentSeq(superseded.node, mark.Revision))
		answer.MarkSeqs = append(answer.MarkSeqs, mark.Revision)
	}
}

// findLastCurrentSeq returns the last seq before endSeq at which revision was the state of an existing file.
func (v *view) findLastCurrentSeq(revision *node, endSeq uint64) uint64 {
	if last := v.getNode(revision.FileId); last.GetRevision() > revision.Revision {
		endSeq = min(endSeq, last.Revision)
	}
	lower, upper := newKey(prefixOldNode, v.namespace, revision.FileId, revision.Revision+1), newKey(prefixOldNode, v.namespace, revision.FileId, endSeq)
	for key := range v.state.Scan(lower, upper) {
		_, endSeq = cutLastInteger(key)
		break
	}
	if deletionSeq := v.withSeq(endSeq - 1).findDeletionSeq(revision); deletionSeq != 0 {
		return deletionSeq - 1
	}
	return endSeq - 1
}
