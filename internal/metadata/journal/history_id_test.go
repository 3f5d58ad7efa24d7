package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestForcedRecoveryVoidsTheHistoryOfAShard(t *testing.T) {
	state := kv.NewMemory()
	applyCommand := func(recoveryEpoch uint64, command *journalpb.Command) api.Code {
		machine, err := journal.NewMachine(state) // The record must survive a restart.
		require.NoError(t, err)
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		results, _ := machine.Apply(state, journal.EncodeBatch(journal.FormatVersion, 0, recoveryEpoch, [][]byte{encoded}))
		return api.Code(results[0].Refusal.GetCode())
	}
	setHistory := func(history *journalpb.History) {
		require.Empty(t, applyCommand(history.RecoveryEpoch, &journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}}))
	}
	createNamespace := func(recoveryEpoch uint64, historyID string) api.Code {
		action := &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "project"}}
		return applyCommand(recoveryEpoch, &journalpb.Command{User: "olga", HistoryId: historyID, Action: action})
	}
	require.Equal(t, journal.CodeOtherHistory, createNamespace(0, "old"))
	setHistory(&journalpb.History{Id: "old", MapVersion: 1})
	require.Empty(t, createNamespace(0, "old"))

	require.Equal(t, journal.CodeOtherHistory, createNamespace(1, "old"))
	setHistory(&journalpb.History{Id: "new", RecoveryEpoch: 1, MapVersion: 3})
	setHistory(&journalpb.History{Id: "old", MapVersion: 4})
	setHistory(&journalpb.History{Id: "old", RecoveryEpoch: 1, MapVersion: 2})
	require.Equal(t, journal.CodeOtherHistory, createNamespace(1, "old"))
	require.Empty(t, createNamespace(1, "new"))
}
