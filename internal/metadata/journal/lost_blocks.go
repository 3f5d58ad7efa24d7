package journal

import (
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// Bounds of one answer to LIST_LOST_RANGES.
const (
	maxLostRangeCount      = 1000
	maxExaminedRecordCount = 16 << 10
)

func newLostBlockKey(hash []byte) []byte { return append(newKey(prefixLostBlock), hash...) }

func isReferenced(state *writeBuffer, hash block.Hash) bool {
	for range scanPrefix(state, newBlockReferencePrefix(hash)) {
		return true
	}
	return false
}

// recordLostBlocks ignores the blocks that no namespace of this shard references.
func (t *transaction) recordLostBlocks(command *journalpb.RecordLostBlocks) {
	for ref := range unpackRefs(command.Recovered) {
		t.buffer.deleteKey(newLostBlockKey(ref.Hash[:]))
	}
	for ref := range unpackRefs(command.Lost) {
		if isReferenced(t.state, ref.Hash) {
			t.buffer.setValue(newLostBlockKey(ref.Hash[:]), ref.AppendPacked(nil))
		}
	}
}

// filterReferencedBlocks returns the part of a packed block list that any namespace references.
func filterReferencedBlocks(state *writeBuffer, packed []byte) (referenced []byte) {
	for ref := range unpackRefs(packed) {
		if isReferenced(state, ref.Hash) {
			referenced = ref.AppendPacked(referenced)
		}
	}
	return referenced
}

func listLostBlocks(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) {
	maxBytes := getLimit(query, maxReferenceLimit) * block.PackedRefSize
	for _, packed := range state.Scan(newLostBlockKey(query.Hashes), kv.PrefixEnd(newKey(prefixLostBlock))) {
		if answer.HasMore = len(answer.Blocks) == maxBytes; answer.HasMore {
			break
		}
		answer.Blocks = append(answer.Blocks, packed...)
	}
}

// mayHaveLostBlocks spares the unaffected namespaces a scan of their files, unless the shard has very many lost blocks.
func (v *view) mayHaveLostBlocks() bool {
	examinedCount := 0
	for _, packed := range scanPrefix(v.state, newKey(prefixLostBlock)) {
		if examinedCount++; examinedCount > maxExaminedRecordCount || len(v.findMissingBlocks(packed)) == 0 {
			return true
		}
	}
	return false
}

// listLostRanges locates lost blocks in the current files, in the order of file IDs and offsets.
func (v *view) listLostRanges(query *journalpb.Query, answer *journalpb.Answer) {
	if query.FileId == 0 && !v.mayHaveLostBlocks() {
		return
	}
	examinedCount := 0
	shouldStop := func(fileID, offset uint64) bool {
		if examinedCount++; examinedCount > maxExaminedRecordCount || len(answer.LostRanges) == maxLostRangeCount {
			answer.NextLostRange = &journalpb.LostRange{FileId: fileID, Offset: offset}
		}
		return answer.NextLostRange != nil
	}
	for _, file := range decodeRecords[node](v.state.Scan(newKey(prefixNode, v.namespace, query.FileId), kv.PrefixEnd(newKey(prefixNode, v.namespace)))) {
		var startOffset uint64
		if file.FileId == query.FileId {
			startOffset = query.Offset
		}
		if shouldStop(file.FileId, startOffset) {
			return
		}
		if file.IsDeleted || file.IsPurged {
			continue
		}
		for offset, ref := range v.iterateBlocks(file, startOffset) {
			if shouldStop(file.FileId, offset) {
				return
			}
			if _, isLost := v.state.Get(newLostBlockKey(ref.Hash[:])); !isLost {
				continue
			}
			located := v.findByID(file.FileId)
			if located == nil {
				break // An ancestor was deleted.
			}
			answer.LostRanges = append(answer.LostRanges, &journalpb.LostRange{FileId: file.FileId, Path: located.getPath(), Offset: offset, Block: ref.AppendPacked(nil)})
		}
	}
}

// iterateBlocks yields the blocks of file that begin at or after startOffset, with their offsets.
func (v *view) iterateBlocks(file *node, startOffset uint64) func(yield func(uint64, block.Ref) bool) {
	return func(yield func(uint64, block.Ref) bool) {
		var offset uint64
		yieldBlocks := func(packed []byte) bool {
			for ref := range unpackRefs(packed) {
				if offset >= startOffset && !yield(offset, ref) {
					return false
				}
				offset += uint64(ref.Size)
			}
			return true
		}
		if !isPaged(file) {
			yieldBlocks(file.Blocks)
			return
		}
		for pageHash := range slices.Chunk(v.getPagedContent(file.ContentId).GetPageHashes(), block.HashSize) {
			if pageEnd := offset + uint64(v.getPageHeader(pageHash).GetSize()); pageEnd <= startOffset {
				offset = pageEnd
			} else if !yieldBlocks(v.getPageBlocks(pageHash)) {
				return
			}
		}
	}
}
