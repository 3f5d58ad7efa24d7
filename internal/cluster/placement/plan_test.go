package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeNodes(nodeCount, domainCount int) []Node {
	nodes := make([]Node, nodeCount)
	for index := range nodes {
		nodes[index] = Node{ID: fmt.Sprintf("node-%d", index), Domain: fmt.Sprintf("rack-%d", index%domainCount)}
	}
	return nodes
}

func makeTable(t testing.TB, partitionCount int, nodes []Node) Table {
	table, err := NewTable(partitionCount, Input{Nodes: nodes, Version: 1, GCEpoch: 1})
	require.NoError(t, err)
	return table
}

// finishMoves plans and applies the reports of the nodes that are up, until the table is stable.
func finishMoves(table Table, input Input) Table {
	isUp := map[string]bool{}
	for _, node := range input.Nodes {
		isUp[node.ID] = node.IsUp()
	}
	liveness := func(nodeID string) (string, bool) { return nodeID, isUp[nodeID] }
	for _, partition := range table {
		input.Version = max(input.Version, partition.Version)
	}
	for {
		input.Version++
		next := table.Plan(input)
		for index, partition := range next {
			for _, nodeID := range partition.Members {
				if isUp[nodeID] {
					partition = partition.WithReconciled(nodeID, partition.Version, liveness)
				}
			}
			if isUp[partition.Move.Target] {
				partition = partition.WithCopied(partition.Move.Target, partition.Version)
			}
			next[index] = partition
		}
		if slices.Equal(next, table) {
			return table
		}
		table, input.Rejoined = next, nil
	}
}

func countMemberships(table Table) map[string]int {
	counts := make(map[string]int)
	for _, partition := range table {
		for _, nodeID := range partition.Members {
			counts[nodeID]++
		}
	}
	return counts
}

func countMoves(before, after Table) int {
	moveCount := 0
	for index, partition := range after {
		for _, nodeID := range partition.Members {
			if !before[index].IsMember(nodeID) {
				moveCount++
			}
		}
	}
	return moveCount
}

// requireBalanced asserts that each eligible node is within 10% of its share by weight.
func requireBalanced(t *testing.T, table Table, nodes []Node) {
	t.Helper()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !node.isEligible() })
	totalWeight := 0.0
	for _, node := range nodes {
		totalWeight += cmp.Or(node.Weight, 1)
	}
	counts := countMemberships(table)
	for _, node := range nodes {
		expected := float64(len(table)*MemberCount) * cmp.Or(node.Weight, 1) / totalWeight
		require.InEpsilon(t, expected, counts[node.ID], 0.10, node.ID)
	}
}

func countWritableDomains(nodes []Node, includes func(nodeID string) bool) int {
	domains := make(map[string]bool)
	for _, node := range nodes {
		if node.isWritable() && includes(node.ID) {
			domains[node.Domain] = true
		}
	}
	return len(domains)
}

func TestFindPartitionCoversHashRangeInOrder(t *testing.T) {
	require.EqualValues(t, 0, FindPartition([32]byte{}, 100))
	require.EqualValues(t, 50, FindPartition([32]byte{0x80}, 100))
	require.EqualValues(t, 99, FindPartition([32]byte{0xff, 0xff, 0xff, 0xff}, 100))
}

func TestGrowthAndLossMoveMinimumAndStayBalanced(t *testing.T) {
	for _, size := range []struct{ nodeCount, addedCount, domainCount, partitionCount int }{
		{10, 1, 5, 256}, {12, 3, 3, 256}, {400, 40, 5, 4096}, {400, 40, 40, 4096}, {4000, 400, 20, 65536},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			nodes := makeNodes(size.nodeCount+size.addedCount, size.domainCount)
			initial := makeTable(t, size.partitionCount, nodes[:size.nodeCount])
			requireBalanced(t, initial, nodes[:size.nodeCount])

			grown := finishMoves(initial, Input{Nodes: nodes})
			requireBalanced(t, grown, nodes)
			share := float64(size.partitionCount*MemberCount*size.addedCount) / float64(len(nodes))
			require.LessOrEqual(t, float64(countMoves(initial, grown)), share*1.02)

			nodes[0].State = Out
			repaired := finishMoves(grown, Input{Nodes: nodes})
			require.Zero(t, countMemberships(repaired)["node-0"])
			require.Equal(t, countMemberships(grown)["node-0"], countMoves(grown, repaired))
			t.Logf("growth moved %d (share %.0f), loss moved %d", countMoves(initial, grown), share, countMoves(grown, repaired))
		})
	}
}

