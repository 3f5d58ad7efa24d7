package statemachine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestCommandOfALaterFormatVersionStopsTheReplica(t *testing.T) {
	store := kv.NewMemory()
	machine, err := Load(store, func(*State) {})
	require.NoError(t, err)
	encoded, err := (&controlpb.Command{FormatVersion: FormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	require.PanicsWithValue(t, fmt.Sprintf("command has format version %d, this release supports %d", FormatVersion+1, FormatVersion), func() { machine.Apply(store, 1, encoded) })
}
