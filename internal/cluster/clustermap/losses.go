package clustermap

import (
	"maps"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// Losses is what the cluster knows of referenced blocks without a valid copy. The shards list them.
type Losses struct {
	// Summary is nil while no block is known to be lost.
	Summary *LossSummary
	// Version is the map version that last changed Summary, or 0 while that is nil.
	Version uint64
	// Suspects holds the partitions that await a check, each with the map version that last asked for it.
	Suspects map[placement.PartitionID]uint64
}

// LossSummary describes the lost blocks.
type LossSummary = controlpb.LossSummary

// IsEmpty reports whether no block is lost and no partition awaits a check.
func (l Losses) IsEmpty() bool { return l.Summary == nil && len(l.Suspects) == 0 }

func (l Losses) encode() *controlpb.Losses {
	if l.IsEmpty() {
		return nil
	}
	record := &controlpb.Losses{Summary: l.Summary, Version: l.Version}
	for _, partition := range slices.Sorted(maps.Keys(l.Suspects)) {
		record.SuspectPartitions, record.SuspectVersions = append(record.SuspectPartitions, uint32(partition)), append(record.SuspectVersions, l.Suspects[partition])
	}
	return record
}

func decodeLosses(record *controlpb.Losses) Losses {
	losses := Losses{Summary: CloneLossSummary(record.GetSummary()), Version: record.GetVersion()}
	if len(record.GetSuspectPartitions()) > 0 {
		losses.Suspects = map[placement.PartitionID]uint64{}
	}
	for index, partition := range record.GetSuspectPartitions() {
		losses.Suspects[placement.PartitionID(partition)] = record.SuspectVersions[index]
	}
	return losses
}

// CloneLossSummary returns a copy that does not reference the RPC buffer of summary, or nil if it counts no block.
func CloneLossSummary(summary *LossSummary) *LossSummary {
	if summary.GetBlockCount() == 0 {
		return nil
	}
	clone := &LossSummary{BlockCount: summary.BlockCount, Digest: summary.Digest, HasMoreFiles: summary.HasMoreFiles}
	for _, file := range summary.Files {
		clone.Files = append(clone.Files, strings.Clone(file))
	}
	return clone
}
