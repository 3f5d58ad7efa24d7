package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// finishChecks reports that the suspect partitions lack no block.
func (h *harness) finishChecks() {
	current := h.getMap()
	require.NoError(h.t, h.gateway.ReportLosses(h.t.Context(), nil, slices.Collect(maps.Keys(current.Losses.Suspects)), current.Version))
}

func TestFirstStartAfterVersion1ChecksPartitionsAndCountsUnfinishedRepair(t *testing.T) {
	members := []string{"a", "b", "c"}
	current := &clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{}, Table: placement.Table{
		{ID: 0, Members: members, Complete: members}, {ID: 1, Members: members, Complete: members[:2]},
	}}
	for _, nodeID := range members {
		current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleStorage}
	}
	for _, nodeID := range members {
		next := newDraft(current, time.Time{})
		require.NoError(t, next.registerNode(&controlpb.Heartbeat{
			Node:  &controlpb.Node{Id: nodeID, Domain: nodeID, Role: clustermap.RoleStorage, Incarnation: 1},
			Stats: &NodeStats{Disk: &controlpb.DiskState{Id: 1, StartGeneration: 1}},
		}))
		next.planAssignments()
		current = &next.Map
	}
	assert.Len(t, current.Losses.Suspects, 2)
	assert.Equal(t, 3, current.CountCopies(current.Table[0]))
	assert.Equal(t, 2, current.CountCopies(current.Table[1]))
}
