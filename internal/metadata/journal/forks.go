package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// A shard numbers the histories that its state has belonged to, from 0. A backup includes them. A change of
// history writes one key for the shard. Each namespace records its seq only before its first entry in the new
// history: until then, its head is the fork seq.

// forkFormatVersion is the first format version that records forks.
const forkFormatVersion = 4

// numberHistory gives m.history the next number, unless it is nil or already has the last one. A child continues the numbers of its parent.
func (m *Machine) numberHistory(state kv.ReadWriter) {
	if m.history == nil || m.shard.FormatVersion < forkFormatVersion || m.shard.SplitStatus.IsImporting() {
		return
	}
	if count := m.shard.HistoryCount; count > 0 {
		if lastID, _ := state.Get(newKey(prefixHistoryID, count-1)); string(lastID) == m.history.Id {
			return
		}
	}
	state.Set(newKey(prefixHistoryID, m.shard.HistoryCount), []byte(m.history.Id))
	m.shard.HistoryCount++
}

// recordFork runs before an entry is appended. The caller stores the head.
func (t *transaction) recordFork() {
	if t.head.HistoryNumber+1 < t.shard.HistoryCount {
		t.head.HistoryNumber = t.shard.HistoryCount - 1
		t.buffer.setValue(newKey(prefixFork, t.namespace, t.head.HistoryNumber), appendInteger(nil, t.head.Seq))
	}
}

// listForks returns the newest api.MaxForkCount former histories, newest first.
func (v *view) listForks() (forks []*journalpb.Fork) {
	forkSeq := v.head.Seq
	for number := getShardState(v.state).HistoryCount; number > 1 && len(forks) < api.MaxForkCount; number-- {
		if stored, isFound := v.state.Get(newKey(prefixFork, v.namespace, number-1)); isFound {
			_, forkSeq = cutLastInteger(stored)
		}
		historyID, _ := v.state.Get(newKey(prefixHistoryID, number-2))
		forks = append(forks, &journalpb.Fork{HistoryId: string(historyID), Seq: forkSeq})
	}
	return forks
}
