package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func findNode(nodes []Node, nodeID string) *Node {
	return &nodes[slices.IndexFunc(nodes, func(node Node) bool { return node.ID == nodeID })]
}

func makeLiveness(nodes []Node) Liveness {
	return func(nodeID string) (string, bool) {
		node := findNode(nodes, nodeID)
		return node.Domain, node.IsUp()
	}
}

// planAndReconcile plans the next version of partition and applies the reports of its members that are up.
func planAndReconcile(partition *Partition, input Input) *Partition {
	input.Version = partition.Version + 1
	partition = Table{partition}.Plan(input)[0]
	for _, nodeID := range partition.Members {
		if findNode(input.Nodes, nodeID).IsUp() {
			partition = partition.WithReconciled(nodeID, partition.Version, makeLiveness(input.Nodes))
		}
	}
	return partition
}

func TestReconciliationWithoutAWholeWriteSetLeavesThePartitionIncomplete(t *testing.T) {
	for _, state := range []NodeState{Out, Removed} {
		nodes := makeNodes(10, 5)
		liveness := makeLiveness(nodes)
		partition := planAndReconcile(makeTable(t, 1, nodes)[0], Input{Nodes: nodes})
		original := partition.Members
		intact := findNode(nodes, original[2])
		intact.State = state
		partition = planAndReconcile(partition, Input{Nodes: nodes, LostDisks: map[string]bool{original[0]: true, original[1]: true}})
		require.True(t, partition.IsReconciled())
		require.False(t, partition.IsHealthy(liveness))
		require.Zero(t, partition.CountCopies(liveness))
		require.Equal(t, []string{intact.ID}, partition.ListUnreachable(liveness))
		require.Same(t, partition, partition.WithVerified(partition.Version-1))
		require.True(t, partition.WithVerified(partition.Version).IsHealthy(liveness))

		intact.State = Up
		partition = planAndReconcile(partition, Input{Nodes: nodes, Rejoined: map[string]bool{intact.ID: true}})
		require.True(t, partition.IsHolder(intact.ID))
		require.True(t, partition.IsHealthy(liveness))
	}
}

func TestDisksThatAreLostOneAtATimeLeaveThePartitionComplete(t *testing.T) {
	nodes := makeNodes(5, 5)
	liveness := makeLiveness(nodes)
	partition := planAndReconcile(makeTable(t, 1, nodes)[0], Input{Nodes: nodes})
	for _, node := range nodes {
		input := Input{Nodes: nodes, Version: partition.Version + 1, LostDisks: map[string]bool{node.ID: true}}
		require.Equal(t, 2, Table{partition}.Plan(input)[0].CountCopies(liveness))
		partition = planAndReconcile(partition, input)
		require.True(t, partition.IsHealthy(liveness))
	}
}

func TestOverdueNodesAreReplacedOnlyWhereOneCopyIsLeft(t *testing.T) {
	for domainCount := 3; domainCount <= 5; domainCount++ {
		nodes := makeNodes(4*domainCount, domainCount)
		initial := makeTable(t, 128, nodes)
		initial = initial.Plan(Input{Nodes: nodes, Version: 2})
		for index := range nodes {
			if nodes[index].Domain == nodes[0].Domain || index == 1 {
				nodes[index].State, nodes[index].IsOverdue = Down, true
			}
		}
		b := newBalancer(nodes, nil, 0)
		replacedCount := 0
		for index, partition := range initial.Plan(Input{Nodes: nodes, Version: 3}) {
			require.Equal(t, max(b.countUp(initial[index].Members), 2), b.countUp(partition.Members))
			if b.countUp(initial[index].Members) == 1 {
				replacedCount++
				require.True(t, partition.IsFormerMember(nodes[1].ID))
			}
		}
		require.Positive(t, replacedCount)
	}
}
