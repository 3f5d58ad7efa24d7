package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestCommandOfALaterFormatVersionStopsTheReplica(t *testing.T) {
	store := kv.NewMemory()
	machine, err := loadStateMachine(store, func(*appliedState) {})
	require.NoError(t, err)
	encoded, err := (&controlpb.Command{FormatVersion: 4}).MarshalVT()
	require.NoError(t, err)
	require.PanicsWithValue(t, "command has format version 4, this release supports 3", func() { machine.Apply(store, 1, encoded) })
}
