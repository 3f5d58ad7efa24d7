package control

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func (d *draft) applySuspects(list *controlpb.PartitionList) {
	d.addSuspects(list.GetPartitions())
	damaged := d.Nodes[list.GetDamagedNodeId()]
	for _, partition := range list.GetPartitions() {
		if damaged != nil && int(partition) < len(d.Table) {
			d.Table[partition] = d.Table[partition].WithDamage(damaged.ID, d.Version, d.GCEpoch)
		}
	}
}

func (d *draft) addSuspects(partitions []uint32) {
	suspects := map[placement.PartitionID]uint64{}
	maps.Copy(suspects, d.Losses.Suspects)
	for _, partition := range partitions {
		if int(partition) < len(d.Table) {
			suspects[placement.PartitionID(partition)] = d.Version
		}
	}
	d.Losses.Suspects = suspects
}

// suspectAllPartitions follows a change of history: older metadata can reference blocks that were collected since.
func (d *draft) suspectAllPartitions() {
	partitions := make([]uint32, len(d.Table))
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	d.addSuspects(partitions)
}

// renewSuspicions repeats the check of each partly checked partition to which a holder has returned, before its copies count.
func (d *draft) renewSuspicions() {
	var suspects []uint32
	for index, partition := range d.Table {
		if partition.IsPartlyChecked && slices.ContainsFunc(partition.Holders(), func(nodeID string) bool { return d.rejoined[nodeID] }) {
			suspects = append(suspects, uint32(index))
		}
	}
	if len(suspects) > 0 {
		d.addSuspects(suspects)
	}
}

// applyLossReport keeps a partition suspect if that was reported again, or its version changed, after the check began.
func (d *draft) applyLossReport(report *controlpb.LossReport) {
	switch summary := clustermap.CloneLossSummary(report.GetSummary()); {
	case summary == nil:
		d.Losses.Summary, d.Losses.Version = nil, 0
	case d.Losses.Summary == nil || summary.Digest != d.Losses.Summary.Digest:
		d.Losses.Summary, d.Losses.Version = summary, d.Version
	}
	d.Losses.Suspects = maps.Clone(d.Losses.Suspects)
	for _, partition := range report.GetCheckedPartitions() {
		id := placement.PartitionID(partition)
		if suspectVersion, isSuspect := d.Losses.Suspects[id]; isSuspect && max(suspectVersion, d.Table[id].Version) <= report.MapVersion {
			delete(d.Losses.Suspects, id)
			d.Table[id] = d.Table[id].WithChecked(d.getPlannedLiveness)
		}
	}
}

func (s *Survey) addLossAlarms(alarms *alarmList) {
	summary := s.Map.Losses.Summary
	files := strings.Join(summary.GetFiles(), ", ")
	if summary.GetHasMoreFiles() {
		files += " and more, which `tessera fsck --quick` lists"
	}
	alarms.addIf(summary != nil, api.AlarmLostBlocks,
		"%d blocks have no valid copy; sync clients that hold the bytes upload them; affected: %s", summary.GetBlockCount(), files)
	alarms.addIf(len(s.Map.Losses.Suspects) > 0, api.AlarmUncheckedBlocks,
		"%d partitions may have lost blocks and await a check, which needs their holders", len(s.Map.Losses.Suspects))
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
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: update})
}

// ReportDamage is ReportSuspects for partitions in which this storage node has lost copies. It stops counting as a complete copy of them.
func (c *Client) ReportDamage(ctx context.Context, partitions []placement.PartitionID) error {
	list := &controlpb.PartitionList{Partitions: convertPartitionIDs(partitions), DamagedNodeId: c.runtime.NodeID}
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Suspects{Suspects: list}})
}

// ReportLosses replaces the summary of lost blocks. It also ends the suspicion of checked, the
// partitions whose lost blocks were recorded by a check that began after mapVersion was read.
func (c *Client) ReportLosses(ctx context.Context, summary *clustermap.LossSummary, checked []placement.PartitionID, mapVersion uint64) error {
	report := &controlpb.LossReport{Summary: summary, CheckedPartitions: convertPartitionIDs(checked), MapVersion: mapVersion}
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_Losses{Losses: report}})
}
