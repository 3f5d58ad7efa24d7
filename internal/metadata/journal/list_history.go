package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func (v *view) listHistory(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	past, token, reason := v.parsePageToken(query)
	if reason != nil {
		return reason
	}
	// The token holds the file ID, because the path may name another file by the next page.
	_, fileID := cutLastInteger([]byte(token.position))
	if fileID == 0 {
		if err := api.ValidatePath(query.Path); query.FileId == 0 && err != nil {
			return convertValidationError(err)
		}
		file := past.findLastSelected(query)
		if file == nil {
			return newRefusal(api.CodeNotFound, "%s has no history", describeTarget(&operation{FileId: query.FileId, Path: query.Path}))
		}
		fileID = file.FileId
	}
	for event := past.findLastEvent(fileID); event != nil; event = v.withSeq(event.Revision - 1).findLastEvent(fileID) {
		if len(answer.Entries) == getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = pageToken{seq: event.Revision, position: string(appendInteger(nil, fileID))}.String()
			break
		}
		appendFileInfo(answer, event, event.Op)
	}
	return nil
}

func (v *view) listDeleted(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	_, token, reason := v.parsePageToken(query)
	if reason != nil {
		return reason
	}
	upper := newKey(prefixDeletion, v.namespace, currentSeq)
	if token.seq != 0 {
		upper = append(newKey(prefixDeletion, v.namespace, token.seq), token.position...)
	}
	for key := range v.state.ScanReverse(newKey(prefixDeletion, v.namespace), upper) {
		if len(answer.Entries) == getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = token.String()
			break
		}
		_, fileID := cutLastInteger(key)
		if deletion := v.findLastEvent(fileID); deletion != nil {
			appendFileInfo(answer, deletion, deletion.Op)
			token = pageToken{seq: deletion.Revision, position: string(appendInteger(nil, fileID))}
		}
	}
	return nil
}

// listConflicts adds each conflict copy followed by its original. Each page describes the current state.
func (v *view) listConflicts(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	_, token, reason := v.parsePageToken(query)
	if reason != nil {
		return reason
	}
	prefix := newKey(prefixConflict, v.namespace)
	_, firstID := cutLastInteger([]byte(token.position))
	for key := range v.state.Scan(newKey(prefixConflict, v.namespace, firstID), kv.PrefixEnd(prefix)) {
		_, fileID := cutLastInteger(key)
		conflictCopy := v.findByID(fileID)
		if conflictCopy == nil {
			continue // An ancestor is deleted.
		}
		if len(answer.Entries) == 2*getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = pageToken{seq: v.seq, position: string(appendInteger(nil, fileID))}.String()
			break
		}
		original, op := v.findByID(conflictCopy.ConflictOf), ""
		if original == nil {
			original, op = v.findLastEvent(conflictCopy.ConflictOf), string(api.ChangeDelete)
		}
		if original == nil {
			return newRefusal(api.CodeInternal, "the node of file ID %d is unreadable", conflictCopy.ConflictOf)
		}
		conflictCopy, original = v.attributeConflict(conflictCopy, original)
		appendFileInfo(answer, conflictCopy, "")
		appendFileInfo(answer, original, op)
	}
	return nil
}
