package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStandbysStayBoundedWhileNodesFillOneByOne(t *testing.T) {
	nodes := makeNodes(123, 3)
	table := makeTable(t, 16, nodes)
	for step, index := range rand.New(rand.NewPCG(1, 0)).Perm(len(nodes) - 3) {
		nodes[index].IsFull = true
		table = table.Plan(Input{Nodes: nodes, Version: uint64(step + 2)})
		for _, partition := range table {
			usable := slices.Concat(partition.Members, partition.Standbys)
			require.LessOrEqual(t, len(usable), MaxCurrentCount)
			require.Equal(t, MemberCount, countWritableDomains(nodes, partition.IsCurrent))
		}
	}
}
