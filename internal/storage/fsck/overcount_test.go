package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

type fixedMapControl struct {
	*agent.Client
	clusterMap *clustermap.Map
}

func (c fixedMapControl) Map() *clustermap.Map { return c.clusterMap }

func TestOnlyCopiesOnHoldersThatAreUpConfirmTheCountOfTheMap(t *testing.T) {
	members := []string{"first", "second", "third"}
	for _, testCase := range []struct {
		thirdState       placement.NodeState
		validIDs         []string
		expectsOvercount bool
	}{
		{placement.Up, members[:2], true},
		{placement.Down, members[:2], false},
		{placement.Removed, members[:2], false},
		{placement.Down, members[:1], true},
		{placement.Down, members[1:], true},
	} {
		clusterMap := &clustermap.Map{Nodes: map[string]*clustermap.Node{}, Table: placement.Table{{Members: members, Complete: members}}}
		for _, nodeID := range members {
			clusterMap.Nodes[nodeID] = &clustermap.Node{Node: placement.Node{ID: nodeID, Domain: nodeID, State: placement.Up}}
		}
		clusterMap.Nodes["third"].State = testCase.thirdState
		var copies blockCopies
		for _, nodeID := range testCase.validIDs {
			copies.valid = append(copies.valid, clusterMap.Nodes[nodeID])
		}
		actual := Checker{Control: fixedMapControl{clusterMap: clusterMap}}.newCheck(nil)
		actual.recordDamage([]blockCopies{copies})
		require.Equal(t, testCase.expectsOvercount, actual.Findings[0].IsOvercounted, "%+v", testCase)
	}
}
