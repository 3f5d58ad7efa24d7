package journal

import (
	"cmp"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// CodeOtherHistory refuses a request whose history ID is not the shard's. Either may be the newer
// one, so it never reaches a device.
const CodeOtherHistory api.Code = "other_history"

// CheckHistory refuses a non-empty historyID unless recorded, which may be nil, has that ID and
// recoveryEpoch. A forced recovery can discard commits, so it voids the record.
func CheckHistory(recorded *journalpb.History, recoveryEpoch uint64, historyID string) *journalpb.Refusal {
	switch {
	case historyID == "":
	case recorded == nil || recorded.RecoveryEpoch != recoveryEpoch:
		return newRefusal(CodeOtherHistory, "the shard has no history ID for recovery epoch %d yet", recoveryEpoch)
	case recorded.Id != historyID:
		return newRefusal(CodeOtherHistory, "history ID is %q, but the shard's is %q", historyID, recorded.Id)
	}
	return nil
}

// IsHistoryKey reports whether key holds the shard's history ID, which a restore must not import.
func IsHistoryKey(key []byte) bool { return len(key) == 1 && key[0] == prefixHistory }

// History returns the immutable record of the shard's history, or nil if it must be recorded.
func (m *Machine) History() *journalpb.History { return m.getValidHistory(FormatVersion) }

// getValidHistory returns the record that admits the commands in an entry of formatVersion. Version 1 recorded a later
// history without a fence and a file ID floor. Such a record is void from version 3 on, so the leader writes it again.
func (m *Machine) getValidHistory(formatVersion uint32) *journalpb.History {
	if formatVersion >= 3 && m.history.GetMapVersion()>>clustermap.HistoryNumberShift > 0 && m.shard.FileIdFloor == 0 {
		return nil
	}
	return m.history
}

// FindNewestHistory returns the ID and the map version of the newest history in state or in the unapplied entries.
func FindNewestHistory(state kv.Reader, entries [][]byte) (historyID string, mapVersion uint64, err error) {
	newest := getRecord[journalpb.History](&writeBuffer{Reader: newCheckedReader(state)}, newKey(prefixHistory))
	for _, entry := range entries {
		var batch journalpb.Batch
		if batch.UnmarshalVTUnsafe(entry) != nil {
			continue // An import is not a batch.
		}
		for _, encoded := range batch.Commands {
			var command journalpb.Command
			if command.UnmarshalVTUnsafe(encoded) == nil && command.GetSetHistory().GetMapVersion() > newest.GetMapVersion() {
				newest = command.GetSetHistory()
			}
		}
	}
	return strings.Clone(newest.GetId()), newest.GetMapVersion(), state.Err()
}

// setHistory ignores a delayed command.
func (m *Machine) setHistory(state kv.ReadWriter, history *journalpb.History) {
	if m.history == nil || cmp.Or(cmp.Compare(history.RecoveryEpoch, m.history.RecoveryEpoch), cmp.Compare(history.MapVersion, m.history.MapVersion)) > 0 {
		// Discarded commands may have raised the fence, and assigned file IDs that share links and devices still hold.
		m.shard.Fence, m.shard.FileIdFloor = max(m.shard.Fence, history.Fence), max(m.shard.FileIdFloor, history.FileIdFloor)
		// history.Id aliases the whole Raft entry.
		m.history = &journalpb.History{Id: strings.Clone(history.Id), RecoveryEpoch: history.RecoveryEpoch, MapVersion: history.MapVersion}
		state.Set(newKey(prefixHistory), encodeRecord(m.history))
		if history.IsChild && m.shard.SplitStatus.GetOrigin() == nil {
			m.initializeSplitStatus().Origin = &journalpb.Origin{}
		}
		m.numberHistory(state)
		m.restartSplits(history.AdoptedChildren)
	}
}
