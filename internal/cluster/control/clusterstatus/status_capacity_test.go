package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestRemainingRebalanceTimeFollowsTheTotalRateOfItsReceivers(t *testing.T) {
	survey := &Survey{Map: &clustermap.Map{Nodes: map[string]*clustermap.Node{}}, Reports: map[string]*controlpb.NodeReport{}}
	for nodeID, bytesPerSecond := range map[string]float64{"copying": 99.75, "waiting": 0.25} {
		node := &clustermap.Node{Role: clustermap.RoleStorage}
		node.ID, node.State, node.DiskBytes = nodeID, placement.Up, 10_000
		survey.Map.Nodes[nodeID] = node
		survey.Map.Table = append(survey.Map.Table, &placement.Partition{Move: placement.Move{Source: "draining", Target: nodeID}})
		stats := &control.NodeStats{CapacityBytes: 10_000, CompleteBytes: 1000, CompletePartitionCount: 1}
		survey.Reports[nodeID] = &controlpb.NodeReport{Stats: stats, RepairBytesPerSecond: bytesPerSecond}
	}
	require.Equal(t, api.RebalanceProgress{MovingPartitions: 2, PendingBytes: 2000, RemainingSeconds: 20}, survey.describeRebalance())
}

func TestWritableBytesNeedThreeDomains(t *testing.T) {
	for expected, freeBytes := range map[uint64][]uint64{0: {9, 9}, 1: {1, 9, 9}, 12: {9, 9, 9, 9}, 3: {2, 90, 2, 2}, 4: {90, 2, 90, 2}} {
		require.Equal(t, expected, computeWritableBytes(freeBytes), freeBytes)
	}
}
