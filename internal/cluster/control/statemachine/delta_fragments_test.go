package statemachine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestFragmentedDeltaAppliesWholeOrNotAtAll(t *testing.T) {
	first := clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{}, PartitionCount: 8192}
	for index := range 10 {
		nodeID := fmt.Sprint(strings.Repeat("n", 60), index)
		first.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleStorage}
	}
	var err error
	first.Table, err = placement.NewTable(first.PartitionCount, placement.Input{Nodes: first.ListPlacementNodes(clustermap.RoleStorage), Version: 1})
	require.NoError(t, err)

	store, published := kv.NewMemory(), new(State)
	// executeExcept applies all entries but one, each after a restart.
	executeExcept := func(skippedIndex uint32) error {
		return control.ExecuteInFragments(&controlpb.Command{MapDelta: first.ComputeDelta(&clustermap.Map{})}, func(command *controlpb.Command) error {
			machine, err := Load(store, func(state *State) { published = state })
			require.NoError(t, err)
			require.Zero(t, published.Version)
			encoded, err := command.MarshalVT()
			require.NoError(t, err)
			require.Less(t, len(encoded), control.MaxFragmentBytes+100)
			if command.DeltaFragment.Index == skippedIndex {
				return nil
			}
			err, _ = machine.Apply(store, 0, encoded).(error)
			machine.Publish(0)
			return err
		})
	}
	require.NoError(t, executeExcept(2), "a leader fails before its last fragment")
	require.Equal(t, rpc.Unavailable, rpc.GetCode(executeExcept(1)))
	require.NoError(t, executeExcept(3))
	require.Equal(t, first.Table, published.Table)
	require.Empty(t, records.Scan[controlpb.DeltaFragment](store, prefixDeltaFragment, prefixDeltaFragment, records.NoLimit))
}
