package journal

import (
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// unpackRefs yields the complete references of a packed block list.
func unpackRefs(packed []byte) iter.Seq[block.Ref] {
	return func(yield func(block.Ref) bool) {
		for offset := 0; offset+block.PackedRefSize <= len(packed); offset += block.PackedRefSize {
			if !yield(block.UnpackRef(packed[offset:])) {
				return
			}
		}
	}
}

// findMissingBlocks returns the concatenated hashes of the blocks that the namespace does not reference.
func (v *view) findMissingBlocks(packed []byte) (missing []byte) {
	for ref := range unpackRefs(packed) {
		reference := getRecord[journalpb.BlockReference](v.state, newBlockReferenceKey(ref.Hash, v.namespace))
		if reference == nil || reference.Size != ref.Size {
			missing = append(missing, ref.Hash[:]...)
		}
	}
	return missing
}

// adjustBlockReferences adds delta, which is 1 or -1, to the count of each block. Without a quota, only a decrement reads the record.
func (t *transaction) adjustBlockReferences(packed []byte, delta int) {
	if delta < 0 {
		t.releaseBlocks(packed, true)
		return
	}
	for ref := range unpackRefs(packed) {
		key, operand := newBlockReferenceKey(ref.Hash, t.namespace), journalpb.BlockReference{ReferenceCount: 1, Size: ref.Size}
		if t.head.GetAccounting() != nil { // A merge keeps only the fields of its operand.
			operand.IsCounted = getRecord[journalpb.BlockReference](t.state, key).GetIsCounted()
		}
		t.buffer.mergeRecord(key, &operand)
	}
}

// releaseBlocks decrements the count of each block. wasCommitted is set if a revision held the references.
func (t *transaction) releaseBlocks(packed []byte, wasCommitted bool) {
	for ref := range unpackRefs(packed) {
		key := newBlockReferenceKey(ref.Hash, t.namespace)
		stored := getRecord[journalpb.BlockReference](t.state, key)
		count := stored.GetReferenceCount() - 1
		if count == 0 {
			if t.buffer.deleteKey(key); stored.IsCounted {
				t.subtractStoredBytes(int64(stored.Size))
			}
			continue
		}
		t.buffer.setRecord(key, &journalpb.BlockReference{ReferenceCount: count, Size: ref.Size, IsCounted: stored.GetIsCounted()})
		if wasCommitted {
			t.markPurgedBlock(ref.Hash)
		}
	}
}

// checkPins is the last check of every command that adds references.
func (t *transaction) checkPins(pins *journalpb.Pins, missingBlocks []byte) *refusal {
	if len(missingBlocks)+len(t.missingPages) > 0 {
		return newMissingBlocksRefusal(missingBlocks, t.missingPages)
	}
	if pins.GetIsIncomplete() {
		return newRefusal(CodeStalePins, "some blocks are not pinned")
	}
	if pins.GetEpoch() < t.shard.Fence && !fault.IsDefectEnabled(fault.SkipGCFence) {
		return newRefusal(CodeStalePins, "pins have GC epoch %d, and the fence is %d", pins.GetEpoch(), t.shard.Fence)
	}
	isPinned := map[string]bool{}
	for contentID := range slices.Chunk(pins.GetContentIds(), block.HashSize) {
		isPinned[string(contentID)] = true
	}
	for _, source := range t.sources {
		if !isPinned[string(source.ContentId)] {
			return newRefusal(CodeStalePins, "source content %x is not pinned", source.ContentId)
		}
	}
	return nil
}

func newMissingBlocksRefusal(missingBlocks, missingPages []byte) *refusal {
	reason := newRefusal(api.CodeMissingBlocks, "%d blocks must be uploaded and %d pages must be staged",
		len(missingBlocks)/block.HashSize, len(missingPages)/block.HashSize)
	reason.MissingBlocks, reason.MissingPages = missingBlocks, missingPages
	return reason
}
