package journal

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// keyScope decides what a split does with the keys of one prefix.
type keyScope byte

const (
	scopeUnclassified keyScope = iota
	// scopeLocal keys are never copied.
	scopeLocal
	// scopeLeadingNamespace keys have their namespace directly after the prefix. They are copied and pruned by range.
	scopeLeadingNamespace
	// scopeTrailingNamespace keys end with their namespace. Copying and pruning examine all of them.
	scopeTrailingNamespace
	// scopeShared keys name no namespace. The child receives all of them, and the parent keeps them.
	scopeShared
)

var keyScopes = [256]keyScope{
	prefixShardState:  scopeLocal,
	prefixHistory:     scopeLocal,
	prefixAuditRecord: scopeLocal,
	prefixChangeLog:   scopeLocal,

	prefixHead:            scopeLeadingNamespace,
	prefixMember:          scopeLeadingNamespace,
	prefixNode:            scopeLeadingNamespace,
	prefixLink:            scopeLeadingNamespace,
	prefixSubtreeSeq:      scopeLeadingNamespace,
	prefixOldNode:         scopeLeadingNamespace,
	prefixOldLink:         scopeLeadingNamespace,
	prefixEntry:           scopeLeadingNamespace,
	prefixConflict:        scopeLeadingNamespace,
	prefixWebDAV:          scopeLeadingNamespace,
	prefixLock:            scopeLeadingNamespace,
	prefixDeletion:        scopeLeadingNamespace,
	prefixPagedContent:    scopeLeadingNamespace,
	prefixPageHeader:      scopeLeadingNamespace,
	prefixPageBlocks:      scopeLeadingNamespace,
	prefixStagedPage:      scopeLeadingNamespace,
	prefixPendingPurge:    scopeLeadingNamespace,
	prefixChildCounts:     scopeLeadingNamespace,
	prefixPurgedBlock:     scopeLeadingNamespace,
	prefixSpelling:        scopeLeadingNamespace,
	prefixEarlierSpelling: scopeLeadingNamespace,
	prefixRoleVersions:    scopeLeadingNamespace,
	prefixUploadLink:      scopeLeadingNamespace,
	prefixGroupIDs:        scopeLeadingNamespace,
	prefixMark:            scopeLeadingNamespace,
	prefixReservation:     scopeLeadingNamespace,
	prefixFork:            scopeLeadingNamespace,

	prefixUserNamespace:  scopeTrailingNamespace,
	prefixBlockReference: scopeTrailingNamespace,
	prefixExpiry:         scopeTrailingNamespace,

	prefixIdempotency:    scopeShared,
	prefixLostBlock:      scopeShared,
	prefixAccountVersion: scopeShared,
	prefixHistoryID:      scopeShared,
}

// isKeyInRange reports whether key belongs to one namespace, which the range of child contains.
func isKeyInRange(key []byte, child *journalpb.ChildRecord) bool {
	switch keyScopes[key[0]] {
	case scopeLeadingNamespace:
		return child.ContainsID(binary.BigEndian.Uint64(key[1:]))
	case scopeTrailingNamespace:
		_, namespace := cutLastInteger(key)
		return child.ContainsID(namespace)
	default:
		return false
	}
}

// getKeyBounds returns the smallest contiguous range that has all keys of prefix that child receives.
func getKeyBounds(prefix byte, child *journalpb.ChildRecord) (lower, upper []byte) {
	if keyScopes[prefix] == scopeLeadingNamespace {
		return newKey(prefix, child.FirstId), kv.PrefixEnd(newKey(prefix, child.LastId))
	}
	return []byte{prefix}, []byte{prefix + 1}
}

// listPrefixes returns the prefixes that have one of scopes, in ascending order.
func listPrefixes(scopes ...keyScope) (prefixes []byte) {
	for prefix, prefixScope := range keyScopes {
		for _, scope := range scopes {
			if scope == prefixScope {
				prefixes = append(prefixes, byte(prefix))
			}
		}
	}
	return prefixes
}

// deleteKeyRange omits the range tombstone, which slows later reads, if the range is empty.
func deleteKeyRange(state kv.ReadWriter, lower, upper []byte) {
	for range state.Scan(lower, upper) {
		state.DeleteRange(lower, upper)
		return
	}
}