func TestEachNodeHasManyRepairPeers(t *testing.T) {
	peers := make(map[string][]string)
	for _, partition := range makeTable(t, 4096, makeNodes(400, 5)) {
		for _, nodeID := range partition.Members {
			peers[nodeID] = append(peers[nodeID], partition.Members...)
		}
	}
	for nodeID, list := range peers {
		slices.Sort(list)
		require.Greater(t, len(slices.Compact(list)), 45, nodeID)
	}
}

func TestMembershipsFollowWeights(t *testing.T) {
	nodes := makeNodes(30, 5)
	for index := range nodes {
		nodes[index].Weight = float64(1 + index%3)
	}
	table := makeTable(t, 1024, nodes)
	requireBalanced(t, table, nodes)
	nodes[0].Weight, nodes[2].Weight = 4, 1
	requireBalanced(t, finishMoves(table, Input{Nodes: nodes}), nodes)
}

func TestNewTableRefusesUnsafeTopology(t *testing.T) {
	_, err := NewTable(16, Input{Nodes: makeNodes(6, 2)})
	require.ErrorIs(t, err, ErrTooFewDomains)

	nodes := makeNodes(3, 3)
	nodes[0].Host, nodes[1].Host = "machine", "machine"
	_, err = NewTable(16, Input{Nodes: nodes})
	require.ErrorContains(t, err, `host "machine" cannot be in two failure domains`)
	require.True(t, nodes[0].SharesFailureDomain(&nodes[1]))
	require.False(t, nodes[0].SharesFailureDomain(&nodes[2]))
}

func TestWritesSurviveOneMoreFailureAfterDomainsGoDown(t *testing.T) {
	for domainCount := 3; domainCount <= 5; domainCount++ {
		nodes := makeNodes(3*domainCount, domainCount)
		initial := makeTable(t, 64, nodes)
		for index := range nodes {
			if index%domainCount >= MemberCount {
				nodes[index].State = Down
			}
		}
		table := initial.Plan(Input{Nodes: nodes, Version: 2})
		for _, partition := range table {
			for _, failed := range nodes {
				isAvailable := func(nodeID string) bool { return nodeID != failed.ID && partition.IsCurrent(nodeID) }
				require.Equal(t, MemberCount, countWritableDomains(nodes, isAvailable))
			}
		}
		require.Zero(t, countMoves(initial, table))
	}
}

func TestWritesSurviveAnyTwoFailuresWithoutANewTable(t *testing.T) {
	for domainCount := 3; domainCount <= 6; domainCount++ {
		nodes := makeNodes(4*domainCount, domainCount)
		table := makeTable(t, 16, nodes)
		for index, planned := range table.Plan(Input{Nodes: nodes, Version: 2}) {
			if slices.Equal(planned.Members, table[index].Members) {
				require.Same(t, table[index], planned)
			}
		}
		for _, partition := range table {
			for index, first := range nodes {
				for _, second := range nodes[:index] {
					isAvailable := func(nodeID string) bool {
						return nodeID != first.ID && nodeID != second.ID && partition.IsCurrent(nodeID)
					}
					require.GreaterOrEqual(t, countWritableDomains(nodes, isAvailable), MemberCount, "%d domains", domainCount)
				}
			}
		}
	}
}

func TestRejoinAssignsNewVersionAndInvalidatesReports(t *testing.T) {
	nodes := makeNodes(3, 3)
	table := makeTable(t, 1, nodes)
	for _, node := range nodes {
		table[0] = table[0].WithReconciled(node.ID, 1, makeLiveness(nodes))
	}
	require.True(t, table[0].IsReconciled())
	require.Same(t, table[0], table.Plan(Input{Nodes: nodes, Version: 2})[0])

	partition := table.Plan(Input{Nodes: nodes, Version: 2, GCEpoch: 7, Rejoined: map[string]bool{"node-1": true}})[0]
	require.EqualValues(t, 2, partition.Version)
	require.EqualValues(t, 7, partition.StampEpoch)
	require.Empty(t, partition.Reconciled)
	require.Equal(t, []string{"node-0", "node-2"}, partition.Complete)
	require.Same(t, partition, partition.WithReconciled("node-1", 1, makeLiveness(nodes)))
	require.Same(t, partition, partition.WithReconciled("node-9", 2, makeLiveness(nodes)))
}

