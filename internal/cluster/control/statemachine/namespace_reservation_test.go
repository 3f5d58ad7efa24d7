package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func TestEveryAttemptOfACreationGetsTheFirstReservedID(t *testing.T) {
	store := kv.NewMemory()
	machine, err := Load(store, func(*State) {})
	require.NoError(t, err)
	for index, offset := range []uint64{2, 0, 1} {
		reservation := &controlpb.NamespaceReservation{User: "ana", Namespace: 7, MaxCount: 1, IdOffset: offset}
		encoded, err := (&controlpb.Command{FormatVersion: FormatVersion, ReserveNamespace: reservation}).MarshalVT()
		require.NoError(t, err)
		require.EqualValues(t, 2, machine.Apply(store, uint64(index+1), encoded).(*controlpb.Receipt).NamespaceIdOffset)
	}
}
