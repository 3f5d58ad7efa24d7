package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

func TestTaskWithLargeOutputIsCommittedInSeveralBatches(t *testing.T) {
	const entryCount, maxBatchLength = 200, 100 // Each entry writes 100 KiB.
	store, task, doneCount := openFixture(t), &state.Task{Group: 1}, 0
	for offset := range uint64(entryCount) {
		entry := &raftpb.Entry{Index: new(2 + offset), Data: fmt.Append([]byte{replicapb.KindCommand}, offset)}
		task.Entries = append(task.Entries, state.CommittedEntry{Entry: entry, Done: func(_ any, err error) {
			require.NoError(t, err)
			view, applied, err := store.OpenView(1)
			require.NoError(t, err)
			view.Close()
			require.GreaterOrEqual(t, applied.Index, entry.GetIndex())
			require.Less(t, applied.Index, entry.GetIndex()+maxBatchLength)
			doneCount++
		}})
	}
	require.NoError(t, store.RunTask(task))
	require.Equal(t, entryCount, doneCount)
}
