package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestCommandOfALaterFormatVersionStopsTheReplica(t *testing.T) {
	store := kv.NewMemory()
	machine, err := loadStateMachine(store, func(*appliedState) {})
	require.NoError(t, err)
	encoded, err := (&controlpb.Command{FormatVersion: formatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	require.PanicsWithValue(t, fmt.Sprintf("command has format version %d, this release supports %d", formatVersion+1, formatVersion), func() { machine.Apply(store, 1, encoded) })
}
