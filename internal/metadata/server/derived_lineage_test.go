package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
)

func TestNodeWithoutAControlReplicaDerivesItsLineageFromAShard(t *testing.T) {
	encodeHistory := func(historyID string, mapVersion uint64) []byte {
		command := &journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: &journalpb.History{Id: historyID, MapVersion: mapVersion}}}
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		return journal.EncodeBatch(journal.FormatVersion, 0, 0, [][]byte{encoded})
	}
	deriveFromLog := func(commands ...[]byte) multiraft.Lineage {
		lineage, err := deriveLineage([]multiraft.StoredReplica{{Group: 1, State: kv.NewMemory(), Commands: commands}})
		require.NoError(t, err)
		return lineage
	}
	importCommand, first, second := []byte{0, 0}, encodeHistory("first", 1), encodeHistory("second", 2)

	require.Zero(t, deriveFromLog(first, second), "the cluster was never restored")
	require.Zero(t, deriveFromLog(first, importCommand), "the shard refuses that import")
	require.Zero(t, deriveFromLog(importCommand), "the restore is unfinished")
	restored := deriveFromLog(importCommand, first)
	require.True(t, restored.Supersedes(0))
	require.True(t, multiraft.Lineage(0).NewSuccessor(time.Now(), 0).Supersedes(restored))
	require.NotEqual(t, restored, deriveFromLog(importCommand, second))
	require.Equal(t, deriveFromLog(importCommand, second), deriveFromLog(importCommand, first, second))
}