func TestReturningNodeMostlyRegainsPartitionsThatItHolds(t *testing.T) {
	nodes := makeNodes(20, 5)
	initial := makeTable(t, 512, nodes)
	nodes[0].State = Out
	table := initial.Plan(Input{Nodes: nodes, Version: 2})
	nodes[0].State = Up
	table = finishMoves(table, Input{Nodes: nodes, Rejoined: map[string]bool{"node-0": true}})
	requireBalanced(t, table, nodes)
	newPartitionCount := 0
	for index, partition := range table {
		if partition.IsMember("node-0") && !initial[index].IsHolder("node-0") {
			newPartitionCount++
		}
	}
	require.Less(t, newPartitionCount, countMemberships(table)["node-0"]/10)
}

func TestRandomChangesPreserveInvariants(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := makeNodes(6+random.IntN(12), 3+random.IntN(4))
		table := makeTable(t, 32, nodes)
		for version := uint64(2); version < 30; version++ {
			if node := &nodes[random.IntN(len(nodes))]; node.State != Removed {
				node.State = []NodeState{Up, Up, Up, Up, Down, Down, Out, Removed}[random.IntN(8)]
				node.IsDraining, node.IsFull = random.IntN(6) == 0, random.IntN(6) == 0
			}
			next := table.Plan(Input{Nodes: nodes, Version: version})
			for index := range next {
				require.NoError(t, checkTransition(table[index], next[index], nodes), "seed %d version %d", seed, version)
				if formers := next[index].FormerMembers; len(formers) > 0 && random.IntN(2) == 0 {
					next[index] = next[index].WithoutFormerMember(formers[0], next[index].Version, makeLiveness(nodes))
					require.False(t, next[index].IsHolder(formers[0]))
				}
			}
			table = next
		}
	}
}

func checkTransition(before, after *Partition, nodes []Node) error {
	memberDomains, eligible := make(map[string]bool), make(map[string]bool)
	for _, node := range nodes {
		eligible[node.ID] = node.isEligible()
		if after.IsMember(node.ID) {
			memberDomains[node.Domain] = true
		}
		if before.IsHolder(node.ID) && !after.IsHolder(node.ID) && node.State != Removed {
			return fmt.Errorf("holder %s is missing from %+v", node.ID, after)
		}
		if !before.IsCurrent(node.ID) && after.IsCurrent(node.ID) && (!node.isEligible() || after.Version == before.Version) {
			return fmt.Errorf("node %+v joined %+v", node, after)
		}
	}
	if len(memberDomains) != MemberCount || len(after.Members) != MemberCount {
		return fmt.Errorf("members of %+v do not span %d domains", after, MemberCount)
	}
	if holders := slices.Sorted(slices.Values(after.Holders())); len(slices.Compact(holders)) != len(after.Holders()) {
		return fmt.Errorf("%+v lists a holder twice", after)
	}
	eligibleDomainCount := countWritableDomains(nodes, func(nodeID string) bool { return eligible[nodeID] })
	if actual := countWritableDomains(nodes, after.IsCurrent); actual < min(eligibleDomainCount, MemberCount+toleratedFailureCount) {
		return fmt.Errorf("%+v is writable in %d of %d domains", after, actual, eligibleDomainCount)
	}
	return nil
}

func BenchmarkPlanNodeLoss(b *testing.B) {
	for _, size := range [][2]int{{400, 4096}, {4000, 65536}} {
		b.Run(fmt.Sprintf("nodes=%d", size[0]), func(b *testing.B) {
			nodes := makeNodes(size[0], 20)
			table := makeTable(b, size[1], nodes)
			nodes[0].State = Out
			for b.Loop() {
				table.Plan(Input{Nodes: nodes, Version: 2})
			}
		})
	}
}
