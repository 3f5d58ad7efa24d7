package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestEntriesOfVersion1ApplyAsInTheirRelease(t *testing.T) {
	newCommit := func(op api.Op, baseRevision uint64) *journalpb.Command {
		step := &operation{Op: string(op), Path: "report", BaseRevision: baseRevision}
		return &journalpb.Command{Action: &journalpb.Command_Commit{Commit: &journalpb.Commit{Operations: []*operation{step}}}}
	}
	for version, expectedCode := range map[uint32]api.Code{1: "", 2: api.CodeInvalidState} {
		state := kv.NewMemory()
		machine, err := NewMachine(state)
		require.NoError(t, err)
		batch := &journalpb.Batch{FormatVersion: version, TimeUnixNano: 1}
		for _, command := range []*journalpb.Command{
			{Action: &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "films"}}},
			newCommit(api.OpPut, 0), newCommit(api.OpDelete, 1), newCommit(api.OpPut, 0),
			{Action: &journalpb.Command_Purge{Purge: &journalpb.Purge{Path: "report"}}},
		} {
			command.Namespace, command.User = 7, "ana"
			batch.Commands = append(batch.Commands, encodeRecord(command))
		}
		results, _ := machine.Apply(state, encodeRecord(batch))

		require.EqualValues(t, expectedCode, results[len(results)-1].Refusal.GetCode())
		join, isMember := state.Get(appendInteger(newUserNamespacePrefix("ana"), 7))
		require.True(t, isMember)
		require.Equal(t, version == 1, len(join) == 0)
		require.Equal(t, version, getShardState(&writeBuffer{Reader: state}).FormatVersion)
	}
}
