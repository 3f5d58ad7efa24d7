package clustermap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestRackThatNeverReturnsAfterARestoreIsNoMassFailure(t *testing.T) {
	hasMassFailure := func(upCount int, downIncarnation uint64) bool {
		restored := &Map{Version: 1 << HistoryNumberShift, Nodes: map[string]*Node{}}
		for index := range 3 + upCount {
			node := &Node{Node: placement.Node{ID: fmt.Sprint(index), Domain: "retired", State: placement.Down}, Role: RoleStorage, Incarnation: downIncarnation}
			if index >= 3 {
				node.Domain, node.State, node.Incarnation = node.ID, placement.Up, 1
			}
			restored.Nodes[node.ID] = node
		}
		return restored.HasMassFailure()
	}
	require.False(t, hasMassFailure(4, 0))
	require.True(t, hasMassFailure(3, 0), "most nodes have not been started yet")
	require.True(t, hasMassFailure(4, 1), "the rack has registered since the restore")
}
