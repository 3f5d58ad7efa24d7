package journal

import (
	"bytes"
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// An upload stages pages that no commit uses, and their references would keep the blocks of a purged file
// readable by hash. Erasure therefore marks each block that it releases and that is still referenced. A sweep
// then removes the namespace's uncommitted pages that contain a marked block, and finally the marks.
//
// The sweep also removes every announced page. Its blocks may be those of the purged file that were rewritten before the commit,
// and nothing links them to that file. An upload that is still running has tokens for its blocks, and needs no such page.

// maxSweptBlocks bounds the block references that one command examines, except for its last page.
const maxSweptBlocks = 4 * block.PageLength

// markPurgedBlock restarts the sweep of the namespace, if it has uncommitted pages.
func (t *transaction) markPurgedBlock(hash block.Hash) {
	if !t.isVersion1 && t.command.GetCommit() == nil && t.hasUncommittedPages() {
		t.buffer.setValue(newHashKey(prefixPurgedBlock, t.namespace, hash[:]), nil)
		t.restartSweep()
		t.hasMarkedBlocks = true
	}
}

func (t *transaction) restartSweep() {
	if t.hasUncommittedPages() {
		t.buffer.setValue(newKey(prefixPurgedBlock, t.namespace), nil)
	}
}

// hasUncommittedPages ignores the pages that revisions have released, which expire at once.
func (t *transaction) hasUncommittedPages() bool {
	hasPages, isKnown := t.hasUncommittedPagesByNamespace[t.namespace]
	if isKnown {
		return hasPages
	}
	for _, value := range scanPrefix(t.state, newKey(prefixStagedPage, t.namespace)) {
		if _, stagingTime := cutLastInteger(value); stagingTime != 0 {
			hasPages = true
			break
		}
	}
	if t.hasUncommittedPagesByNamespace == nil {
		t.hasUncommittedPagesByNamespace = map[uint64]bool{}
	}
	t.hasUncommittedPagesByNamespace[t.namespace] = hasPages
	return hasPages
}

// sweepPurgedBlocks advances the first sweep of any namespace. It returns false if there is none.
func (t *transaction) sweepPurgedBlocks() (hasMore bool) {
	if t.hasMarkedBlocks {
		return true // A scan would not observe the new marks.
	}
	prefix := newKey(prefixPurgedBlock)
	for key, firstPageHash := range scanPrefix(t.state, prefix) {
		hasMore = true
		// The cursor of a namespace precedes its marks.
		if isCursor := len(key) == len(prefix)+integerSize; isCursor {
			t.namespace = binary.BigEndian.Uint64(key[len(prefix):])
			t.removeMarkedPages(firstPageHash)
			break
		}
		if t.buffer.deleteKey(key); len(t.buffer.writes) >= maxErasureWrites {
			break
		}
	}
	return hasMore
}

func (t *transaction) removeMarkedPages(firstPageHash []byte) {
	cursorKey, prefix, blockCount := newKey(prefixPurgedBlock, t.namespace), newKey(prefixStagedPage, t.namespace), 0
	for key := range t.state.Scan(newHashKey(prefixStagedPage, t.namespace, firstPageHash), kv.PrefixEnd(prefix)) {
		pageHash := bytes.Clone(key[len(prefix):])
		if blockCount >= maxSweptBlocks {
			t.buffer.setValue(cursorKey, pageHash)
			return
		}
		packed := t.getPageBlocks(pageHash)
		if blockCount += len(packed) / block.PackedRefSize; t.getPageHeader(pageHash).GetIsAnnounced() {
			t.removePage(pageHash, false)
			continue
		}
		for ref := range unpackRefs(packed) {
			if _, isMarked := t.state.Get(newHashKey(prefixPurgedBlock, t.namespace, ref.Hash[:])); isMarked {
				t.removePage(pageHash, false)
				break
			}
		}
	}
	t.buffer.deleteKey(cursorKey)
}
