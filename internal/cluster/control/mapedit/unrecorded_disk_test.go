package mapedit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestFirstStartAfterVersion1ChecksPartitionsAndCountsUnfinishedRepair(t *testing.T) {
	members := []string{"a", "b", "c"}
	current := &clustermap.Map{Version: 1, Nodes: map[string]*clustermap.Node{}, Table: placement.Table{
		{ID: 0, Members: members, Complete: members}, {ID: 1, Members: members, Complete: members[:2]},
	}}
	for _, nodeID := range members {
		current.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID}, Role: clustermap.RoleStorage}
	}
	for _, nodeID := range members {
		next := NewBuilder(current, time.Time{})
		require.NoError(t, next.RegisterNode(&controlpb.Heartbeat{
			Node:  &controlpb.Node{Id: nodeID, Domain: nodeID, Role: clustermap.RoleStorage, Incarnation: 1},
			Stats: &control.NodeStats{Disk: &controlpb.DiskState{Id: 1, StartGeneration: 1}},
		}))
		next.PlanAssignments()
		current = &next.Map
	}
	assert.Len(t, current.Losses.Suspects, 2)
	assert.Equal(t, 3, current.CountCopies(current.Table[0]))
	assert.Equal(t, 2, current.CountCopies(current.Table[1]))
}
