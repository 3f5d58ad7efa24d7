package agent

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// ReportVerified reports that every referenced block of partition was on all members at version,
// which the caller read before its check. The unreachable and lost disks then no longer count.
func (c *Client) ReportVerified(ctx context.Context, partition placement.PartitionID, version uint64) error {
	update := &controlpb.MapUpdate_Verified{Verified: &controlpb.VerifiedPartition{Partition: uint32(partition), Version: version}}
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: update})
}

// ExpirePins begins an epoch, so that a fence can tell later pins from earlier ones. It collects nothing, and works while GC is suspended.
func (c *Client) ExpirePins(ctx context.Context) error {
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_ExpirePins{ExpirePins: &controlpb.Empty{}}})
}

func convertPartitionIDs(partitions []placement.PartitionID) []uint32 {
	converted := make([]uint32, len(partitions))
	for index, partition := range partitions {
		converted[index] = uint32(partition)
	}
	return converted
}

// ReportSuspects makes the cluster unhealthy until partitions have been checked for lost blocks.
func (c *Client) ReportSuspects(ctx context.Context, partitions []placement.PartitionID) error {
	update := &controlpb.MapUpdate_Suspects{Suspects: &controlpb.PartitionList{Partitions: convertPartitionIDs(partitions)}}
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: update})
}

// ReportDamage is ReportSuspects for partitions in which this storage node has lost copies. It stops counting as a complete copy of them.
func (c *Client) ReportDamage(ctx context.Context, partitions []placement.PartitionID) error {
	list := &controlpb.PartitionList{Partitions: convertPartitionIDs(partitions), DamagedNodeId: c.runtime.NodeID}
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Suspects{Suspects: list}})
}

// ReportLosses replaces the summary of lost blocks. It also ends the suspicion of checked, the
// partitions whose lost blocks were recorded by a check that began after mapVersion was read.
func (c *Client) ReportLosses(ctx context.Context, summary *clustermap.LossSummary, checked []placement.PartitionID, mapVersion uint64) error {
	report := &controlpb.LossReport{Summary: summary, CheckedPartitions: convertPartitionIDs(checked), MapVersion: mapVersion}
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Losses{Losses: report}})
}
