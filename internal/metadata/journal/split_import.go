package journal

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// This file has the child's steps of a split. They write around the cache, which nothing reads until the child is active.

// resetImport empties an importing child for a later attempt than its own, and ignores any other.
func (m *Machine) resetImport(record *journalpb.ChildRecord, attempt uint64) *refusal {
	origin := m.shard.SplitStatus.GetOrigin()
	if origin == nil || record.GetSplitId() == 0 || origin.Record != nil && origin.Record.SplitId != record.SplitId {
		return newRefusal(api.CodeInvalidState, "the shard is not the child of split %d", record.GetSplitId())
	}
	if origin.IsActive || origin.Record != nil && attempt <= origin.Attempt {
		return nil
	}
	for _, prefix := range listPrefixes(scopeLeadingNamespace, scopeTrailingNamespace, scopeShared) {
		deleteKeyRange(&m.checked, []byte{prefix}, []byte{prefix + 1})
	}
	origin.Record, origin.Attempt, origin.Position = record, attempt, &journalpb.ImportPosition{}
	if m.shard.FormatVersion >= digestVersion {
		origin.Digest = new(uint64(0))
	}
	return nil
}

// advanceImport ignores a command of another attempt or position. The sender learns that from the status.
func (m *Machine) advanceImport(step *journalpb.SplitCommand) *refusal {
	origin := m.shard.SplitStatus.GetOrigin()
	if origin.GetRecord() == nil || origin.IsActive || origin.Record.SplitId != step.SplitId || origin.Attempt != step.Attempt {
		return nil
	}
	if activation := step.GetActivate(); activation != nil {
		if origin.Position.HasAllChanges(activation.ChangeCount) {
			m.activateChild(activation.Inherited)
		}
		return nil
	}
	chunk := step.GetImportChunk()
	isForeignKey := func(key []byte) bool { return len(key) == 0 || keyScopes[key[0]] <= scopeLocal }
	if chunk.GetEnd() == nil || len(chunk.Keys) != len(chunk.Values) || slices.ContainsFunc(chunk.Keys, isForeignKey) || slices.ContainsFunc(chunk.DeletedKeys, isForeignKey) {
		return newRefusal(api.CodeInvalidRequest, "the import chunk is malformed")
	}
	if proto.Equal(chunk.Start, origin.Position) {
		m.storeChunk(origin, chunk)
		origin.Position = proto.CloneOf(chunk.End) // The chunk aliases the whole Raft entry.
	}
	return nil
}

// storeChunk sets block references instead of merging them, because a key may be copied more than once.
func (m *Machine) storeChunk(origin *journalpb.Origin, chunk *journalpb.ImportChunk) {
	var digestChange uint64
	readReplacedValue := func(key []byte) []byte {
		stored, isStored := m.checked.Get(key)
		if isStored {
			digestChange -= getDigestTerm(key, stored, origin.Record)
		}
		return stored
	}
	for index, key := range chunk.Keys {
		value := chunk.Values[index]
		if index == 0 && chunk.IsContinuation {
			value = append(readReplacedValue(key), value...)
		} else if chunk.Start.GetIsScanComplete() { // The scan visits each key once.
			readReplacedValue(key)
		}
		m.checked.Set(key, value)
		digestChange += getDigestTerm(key, value, origin.Record)
	}
	for _, key := range chunk.DeletedKeys {
		readReplacedValue(key)
		m.checked.Delete(key)
	}
	if origin.Digest != nil {
		origin.Digest = new(*origin.Digest + digestChange)
	}
}

func (m *Machine) activateChild(inherited *journalpb.InheritedState) {
	shard := m.shard
	shard.SplitStatus.Origin.IsActive = true
	shard.Fence, shard.FileIdFloor = max(shard.Fence, inherited.GetFence()), max(shard.FileIdFloor, inherited.GetFileIdFloor())
	shard.Age, shard.HistoryCount, shard.PurgingNamespaces = inherited.GetAge(), inherited.GetHistoryCount(), inherited.GetPurgingNamespaces()
	m.numberHistory(&m.checked)
}
