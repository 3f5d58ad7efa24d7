package inject

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestPartitionsBlockTheRequestedDirections(t *testing.T) {
	nodes := []*localcluster.Node{{Address: "a"}, {Address: "b"}, {Address: "c"}}
	for action, expected := range map[workload.Action][][]string{
		workload.Partition:         {{"c"}, {"c"}, {"a", "b"}},
		workload.PartitionOutbound: {{"c"}, {"c"}, nil},
		workload.PartitionInbound:  {nil, nil, {"a", "b"}},
	} {
		active := []*Fault{{Action: action, Nodes: nodes[:2]}, {Action: workload.FullDisk, Nodes: nodes[2:]}}
		for index, member := range nodes {
			conditions := computeConditions(active, member, nodes)
			require.Equal(t, expected[index], conditions.BlockedAddresses, "%s, node %s", action, member.Address)
			require.Equal(t, index == 2, conditions.IsDiskFull)
		}
	}
}
