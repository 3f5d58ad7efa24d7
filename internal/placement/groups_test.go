package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupsSpreadVotersAndLeadersOverAddedNodes(t *testing.T) {
	nodes := makeNodes(20, 5)
	groups, err := NewGroups(60, 5, nodes[:10])
	require.NoError(t, err)
	voterCounts, leaderCounts := make(map[string]int), make(map[string]int)
	for _, group := range PlanGroups(groups, nodes) {
		require.Contains(t, group.Voters, group.PreferredLeader)
		require.Equal(t, 5, countWritableDomains(nodes, (&Partition{Members: group.Voters}).IsMember))
		leaderCounts[group.PreferredLeader]++
		for _, nodeID := range group.Voters {
			voterCounts[nodeID]++
		}
	}
	for _, node := range nodes {
		require.Equal(t, 15, voterCounts[node.ID], node.ID)
		require.InDelta(t, 3, leaderCounts[node.ID], 1, node.ID)
	}
}

func TestDeadVoterIsReplacedOnlyWhenOutAndSpareExists(t *testing.T) {
	nodes := makeNodes(6, 5)
	groups, err := NewGroups(1, 5, nodes[:5])
	require.NoError(t, err)

	nodes[0].State = Down
	require.Contains(t, PlanGroups(groups, nodes)[0].Voters, "node-0")
	nodes[0].State = Out
	require.Contains(t, PlanGroups(groups, nodes[:5])[0].Voters, "node-0")
	require.ElementsMatch(t, []string{"node-1", "node-2", "node-3", "node-4", "node-5"}, PlanGroups(groups, nodes)[0].Voters)
}

func TestOnlyGroupsOfDownLeaderChangePreferredLeader(t *testing.T) {
	nodes := makeNodes(5, 5)
	groups, err := NewGroups(10, 5, nodes)
	require.NoError(t, err)
	nodes[0].State = Down
	for index, group := range PlanGroups(groups, nodes) {
		require.NotEqual(t, "node-0", group.PreferredLeader)
		require.Equal(t, groups[index].PreferredLeader != "node-0", group.Equal(groups[index]))
	}
}

func TestNewGroupsRefusesTooFewDomains(t *testing.T) {
	_, err := NewGroups(1, 5, makeNodes(8, 4))
	require.ErrorIs(t, err, ErrTooFewDomains)
}
