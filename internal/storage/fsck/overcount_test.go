package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

type fixedMapControl struct {
	*control.Client
	clusterMap *clustermap.Map
}

func (c fixedMapControl) Map() *clustermap.Map { return c.clusterMap }

func TestOutageExplainsAMissingCopyOnlyIfTheMemberWasComplete(t *testing.T) {
	members := []string{"first", "second", "stopped"}
	for _, testCase := range []struct {
		state            placement.NodeState
		complete, lost   []string
		expectsOvercount bool
	}{
		{placement.Down, members, nil, false},
		{placement.Down, members[:2], nil, true},
		{placement.Down, members[:2], members[2:], false},
		{placement.Removed, members[:2], nil, false},
	} {
		clusterMap := &clustermap.Map{Nodes: map[string]*clustermap.Node{}, Table: placement.Table{{Members: members, Complete: testCase.complete, Lost: testCase.lost}}}
		for _, nodeID := range members {
			clusterMap.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID, State: placement.Up}}
		}
		clusterMap.Nodes["stopped"].State = testCase.state
		actual := Checker{Control: fixedMapControl{clusterMap: clusterMap}}.newCheck(nil)
		actual.recordDamage([]blockCopies{{valid: []*clustermap.Node{clusterMap.Nodes["first"], clusterMap.Nodes["second"]}, unreachable: members[2:]}})
		require.Equal(t, testCase.expectsOvercount, actual.Findings[0].IsOvercounted, "%+v", testCase)
	}
}
