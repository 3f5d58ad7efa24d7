package mapedit

import (
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func (b *Builder) applySuspects(list *controlpb.PartitionList) {
	b.addSuspects(list.GetPartitions())
	damaged := b.Nodes[list.GetDamagedNodeId()]
	for _, partition := range list.GetPartitions() {
		if damaged != nil && int(partition) < len(b.Table) {
			b.Table[partition] = b.Table[partition].WithDamage(damaged.ID, b.Version, b.GCEpoch)
		}
	}
}

func (b *Builder) addSuspects(partitions []uint32) {
	suspects := map[placement.PartitionID]uint64{}
	maps.Copy(suspects, b.Losses.Suspects)
	for _, partition := range partitions {
		if int(partition) < len(b.Table) {
			suspects[placement.PartitionID(partition)] = b.Version
		}
	}
	b.Losses.Suspects = suspects
}

// suspectAllPartitions follows a change of history: older metadata can reference blocks that were collected since.
func (b *Builder) suspectAllPartitions() {
	partitions := make([]uint32, len(b.Table))
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	b.addSuspects(partitions)
}

// renewSuspicions repeats the check of each partly checked partition to which a holder has returned, before its copies count.
func (b *Builder) renewSuspicions() {
	var suspects []uint32
	for index, partition := range b.Table {
		if partition.IsPartlyChecked && slices.ContainsFunc(partition.Holders(), func(nodeID string) bool { return b.rejoined[nodeID] }) {
			suspects = append(suspects, uint32(index))
		}
	}
	if len(suspects) > 0 {
		b.addSuspects(suspects)
	}
}

// applyLossReport keeps a partition suspect if that was reported again, or its version changed, after the check began.
func (b *Builder) applyLossReport(report *controlpb.LossReport) {
	switch summary := clustermap.CloneLossSummary(report.GetSummary()); {
	case summary == nil:
		b.Losses.Summary, b.Losses.Version = nil, 0
	case b.Losses.Summary == nil || summary.Digest != b.Losses.Summary.Digest:
		b.Losses.Summary, b.Losses.Version = summary, b.Version
	}
	b.Losses.Suspects = maps.Clone(b.Losses.Suspects)
	for _, partition := range report.GetCheckedPartitions() {
		id := placement.PartitionID(partition)
		if suspectVersion, isSuspect := b.Losses.Suspects[id]; isSuspect && max(suspectVersion, b.Table[id].Version) <= report.MapVersion {
			delete(b.Losses.Suspects, id)
			b.Table[id] = b.Table[id].WithChecked(b.getPlannedLiveness)
		}
	}
}
