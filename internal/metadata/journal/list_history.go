package journal

import (
	"cmp"
	"iter"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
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
		file := past.findLastSelected(query, 0)
		if file == nil {
			return newRefusal(api.CodeNotFound, "%s has no history", describeTarget(&operation{FileId: query.FileId, Path: query.Path}))
		}
		fileID = file.FileId
	}
	budget := pageBudget{state: v.state, answer: answer}
	for event := past.findLastEvent(fileID); event != nil; event = v.withSeq(event.Revision - 1).findLastEvent(fileID) {
		if len(answer.Entries) == getLimit(query, api.MaxListLimit) || !budget.admitItem() {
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
	filter := restorableFilter{current: v, remainingEntryCount: maxExaminedEntries}
	budget := pageBudget{state: v.state, answer: answer}
	for deletion, position := range v.scanDeletions(token) {
		if !budget.admitItem() {
			answer.NextPageToken = token.String()
			break
		}
		nextToken := pageToken{seq: deletion.Revision, position: position}
		if query.ListsRestorable {
			if deletion = filter.findRestorable(deletion); deletion == nil {
				token = nextToken
				continue
			}
		}
		if len(answer.Entries) == getLimit(query, api.MaxListLimit) {
			answer.NextPageToken = token.String()
			break
		}
		appendFileInfo(answer, deletion, deletion.Op)
		token = nextToken
	}
	return nil
}

// scanDeletions yields the deletions that follow token. A position is the file ID of a key, and for a former child also its folded name.
func (v *view) scanDeletions(token pageToken) iter.Seq2[*entry, string] {
	return func(yield func(*entry, string) bool) {
		upper := append(newKey(prefixDeletion, v.namespace, cmp.Or(token.seq, currentSeq)), token.position...)
		for key, value := range v.state.ScanReverse(newKey(prefixDeletion, v.namespace), upper) {
			remainder, fileID := cutLastInteger(key)
			_, deletionSeq := cutLastInteger(remainder)
			position := string(appendInteger(nil, fileID))
			if len(value) == 0 {
				if deletion := v.findLastEvent(fileID); deletion != nil && !yield(deletion, position) {
					return
				}
				continue
			}
			children, journalEntry := decodeFormerChildren(fileID, value), v.getEntryHeader(deletionSeq)
			if lastName, isSameKey := strings.CutPrefix(token.position, position); isSameKey && deletionSeq == token.seq {
				children.firstName = lastName + "\x01"
			}
			for foldedName, child := range v.scanFormerChildren(children) {
				if child != nil && !yield(v.withSeq(deletionSeq).locateNode(newImpliedTombstone(child, deletionSeq, journalEntry)), position+foldedName) {
					return
				}
			}
		}
	}
}
