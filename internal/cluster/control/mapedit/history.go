package mapedit

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A new history skips at least these many map versions and GC epochs, because nodes may have seen values
// from log entries that were lost.
const (
	newHistoryVersionGap = 1 << clustermap.HistoryNumberShift
	newHistoryEpochGap   = 1 << 16
)

// A history number is at least the number of seconds since historyNumberOrigin, up to maxClockHistoryNumber.
// That orders two histories that start from the same map, if no node that saw the first still runs.
const maxClockHistoryNumber = 1 << 30

var historyNumberOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// StartNewHistory changes the history ID, suspends GC and makes every partition suspect.
func (b *Builder) StartNewHistory(historyID string) { b.startHistoryAbove(historyID, nil) }

// startRecoveredHistory also adds the splits and the groups that the forced recovery of request has found.
func (b *Builder) startRecoveredHistory(historyID string, request *controlpb.MapUpdate) error {
	if historyID == b.HistoryID {
		return nil
	}
	var splits []routing.Split
	for _, encoded := range request.AdoptedSplits {
		splits = append(splits, clustermap.DecodeSplit(encoded))
	}
	if err := b.publishSplits(splits...); err != nil {
		return err
	}
	if b.GetClusterVersion() >= clustermap.SplitsClusterVersion {
		b.addUnusedGroups(request.ObservedCounters.GetShardCount())
	}
	b.startHistoryAbove(historyID, request.ObservedCounters)
	return nil
}

// startHistoryAbove starts a history whose map versions and GC epochs also exceed observed, which may be nil.
func (b *Builder) startHistoryAbove(historyID string, observed *controlpb.HistoryCounters) {
	if historyID == b.HistoryID {
		return
	}
	b.HistoryID, b.HistoryUnixMs = historyID, b.now.UnixMilli()
	b.Version = max(max(b.Version, observed.GetMapVersion())+newHistoryVersionGap, b.GetClockVersion())
	b.GCEpoch = max(b.GCEpoch, observed.GetGcEpoch()) + newHistoryEpochGap
	b.suspectAllPartitions()
	b.suspendGC()
	for nodeID := range b.Nodes {
		b.rejoined[nodeID] = true
	}
	b.ChangedRoles[clustermap.RoleStorage] = true
}

// GetClockVersion returns the lowest map version of a history that starts now.
func (b *Builder) GetClockVersion() uint64 {
	return uint64(min(max(b.now.Unix()-historyNumberOrigin.Unix(), 0), maxClockHistoryNumber)) << clustermap.HistoryNumberShift
}

func (b *Builder) suspendGC() { b.Settings[clustermap.GCSuspended.Key], b.GCSuspended = "true", true }

// admitUnknownDisk handles the first registration of a storage node whose disk already holds blocks. No shard
// may know their references. In a cluster that has never lost metadata, another bootstrap wrote them.
func (b *Builder) admitUnknownDisk(nodeID string) error {
	if b.GetHistoryNumber() == 0 {
		return rpc.Errorf(rpc.FailedPrecondition, "node %q holds blocks from an earlier bootstrap, which garbage collection would erase; "+
			"restore that cluster's metadata with `tessera cluster restore`, or empty the node's data directory", nodeID)
	}
	b.suspendGC()
	return nil
}

func (b *Builder) raiseGroupEpoch(claim *controlpb.GroupEpoch) error {
	if int(claim.GetGroup()) >= len(b.Groups) {
		return rpc.Errorf(rpc.InvalidArgument, "group is %d, expected less than %d", claim.GetGroup(), len(b.Groups))
	}
	b.GroupEpochs = slices.Concat(b.GroupEpochs, make([]uint64, len(b.Groups)-len(b.GroupEpochs)))
	b.GroupEpochs[claim.GetGroup()] = max(b.GroupEpochs[claim.GetGroup()], claim.GetRecoveryEpoch())
	return nil
}
