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
	for _, group := range PlanGroups(groups, nodes, nil) {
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
	require.Contains(t, PlanGroups(groups, nodes, nil)[0].Voters, "node-0")
	nodes[0].State = Out
	require.Contains(t, PlanGroups(groups, nodes[:5], nil)[0].Voters, "node-0")
	require.ElementsMatch(t, []string{"node-1", "node-2", "node-3", "node-4", "node-5"}, PlanGroups(groups, nodes, nil)[0].Voters)
}

func TestOnlyGroupsOfDownLeaderChangePreferredLeader(t *testing.T) {
	nodes := makeNodes(5, 5)
	groups, err := NewGroups(10, 5, nodes)
	require.NoError(t, err)
	nodes[0].State = Down
	for index, group := range PlanGroups(groups, nodes, nil) {
		require.NotEqual(t, "node-0", group.PreferredLeader)
		require.Equal(t, groups[index].PreferredLeader != "node-0", group.Equal(groups[index]))
	}
}

func TestNewGroupsRefusesTooFewDomains(t *testing.T) {
	_, err := NewGroups(1, 5, makeNodes(8, 4))
	require.ErrorIs(t, err, ErrTooFewDomains)
}

// countMaxPeers returns the largest number of other nodes with which one node shares a group.
func countMaxPeers(groups []Group) (maxPeerCount int) {
	peers := make(map[string]map[string]bool)
	for _, group := range groups {
		for _, nodeID := range group.Voters {
			if peers[nodeID] == nil {
				peers[nodeID] = make(map[string]bool)
			}
			for _, peerID := range group.Voters {
				peers[nodeID][peerID] = true
			}
			maxPeerCount = max(maxPeerCount, len(peers[nodeID])-1)
		}
	}
	return maxPeerCount
}

func TestVoterPeerCountDoesNotGrowWithTheCluster(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount, maxPeerCount int }{{20, 5, 4}, {200, 20, 8}, {21, 7, 8}} {
		groups, err := NewGroups(3*test.nodeCount+5, 5, makeNodes(test.nodeCount, test.domainCount))
		require.NoError(t, err)
		require.LessOrEqual(t, countMaxPeers(groups), test.maxPeerCount, "%d nodes", test.nodeCount)
	}
}
