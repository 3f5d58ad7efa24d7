package journal

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	// minLargeValueBytes is well below the length from which a split divides a value. Longer values are compared with other records.
	minLargeValueBytes = 256 << 10
	// bytesPerExaminedRecord is the length of a value that costs as much to decode as one lookup.
	bytesPerExaminedRecord = 1 << 10
)

// checkRecords adds the damaged revisions, journal entries and page lists of a shard to answer, in pages of about
// maxExaminedRecordCount records. The page token is the next key.
func checkRecords(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) *refusal {
	startKey, err := base64.RawURLEncoding.DecodeString(query.PageToken)
	if err != nil {
		return newRefusal(api.CodeInvalidRequest, "page_token is not the next_page_token of a check of records")
	}
	current := &view{state: state}
	for _, prefix := range [...]byte{prefixNode, prefixOldNode, prefixEntry, prefixPagedContent} {
		lower, upper := slices.MaxFunc([][]byte{{prefix}, startKey}, bytes.Compare), []byte{prefix + 1}
		if bytes.Compare(lower, upper) >= 0 {
			continue
		}
		for key, value := range state.Scan(lower, upper) {
			if state.lookupCount > maxExaminedRecordCount || len(answer.DamagedRecords) == getLimit(query, api.MaxListLimit) {
				answer.NextPageToken = base64.RawURLEncoding.EncodeToString(key)
				return nil
			}
			state.lookupCount += len(value) / bytesPerExaminedRecord
			if namespace := binary.BigEndian.Uint64(key[1:]); current.head == nil || namespace != current.namespace {
				current = &view{state: state, namespace: namespace, head: getRecord[journalpb.Head](state, newKey(prefixHead, namespace))}
				current.seq = current.head.GetSeq()
			}
			if err := catchDamage(func() { current.checkRecord(key, value) }); err != nil {
				answer.DamagedRecords = append(answer.DamagedRecords, &journalpb.DamagedRecord{
					Namespace: current.namespace, NamespaceName: current.head.GetName(), Description: err.Error(),
				})
			}
		}
	}
	return nil
}

// checkRecord panics with a damageError if it finds damage.
func (v *view) checkRecord(key, value []byte) {
	switch key[0] {
	case prefixEntry:
		if _, seq := cutLastInteger(key); len(value) >= minLargeValueBytes {
			v.compareEntryWithNodes(decodeJournalEntry(seq, value))
		} else if (&wire.JournalEntry{}).UnmarshalVTUnsafe(value) != nil {
			decodeJournalEntry(seq, value)
		}
	case prefixPagedContent:
		contentID, paged := key[1+integerSize:], decodeRecord[journalpb.PagedContent](value)
		if requireContent(&journalpb.Content{ContentId: contentID, Paged: paged}); len(value) >= minLargeValueBytes {
			v.compareReferenceCount(contentID, paged.ReferenceCount)
		}
	default:
		revision := &node{}
		if decodeWithoutContentIDs(revision, value); isPaged(revision) && !revision.IsDeleted && !revision.IsContentPurged && v.lacksPageList(revision) {
			panic(damageError{description: fmt.Sprintf("revision %d of %q (file ID %d) has no page list, so its content is lost",
				revision.Revision, v.withSeq(revision.Revision).locateNode(revision).getPath(), revision.FileId)})
		}
	}
}

// lacksPageList is false for a purged file, whose revisions are erased one at a time.
func (v *view) lacksPageList(revision *node) bool {
	_, isStored := v.state.Get(newHashKey(prefixPagedContent, v.namespace, revision.ContentId))
	return !isStored && !v.getNode(revision.FileId).GetIsPurged()
}

// compareEntryWithNodes finds a change that has the file ID of one change and the path of another.
func (v *view) compareEntryWithNodes(journalEntry *wire.JournalEntry) {
	past, isCompared := v.withSeq(journalEntry.Seq), map[uint64]bool{}
	for _, change := range slices.Backward(journalEntry.Changes) {
		if op := api.ChangeOp(change.Op); !isCompared[change.FileId] && (op == api.ChangeCreate || op == api.ChangeUpdate || op == api.ChangeMove) {
			if revision := past.getNode(change.FileId); revision.GetRevision() != journalEntry.Seq || revision.Name != path.Base(change.Path) {
				panic(damageError{description: fmt.Sprintf("journal entry %d contradicts the revision of file ID %d", journalEntry.Seq, change.FileId)})
			}
		}
		isCompared[change.FileId] = true
	}
}

// compareReferenceCount scans every revision of the namespace. A list of minLargeValueBytes describes over 7 million blocks.
func (v *view) compareReferenceCount(contentID []byte, referenceCount uint64) {
	var holderCount uint64
	var holder *node
	for _, prefix := range [...][]byte{newKey(prefixOldNode, v.namespace), newKey(prefixNode, v.namespace)} {
		for _, value := range v.state.Scan(prefix, kv.PrefixEnd(prefix)) {
			if !bytes.Contains(value, contentID) {
				continue
			}
			if revision := decodeRecord[node](bytes.Clone(value)); revision.HoldsReferences && bytes.Equal(revision.ContentId, contentID) {
				holderCount, holder = holderCount+1, revision
			}
		}
	}
	if holderCount > referenceCount {
		panic(damageError{description: fmt.Sprintf("%d revisions share the content of %q (file ID %d), which counts %d, so a purge of some destroys the others",
			holderCount, v.withSeq(holder.Revision).locateNode(holder).getPath(), holder.FileId, referenceCount)})
	}
}
