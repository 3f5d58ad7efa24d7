package journal

import (
	"bytes"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// CheckExport refuses a copy of state, in a replica with recoveryEpoch, unless it belongs to historyID and has coverage.
// Until a recovered shard has the new history, it may lack a split whose child is active.
func CheckExport(state kv.Reader, recoveryEpoch uint64, historyID string, coverage *journalpb.Coverage) *journalpb.Refusal {
	checked := newCheckedReader(state)
	if reason := CheckHistory(getRecord[journalpb.History](&writeBuffer{Reader: checked}, newKey(prefixHistory)), recoveryEpoch, historyID); reason != nil {
		return reason
	}
	return checkCoverage(checked.shard.SplitStatus, coverage)
}

// CompareWithSplitStatusKey returns 0 for the key that ReadSplitStatus needs, and a positive number for a later one.
func CompareWithSplitStatusKey(key []byte) int { return bytes.Compare(key, []byte{prefixShardState}) }
