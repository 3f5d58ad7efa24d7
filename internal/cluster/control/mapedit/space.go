package control

import (
	"math"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// measureSpace converts the storage nodes' reports to the input of placement.
func measureSpace(m *clustermap.Map, reports map[string]*controlpb.NodeReport) placement.Space {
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

const (
	growthSampleInterval = 10 * time.Second
	// A whole day of samples evens out the working hours.
	maxGrowthSamples = int(24 * time.Hour / growthSampleInterval)
)

// growthHistory holds the size of one copy of all partitions at intervals of growthSampleInterval.
type growthHistory []float64

func (h growthHistory) withSample(storedBytes float64) growthHistory {
	return append(h[max(len(h)+1-maxGrowthSamples, 0):], storedBytes)
}

func (h growthHistory) computeBytesPerSecond() float64 {
	if len(h) < 2 {
		return 0
	}
	return max(h[len(h)-1]-h[0], 0) / (float64(len(h)-1) * growthSampleInterval.Seconds())
}
