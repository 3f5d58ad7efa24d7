package journal

import (
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
)

// Since format version 2, a stored node or change that holds its block list omits its
// content ID, which does not compress. journal/apply-on-large-state.md has the measurements.

// deriveContentID returns contentID unless it was omitted.
func deriveContentID(contentID, packedBlocks []byte) []byte {
	if len(contentID) > 0 || len(packedBlocks) == 0 {
		return contentID
	}
	pageHash := block.Sum(packedBlocks)
	return computeHash(pageHash[:])
}

// restoreContentIDs completes a decoded record of any type.
func restoreContentIDs(record any) {
	switch record := record.(type) {
	case *node:
		record.ContentId = deriveContentID(record.ContentId, record.Blocks)
	case *wire.JournalEntry:
		for _, change := range record.Changes {
			change.ContentId = deriveContentID(change.ContentId, change.Blocks)
		}
	}
}

func (t *transaction) storeNode(key []byte, stored *node) {
	contentID := stored.ContentId
	if len(stored.Blocks) > 0 && !t.isVersion1 {
		stored.ContentId = nil
	}
	t.buffer.setRecord(key, stored)
	stored.ContentId = contentID
}

// storeJournalEntry modifies the changes of stored.
func (t *transaction) storeJournalEntry(seq uint64, stored *wire.JournalEntry) {
	for _, change := range stored.GetChanges() {
		if len(change.Blocks) > 0 && !t.isVersion1 {
			change.ContentId = nil
		}
	}
	t.buffer.setRecord(newKey(prefixEntry, t.namespace, seq), stored)
}
