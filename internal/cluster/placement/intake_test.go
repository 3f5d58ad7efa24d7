package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeIntakeTable(t *testing.T, nodes []Node) (Table, Input) {
	input := Input{Nodes: nodes, Version: 1, NodesPerIntakeSet: 48}
	table, err := NewTable(256, input)
	require.NoError(t, err)
	return finishMoves(table, input), input
}

func listIntakeNodes(table Table) (nodeIDs []string) {
	for _, partition := range table {
		nodeIDs = append(nodeIDs, partition.Intake...)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

func TestIntakeSetsFollowTheNodeCountAndShareNoHost(t *testing.T) {
	for nodeCount, expectedSetCount := range map[int]int{47: 0, 48: 1, 95: 1, 100: 2, 400: 8} {
		nodes, hosts := makeNodes(nodeCount, 5), map[string]bool{}
		for index := range nodes {
			nodes[index].Host = fmt.Sprint("machine-", index%25)
		}
		table, _ := makeIntakeTable(t, nodes)
		for _, node := range nodes {
			if slices.Contains(listIntakeNodes(table), node.ID) {
				hosts[node.Host] = true
			}
		}
		require.Len(t, listIntakeNodes(table), MemberCount*expectedSetCount, "%d nodes", nodeCount)
		require.Len(t, hosts, MemberCount*expectedSetCount, "%d nodes", nodeCount)
	}
}

func TestIntakeSetSpansThreeSites(t *testing.T) {
	nodes, sites := makeNodes(192, 6), map[string]string{}
	for index := range nodes {
		nodes[index].Site = fmt.Sprint("site-", index%6/2)
		sites[nodes[index].ID] = nodes[index].Site
	}
	table, _ := makeIntakeTable(t, nodes)
	for _, partition := range table {
		require.ElementsMatch(t, []string{"site-0", "site-1", "site-2"}, []string{sites[partition.Intake[0]], sites[partition.Intake[1]], sites[partition.Intake[2]]})
	}
}

func TestFailedIntakeNodeIsReplacedAndCountsAsAnAbsentDisk(t *testing.T) {
	table, input := makeIntakeTable(t, makeNodes(100, 5))
	failedID := table[0].Intake[0]
	input.Nodes[slices.IndexFunc(input.Nodes, func(node Node) bool { return node.ID == failedID })].State = Down
	input.Version = 1000
	for index, partition := range table.Plan(input) {
		if previous := table[index]; previous.IsIntake(failedID) {
			require.Equal(t, previous.Intake[1:], partition.Intake[:2])
			require.NotContains(t, partition.Intake, failedID)
			require.Equal(t, 2, partition.CountCopies(func(nodeID string) (string, bool) { return nodeID, nodeID != failedID }))
		} else if !previous.IsHolder(failedID) {
			require.Same(t, previous, partition)
		}
	}
}

func TestNearlyFullNodeLeavesItsIntakeSetAndOnlyAnEmptierOneJoins(t *testing.T) {
	table, input := makeIntakeTable(t, makeNodes(50, 5))
	intake := table[0].Intake
	input.Version, input.Space.ByNode = 1000, map[string]Usage{}
	require.Equal(t, intake, table.Plan(input)[0].Intake, "no node has reported")
	for _, node := range input.Nodes {
		input.Space.ByNode[node.ID] = Usage{CapacityBytes: 100, UsedBytes: 88}
	}
	require.Equal(t, intake, table.Plan(input)[0].Intake)
	input.Space.ByNode[intake[0]] = Usage{CapacityBytes: 100, UsedBytes: 91}
	require.Nil(t, table.Plan(input)[0].Intake)
	input.Space.ByNode["node-49"] = Usage{CapacityBytes: 100, UsedBytes: 80}
	require.Equal(t, []string{intake[1], intake[2], "node-49"}, table.Plan(input)[0].Intake)
}

// Intake must change neither the members nor the failover standbys, and a plan without a change must keep every entry.
func TestIntakeOnlyAddsEligibleStandbysInDistinctDomains(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := makeNodes(12+random.IntN(20), 3+random.IntN(4))
		table, input := makeTable(t, 32, nodes), Input{Nodes: nodes, Version: 1, GCEpoch: 1}
		for range 30 {
			changed := &nodes[random.IntN(len(nodes))]
			changed.State, changed.IsFull, changed.IsDraining = NodeState(random.IntN(5)%3), random.IntN(8) == 0, random.IntN(8) == 0
			input.Version, input.NodesPerIntakeSet = input.Version+2, 0
			plain := slices.Clone(table)
			for index, partition := range table {
				plain[index] = new(*partition)
				plain[index].Standbys, plain[index].Intake, plain[index].IntakeOnlyCount = partition.ListFailoverStandbys(), nil, 0
			}
			plain = plain.Plan(input)
			input.NodesPerIntakeSet = 4 + 4*random.IntN(2)
			previous := table
			table = table.Plan(input)
			for index, partition := range table {
				require.Equal(t, plain[index].Members, partition.Members, "seed %d", seed)
				require.True(t, slices.Equal(plain[index].Standbys, partition.ListFailoverStandbys()), "seed %d", seed)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(partition.Holders()))), len(partition.Holders()))
				isEligibleIntake := func(nodeID string) bool {
					return partition.IsIntake(nodeID) && partition.IsCurrent(nodeID) &&
						slices.ContainsFunc(nodes, func(node Node) bool { return node.ID == nodeID && node.isEligible() })
				}
				require.Equal(t, len(partition.Intake), countWritableDomains(nodes, isEligibleIntake))
				require.Contains(t, []int{0, MemberCount}, len(partition.Intake))
				for _, nodeID := range previous[index].Intake {
					require.True(t, partition.isWriter(nodeID), "seed %d: %s may hold blocks that no member has", seed, nodeID)
				}
			}
			for index, partition := range table.Plan(input) {
				require.Equal(t, table[index].Intake, partition.Intake, "seed %d", seed)
			}
		}
	}
}
