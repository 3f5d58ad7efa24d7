package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestLaterHistoryWithoutAFileIDFloorMustBeRecordedAgain(t *testing.T) {
	state := kv.NewMemory()
	machine, err := NewMachine(state)
	require.NoError(t, err)
	applyCommand := func(formatVersion uint32, command *journalpb.Command) string {
		results, _ := machine.Apply(state, encodeRecord(&journalpb.Batch{FormatVersion: formatVersion, Commands: [][]byte{encodeRecord(command)}}))
		return results[0].Refusal.GetCode()
	}
	setHistory := func(formatVersion uint32, history *journalpb.History) {
		require.Empty(t, applyCommand(formatVersion, &journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}}))
	}
	createNamespace := func(formatVersion uint32) string {
		action := &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "project"}}
		return applyCommand(formatVersion, &journalpb.Command{Namespace: uint64(formatVersion), User: "olga", HistoryId: "restored", Action: action})
	}

	setHistory(1, &journalpb.History{Id: "restored", MapVersion: 1 << 32})
	require.Empty(t, createNamespace(1))
	require.Empty(t, createNamespace(2))
	require.Equal(t, string(CodeOtherHistory), createNamespace(3))
	require.Nil(t, machine.History())

	setHistory(3, &journalpb.History{Id: "restored", MapVersion: 1<<32 + 1, FileIdFloor: 1 << 32})
	require.Empty(t, createNamespace(3))
	require.Equal(t, "restored", machine.History().GetId())
}
