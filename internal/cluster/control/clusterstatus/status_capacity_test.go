package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestRemainingRebalanceTimeFollowsTheTotalRateOfItsReceivers(t *testing.T) {
	survey := &Survey{Map: &clustermap.Map{Nodes: map[string]*clustermap.Node{}}, reports: map[string]*controlpb.NodeReport{}}
	for nodeID, bytesPerSecond := range map[string]float64{"copying": 99.75, "waiting": 0.25} {
		node := &clustermap.Node{Role: clustermap.RoleStorage}
		node.ID, node.State, node.DiskBytes = nodeID, placement.Up, 10_000
		survey.Map.Nodes[nodeID] = node
		survey.Map.Table = append(survey.Map.Table, &placement.Partition{Move: placement.Move{Source: "draining", Target: nodeID}})
		stats := &NodeStats{CapacityBytes: 10_000, CompleteBytes: 1000, CompletePartitionCount: 1}
		survey.reports[nodeID] = &controlpb.NodeReport{Stats: stats, RepairBytesPerSecond: bytesPerSecond}
	}
	require.Equal(t, api.RebalanceProgress{MovingPartitions: 2, PendingBytes: 2000, RemainingSeconds: 20}, survey.describeRebalance())
}
