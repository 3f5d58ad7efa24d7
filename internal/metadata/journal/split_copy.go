package journal

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A child receives the pairs of its range in key order, and then the values of the logged keys. Each chunk comes from its
// own snapshot. Whatever changes after a snapshot has a change number beyond the child's position, and is copied again.

// skippedKeysPerCopiedKey is the number of other namespaces' keys that cost as much to examine as one key costs to copy.
const skippedKeysPerCopiedKey = 8

// ChunkLimits bound the memory of an ImportChunk, and the time to build and to apply it.
type ChunkLimits struct {
	KeyCount int
	// ByteCount may be exceeded by one key. A longer value spans chunks.
	ByteCount int
}

// SplitSource is a snapshot of a parent, from which the first of its unfinished splits is copied.
type SplitSource struct {
	// Split is nil if there is none, or if the shard cannot serve as a source yet.
	Split     *journalpb.Split
	HistoryID string

	state kv.Reader
}

// NewSplitSource reads snapshot, which must stay open while ReadChunk is used. Results are valid only if snapshot.Err is nil afterwards.
func NewSplitSource(snapshot kv.Reader) SplitSource {
	state := newCheckedReader(snapshot)
	status := state.shard.SplitStatus
	history := getRecord[journalpb.History](&writeBuffer{Reader: state}, newKey(prefixHistory))
	if len(status.GetSplits()) == 0 || status.IsImporting() || !state.shard.IsMigrated || history == nil {
		return SplitSource{}
	}
	return SplitSource{Split: status.Splits[0], HistoryID: history.Id, state: state}
}

// ReadChunk returns the chunk that continues from start. The split must not be in the pruning phase. The result is nil if the child
// has all changes of the snapshot, which includes the case that a stale snapshot precedes start.
func (s SplitSource) ReadChunk(start *journalpb.ImportPosition, limits ChunkLimits) *journalpb.ImportChunk {
	builder := chunkBuilder{chunk: &journalpb.ImportChunk{Start: start}, remaining: limits, valueOffset: start.GetValueOffset()}
	switch {
	case !start.GetIsScanComplete():
		builder.chunk.End = s.copyScannedPairs(&builder, start.GetKey())
	case start.ChangeNumber < s.Split.ChangeCount:
		builder.chunk.End = s.copyChangedPairs(&builder, start.ChangeNumber)
	default:
		return nil
	}
	return builder.chunk
}

func (s SplitSource) copyScannedPairs(builder *chunkBuilder, startKey []byte) *journalpb.ImportPosition {
	skippedCount := 0
	for key, value := range scanFromKey(s.state, listPrefixes(scopeLeadingNamespace, scopeTrailingNamespace, scopeShared), s.Split.Child, startKey) {
		if !bytes.Equal(key, startKey) {
			builder.valueOffset = 0 // The key of a partial value may have been deleted.
		}
		if keyScopes[key[0]] == scopeTrailingNamespace && !isKeyInRange(key, s.Split.Child) && !builder.isFull() {
			if skippedCount++; skippedCount%skippedKeysPerCopiedKey == 0 {
				builder.remaining.KeyCount--
			}
		} else if !builder.addPair(key, value) {
			return &journalpb.ImportPosition{Key: bytes.Clone(key), ValueOffset: builder.valueOffset}
		}
	}
	return &journalpb.ImportPosition{IsScanComplete: true}
}

// copyChangedPairs copies a key at the last of its changes that the chunk may cover. The parts of a divided value
// differ only if its key has a later change, and no change is skipped because of an earlier one, so that copies it again.
func (s SplitSource) copyChangedPairs(builder *chunkBuilder, startNumber uint64) *journalpb.ImportPosition {
	lastNumberByKey, endNumber := map[string]uint64{}, s.Split.ChangeCount
	for number, key := range scanChangeLog(s.state, startNumber) {
		if _, isListed := lastNumberByKey[string(key)]; !isListed && len(lastNumberByKey) == builder.remaining.KeyCount {
			endNumber = number
			break
		}
		lastNumberByKey[string(key)] = number
	}
	for number, key := range scanChangeLog(s.state, startNumber) {
		if number == endNumber {
			break
		}
		if number < lastNumberByKey[string(key)] {
			builder.valueOffset = 0
			continue
		}
		value, isPresent := s.state.Get(key)
		if isPresent && !builder.addPair(key, value) || !isPresent && !builder.addDeletion(key) {
			return &journalpb.ImportPosition{IsScanComplete: true, ChangeNumber: number, ValueOffset: builder.valueOffset}
		}
	}
	return &journalpb.ImportPosition{IsScanComplete: true, ChangeNumber: endNumber}
}

// scanFromKey yields the pairs from startKey on that are within the bounds of child for one of prefixes.
func scanFromKey(state kv.Reader, prefixes []byte, child *journalpb.ChildRecord, startKey []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, prefix := range prefixes {
			lower, upper := getKeyBounds(prefix, child)
			if lower = slices.MaxFunc([][]byte{lower, startKey}, bytes.Compare); bytes.Compare(lower, upper) >= 0 {
				continue
			}
			for key, value := range state.Scan(lower, upper) {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

type chunkBuilder struct {
	chunk     *journalpb.ImportChunk
	remaining ChunkLimits
	// valueOffset is the length of the part of the next value that the child has, or receives with chunk.
	valueOffset uint64
}

func (b *chunkBuilder) isFull() bool { return b.remaining.KeyCount <= 0 || b.remaining.ByteCount <= 0 }

// addPair reports whether the chunk includes the end of value.
func (b *chunkBuilder) addPair(key, value []byte) bool {
	// Only a value that fits no chunk is divided. The others may change without a log record after the cut.
	if b.isFull() || len(value) > b.remaining.ByteCount && len(b.chunk.Keys)+len(b.chunk.DeletedKeys) > 0 {
		return false
	}
	if len(b.chunk.Keys) == 0 {
		b.chunk.IsContinuation = b.valueOffset > 0
	}
	value = value[min(b.valueOffset, uint64(len(value))):]
	part := value[:min(len(value), b.remaining.ByteCount)]
	pair := slices.Concat(key, part)
	b.chunk.Keys, b.chunk.Values = append(b.chunk.Keys, pair[:len(key)]), append(b.chunk.Values, pair[len(key):])
	b.remaining.KeyCount, b.remaining.ByteCount = b.remaining.KeyCount-1, b.remaining.ByteCount-len(pair)
	if len(part) < len(value) {
		b.valueOffset += uint64(len(part))
		return false
	}
	b.valueOffset = 0
	return true
}

// addDeletion reports whether the chunk had room for key.
func (b *chunkBuilder) addDeletion(key []byte) bool {
	if b.isFull() {
		return false
	}
	b.chunk.DeletedKeys = append(b.chunk.DeletedKeys, bytes.Clone(key))
	b.remaining.KeyCount, b.remaining.ByteCount, b.valueOffset = b.remaining.KeyCount-1, b.remaining.ByteCount-len(key), 0
	return true
}
