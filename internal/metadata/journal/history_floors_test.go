package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestNewHistoryRefusesThePinsOfTheOldOne(t *testing.T) {
	state := kv.NewMemory()
	applyCommand := func(command *journalpb.Command) string {
		machine, err := NewMachine(state) // The fence must survive a restart.
		require.NoError(t, err)
		command.User = "olga"
		results, _ := machine.Apply(state, EncodeBatch(FormatVersion, 0, 0, [][]byte{encodeRecord(command)}))
		return results[0].Refusal.GetCode()
	}
	stagePage := func(pinEpoch uint64) string {
		page := &journalpb.StagePage{Blocks: block.Ref{Size: 1}.AppendPacked(nil), Pins: &journalpb.Pins{Epoch: pinEpoch}}
		return applyCommand(&journalpb.Command{Action: &journalpb.Command_StagePage{StagePage: page}})
	}
	require.Empty(t, applyCommand(&journalpb.Command{Action: &journalpb.Command_CreateNamespace{CreateNamespace: &journalpb.CreateNamespace{Name: "project"}}}))
	require.Empty(t, stagePage(1))

	history := &journalpb.History{Id: "new", MapVersion: 2, Fence: 100}
	require.Empty(t, applyCommand(&journalpb.Command{Action: &journalpb.Command_SetHistory{SetHistory: history}}))
	require.Equal(t, string(CodeStalePins), stagePage(99))
	require.Empty(t, stagePage(100))
}
