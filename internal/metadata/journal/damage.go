package journal

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A value may be wrong under a valid checksum, and then it is wrong on every replica. A split of 7b4767fc could store
// such a mixture of two versions of a journal entry or a page list. The requests that need the value get api.CodeInternal.

// damageError is the panic with which a read of a damaged value ends its query or command.
type damageError struct {
	description string
	// lacksChecksum is set for a value that may be damaged on this replica only.
	lacksChecksum bool
}

func (e damageError) Error() string { return e.description }

func (e damageError) newRefusal(namespace uint64) *refusal {
	return newRefusal(api.CodeInternal, "the metadata of namespace %s is damaged: %s", api.NamespaceID(namespace), e.description)
}

// recoverDamage must be deferred directly. It passes a damageError to handle, and lets any other panic continue.
func recoverDamage(handle func(damageError)) {
	switch recovered := recover().(type) {
	case nil:
	case damageError:
		handle(recovered)
	default:
		panic(recovered)
	}
}

// catchDamage returns the damageError with which read panics, or nil.
func catchDamage(read func()) (err error) {
	defer recoverDamage(func(damage damageError) { err = damage })
	read()
	return nil
}

// executeActionOrRefuse refuses a command that reads a damaged value, unless the other replicas may accept it.
func (t *transaction) executeActionOrRefuse() (reason *refusal) {
	earlierEvents := *t.events
	defer recoverDamage(func(damage damageError) {
		if damage.lacksChecksum || !t.shard.IsMigrated {
			panic(damage)
		}
		*t.events, reason = earlierEvents, damage.newRefusal(t.namespace)
	})
	return t.executeAction()
}

// decodeJournalEntry is decodeRecord that also detects a mixture whose misaligned bytes decode as unknown fields.
// Commands do not use it, because a replica of an earlier release accepts such a value.
func decodeJournalEntry(seq uint64, value []byte) *wire.JournalEntry {
	journalEntry := &wire.JournalEntry{}
	hasUnknownFields := func(change *wire.Change) bool { return len(change.ProtoReflect().GetUnknown()) > 0 }
	if journalEntry.UnmarshalVTUnsafe(value) != nil || len(value) >= minLargeValueBytes &&
		(journalEntry.Seq != seq || len(journalEntry.ProtoReflect().GetUnknown()) > 0 || slices.ContainsFunc(journalEntry.Changes, hasUnknownFields)) {
		panic(damageError{description: fmt.Sprintf("journal entry %d does not decode", seq)})
	}
	restoreContentIDs(journalEntry)
	return journalEntry
}

// requireContent panics with a damageError unless content, which belongs to a file that is not empty, lists its blocks or pages.
func requireContent(content *journalpb.Content) {
	if paged := content.Paged; paged == nil && len(content.Blocks) == 0 || paged != nil && !isPageListIntact(content.ContentId, paged) {
		panic(damageError{description: fmt.Sprintf("the page list of content %x is absent or wrong", content.ContentId)})
	}
}

// isPageListIntact omits the hashing for a list that no split has divided.
func isPageListIntact(contentID []byte, paged *journalpb.PagedContent) bool {
	return len(paged.PageHashes) == len(paged.PageSizes)*block.HashSize &&
		(len(paged.PageHashes) < minLargeValueBytes || bytes.Equal(computeHash(paged.PageHashes), contentID))
}
