package mapedit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestCopiesThatShareADomainAfterItsCorrectionCountSeparatelyWhenLost(t *testing.T) {
	members := []string{"a", "b", "c"}
	current := &clustermap.Map{Version: 1, PartitionCount: 1, Nodes: map[string]*clustermap.Node{}, Table: placement.Table{{Members: members, Complete: members}}}
	for _, nodeID := range []string{"a", "b", "c", "d"} {
		current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleStorage}
	}
	next := NewBuilder(current, time.Time{})
	require.NoError(t, next.RegisterNode(&controlpb.Heartbeat{Node: &controlpb.Node{Id: "a", Domain: "b", Role: clustermap.RoleStorage, Incarnation: 1}}))
	next.PlanAssignments()
	partition := current.WithDelta(next.ComputeDelta(current)).Table[0]
	countCopiesWithout := func(nodeIDs ...string) int {
		return partition.CountCopies(func(nodeID string) (string, bool) {
			return next.Nodes[nodeID].Domain, !slices.Contains(nodeIDs, nodeID)
		})
	}
	require.Equal(t, 2, countCopiesWithout("a"))
	require.Equal(t, 1, countCopiesWithout("a", "b"))
	require.Zero(t, countCopiesWithout("a", "b", "c"))

	for _, nodeID := range partition.Members {
		partition = partition.WithReconciled(nodeID, partition.Version, next.GetLiveness)
	}
	require.Equal(t, 1, countCopiesWithout("a", "b", "c"))
}
