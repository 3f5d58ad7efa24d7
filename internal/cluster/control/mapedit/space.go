package mapedit

import (
	"math"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// MeasureSpace converts the storage nodes' reports to the input of placement.
func MeasureSpace(m *clustermap.Map, reports map[string]*controlpb.NodeReport) placement.Space {
	space := placement.Space{ByNode: map[string]placement.Usage{}}
	var assignedBytes, completeBytes, completeCount uint64
	for nodeID, node := range m.Nodes {
		switch stats := reports[nodeID].GetStats(); {
		case node.Role != clustermap.RoleStorage:
		case node.DiskBytes == 0:
			space.ByNode[nodeID] = placement.Usage{CapacityBytes: math.Inf(1)}
		case node.IsUp() && (stats.GetCapacityBytes() > 0 || stats.GetIsFull()):
			space.ByNode[nodeID] = placement.Usage{
				CapacityBytes: float64(stats.CapacityBytes), UsedBytes: float64(stats.UsedBytes), AssignedBytes: float64(min(stats.AssignedBytes, stats.UsedBytes)),
			}
			assignedBytes, completeBytes, completeCount = assignedBytes+stats.AssignedBytes, completeBytes+stats.CompleteBytes, completeCount+stats.CompletePartitionCount
		}
	}
	if completeCount > 0 {
		space.PartitionBytes = float64(completeBytes) / float64(completeCount)
	} else { // No member is complete after a restart of the whole cluster.
		space.PartitionBytes = float64(assignedBytes) / float64(max(placement.MemberCount*len(m.Table), 1))
	}
	return space
}
