package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/kv"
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

func (d *draft) startNewHistory(historyID string) { d.startHistoryAbove(historyID, nil) }

// startHistoryAbove starts a history whose map versions and GC epochs also exceed observed, which may be nil.
func (d *draft) startHistoryAbove(historyID string, observed *controlpb.HistoryCounters) {
	if historyID == d.HistoryID {
		return
	}
	d.HistoryID, d.HistoryUnixMs = historyID, d.now.UnixMilli()
	d.Version = max(max(d.Version, observed.GetMapVersion())+newHistoryVersionGap, d.getClockVersion())
	d.GCEpoch = max(d.GCEpoch, observed.GetGcEpoch()) + newHistoryEpochGap
	d.suspectAllPartitions()
	d.suspendGC()
	for nodeID := range d.Nodes {
		d.rejoined[nodeID] = true
	}
	d.changedRoles[clustermap.RoleStorage] = true
}

// getClockVersion returns the lowest map version of a history that starts now.
func (d *draft) getClockVersion() uint64 {
	return uint64(min(max(d.now.Unix()-historyNumberOrigin.Unix(), 0), maxClockHistoryNumber)) << clustermap.HistoryNumberShift
}

// adoptLineage records the lineage that the replicas of a restore of format version 1 have derived. That restore
// only incremented the backup's history number, which the forced recoveries of the replaced cluster may have exceeded.
func (d *draft) adoptLineage(replica Replica) error {
	lineage := replica.Status().Lineage
	if d.Lineage != 0 || lineage == 0 {
		return nil
	}
	d.Lineage, d.Version = uint64(lineage), max(d.Version, d.getClockVersion())
	return replica.View(func(stored kv.Reader) error {
		for _, historyID := range accounts.ListHistoriesSinceRestore(stored) {
			d.AncestorLineages = append(d.AncestorLineages, uint64(group.NewDerivedLineage(historyID)))
		}
		return stored.Err()
	})
}

// FindNewestHistory returns the history ID and the version of the map in stored, once the unapplied commands have changed it.
func FindNewestHistory(stored kv.Reader, commands [][]byte) (historyID string, mapVersion uint64, err error) {
	historyID, mapVersion = records.Read[controlpb.Cluster](stored, keyCluster).GetHistoryId(), records.ReadCounter(stored, keyMapVersion)
	for _, encoded := range commands {
		var command controlpb.Command
		if command.UnmarshalVT(encoded) == nil && command.MapDelta != nil && command.MapDelta.BaseVersion == mapVersion {
			historyID, mapVersion = cmp.Or(command.MapDelta.Cluster.GetHistoryId(), historyID), command.MapDelta.Version
		}
	}
	return historyID, mapVersion, stored.Err()
}

func (d *draft) suspendGC() { d.Settings[clustermap.GCSuspended.Key], d.GCSuspended = "true", true }

// admitUnknownDisk handles the first registration of a storage node whose disk already holds blocks. No shard
// may know their references. In a cluster that has never lost metadata, another bootstrap wrote them.
func (d *draft) admitUnknownDisk(nodeID string) error {
	if d.GetHistoryNumber() == 0 {
		return rpc.Errorf(rpc.FailedPrecondition, "node %q holds blocks from an earlier bootstrap, which garbage collection would erase; "+
			"restore that cluster's metadata with `tessera cluster restore`, or empty the node's data directory", nodeID)
	}
	d.suspendGC()
	return nil
}

func (d *draft) raiseGroupEpoch(claim *controlpb.GroupEpoch) error {
	if int(claim.GetGroup()) >= len(d.Groups) {
		return rpc.Errorf(rpc.InvalidArgument, "group is %d, expected less than %d", claim.GetGroup(), len(d.Groups))
	}
	d.GroupEpochs = slices.Concat(d.GroupEpochs, make([]uint64, len(d.Groups)-len(d.GroupEpochs)))
	d.GroupEpochs[claim.GetGroup()] = max(d.GroupEpochs[claim.GetGroup()], claim.GetRecoveryEpoch())
	return nil
}

// ClaimGroup returns the current map to the leader of a shard, unless a later forced recovery than that of
// recoveryEpoch has claimed the shard. Replicas that such a recovery left out thus never serve its history.
func (c *Client) ClaimGroup(ctx context.Context, groupID uint32, recoveryEpoch uint64) (*clustermap.Map, error) {
	current, err := c.Refresh(ctx)
	if err == nil && current.GetGroupEpoch(groupID) < recoveryEpoch {
		update := &controlpb.MapUpdate_GroupEpoch{GroupEpoch: &controlpb.GroupEpoch{Group: groupID, RecoveryEpoch: recoveryEpoch}}
		updateContext, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		if err = c.updateMap(updateContext, &controlpb.MapUpdate{Update: update}); err == nil {
			current, err = c.Refresh(ctx)
		}
	}
	if err == nil && current.GetGroupEpoch(groupID) != recoveryEpoch {
		return nil, rpc.Errorf(rpc.FailedPrecondition, "group %d has recovery epoch %d, and this replica has %d", groupID, current.GetGroupEpoch(groupID), recoveryEpoch)
	}
	return current, err
}

// addHostAlarms reports the metadata nodes whose disks hold replicas that are not in use.
func (s *Survey) addHostAlarms(alarms *alarmList) {
	for groupID := range s.CountGroups() {
		_, leader := s.FindLeader(groupID)
		alarms.addIf(leader != nil && leader.RecoveryEpoch < s.Map.GetGroupEpoch(groupID), api.AlarmNoQuorum,
			"the leader of group %d is from before a forced recovery; start that recovery's survivors, or run `tessera cluster force-recover`", groupID)
	}
	for _, host := range s.Hosts {
		alarms.addIf(host.StorageError != "" && len(host.Replicas) == 0, api.AlarmReplicaFault, "%s: %s", host.NodeId, host.StorageError)
		alarms.addIf(host.Lineage != nil && s.Map.Version > 0 && *host.Lineage != s.Map.Lineage, api.AlarmReplicaFault,
			"%s holds the data of another bootstrap or restore; if this lasts, move its data directory aside and restart it", host.NodeId)
		for _, directory := range host.DisplacedDirectories {
			alarms.addIf(true, api.AlarmReplicaFault,
				"%s keeps commits that a restore or forced recovery may have discarded in %s; delete that directory once no file is missing", host.NodeId, directory)
		}
	}
}
