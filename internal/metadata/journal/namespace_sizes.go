package journal

import (
	"iter"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A namespace's head counts its entries and its file IDs, but not its bytes. These are typical sizes of their records.
const (
	estimatedEntryBytes = 200
	estimatedFileBytes  = 300
	// fileIDCounterMask removes the history number from a file ID.
	fileIDCounterMask = 1<<32 - 1
)

// EstimateNamespaceSizes yields the ID and the approximate bytes of each namespace that the shard owns, in the order of IDs.
// It omits the files that a namespace created before the history of its newest file, but not their entries.
func EstimateNamespaceSizes(snapshot kv.Reader) iter.Seq2[uint64, uint64] {
	state := newCheckedReader(snapshot)
	return func(yield func(namespace, byteCount uint64) bool) {
		for key, value := range scanPrefix(hideMovedKeys(state, state.shard.SplitStatus), newKey(prefixHead)) {
			head := decodeRecord[journalpb.Head](value)
			if _, namespace := cutLastInteger(key); !yield(namespace, head.Seq*estimatedEntryBytes+head.LastFileId&fileIDCounterMask*estimatedFileBytes) {
				return
			}
		}
	}
}
