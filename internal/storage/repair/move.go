package repair

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// An incoming holder repeats its pass over the holders until one finds at most maxSwitchBytes, or
// maxMovePasses have run. The reconciliation after the switch copies the rest.
const (
	maxSwitchBytes = 16 << 20
	maxMovePasses  = 3
)

// copyIncomingPartition copies a partition of which this node is the incoming holder, and asks for the switch.
func (r *Replica) copyIncomingPartition(ctx context.Context, partition placement.PartitionID) error {
	entry, err := r.installVersion(ctx, makeScope(r.config.Cluster.Map().Table[partition]))
	if err != nil {
		return err
	}
	if !entry.IsIncoming(r.config.NodeID) {
		return ErrStaleVersion
	}
	for range maxMovePasses {
		copied, err := r.mergeHolders(ctx, entry, unlimitedBytes)
		if err != nil {
			return err
		}
		if copied.ByteCount <= maxSwitchBytes {
			break
		}
	}
	r.config.Cluster.ReportCopied(partition, entry.Version)
	return nil
}

// isRebalancing reports whether nodeID is the incoming holder of a partition that lacks no copy.
// Such a move yields to repair.
func isRebalancing(clusterMap *clustermap.Map, partition placement.PartitionID, nodeID string) bool {
	entry := clusterMap.Table[partition]
	return entry.IsIncoming(nodeID) && clusterMap.CountCopies(entry) == placement.MemberCount
}

// fillUsageStats reports the disk space of this node's partitions, from their block counts and the mean size of a record.
func (r *Replica) fillUsageStats(nodeStats *controlpb.NodeStats) {
	stats := r.config.Store.Stats()
	recordBytes := float64(stats.DiskBytes-stats.DeadBytes) / float64(max(stats.BlockCount+stats.TrashedCount, 1))
	assignedCount, completeCount := 0, 0
	for _, entry := range r.config.Cluster.Map().Table {
		if !entry.IsMember(r.config.NodeID) && !entry.IsIncoming(r.config.NodeID) {
			continue
		}
		blockCount := r.config.Store.Count(entry.ID)
		if assignedCount += blockCount; entry.IsComplete(r.config.NodeID) {
			completeCount += blockCount
			nodeStats.CompletePartitionCount++
		}
	}
	nodeStats.AssignedBytes, nodeStats.CompleteBytes = uint64(float64(assignedCount)*recordBytes), uint64(float64(completeCount)*recordBytes)
}
