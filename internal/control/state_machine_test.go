package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

func TestCommandOfALaterFormatVersionStopsTheReplica(t *testing.T) {
	store := kv.NewMemory()
	machine, err := loadStateMachine(store, func(*appliedState) {})
	require.NoError(t, err)
	encoded, err := (&controlpb.Command{FormatVersion: 2}).MarshalVT()
	require.NoError(t, err)
	require.PanicsWithValue(t, "command has format version 2, this release supports 1", func() { machine.Apply(store, 1, encoded) })
}
