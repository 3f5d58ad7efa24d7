package resharding

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// A group is unused if it is neither routed nor the child of a pending split. Its split was abandoned, or a recovery has lost it.

const maintenanceInterval = 5 * time.Second

// maintainUnusedGroups adds the groups of returning nodes to the map, and empties abandoned children, until ctx ends.
func (c *Coordinator) maintainUnusedGroups(ctx context.Context) {
	// checkedHistoryIDs holds, by shard, the history in which it had nothing to erase.
	checkedHistoryIDs := map[int]string{}
	for wait.Sleep(ctx, maintenanceInterval) == nil {
		current := c.Control.Map()
		if !c.IsLeader() || !c.hasVerifiedRoutes(current) {
			continue
		}
		_, _ = c.addLostGroups(ctx, current) // The next round repeats it.
		// The map is read again, because it must not precede the verification of its history.
		verified := c.Control.Map()
		routes := verified.GetRoutes()
		for shard := routes.BaseCount; shard < verified.ShardCount() && verified.HistoryID == current.HistoryID; shard++ {
			_, isPending := verified.FindPendingSplit(shard)
			if !isPending && !routes.IsRouted(shard) && checkedHistoryIDs[shard] != verified.HistoryID && c.eraseImport(ctx, verified, shard) == nil {
				checkedHistoryIDs[shard] = verified.HistoryID
			}
		}
	}
}

// addLostGroups adds the groups that metadata nodes have and current lacks. Until each node has answered
// in this history, it names one that has not: a split could otherwise choose the ID of a group of that node.
func (c *Coordinator) addLostGroups(ctx context.Context, current *clustermap.Map) (absentNodeID string, err error) {
	if !mayHaveLostSplits(current) || c.countedHistoryID.Load() == current.HistoryID {
		return "", nil
	}
	groupCount, absentNodeID := c.CountGroups(ctx)
	if groupCount > len(current.Groups) {
		err = c.updateMap(ctx, current.HistoryID, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_MinShardCount{MinShardCount: uint32(groupCount - 1)}})
	}
	if err == nil && absentNodeID == "" {
		c.countedHistoryID.Store(current.HistoryID)
	}
	return absentNodeID, err
}

// eraseImport deletes the partial copy of an unused shard, which no purge would reach. An active one
// keeps its state, because that may have the only record of commits that a forced recovery has lost.
func (c *Coordinator) eraseImport(ctx context.Context, current *clustermap.Map, shard int) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	status, err := c.Shards.ReadSplitStatus(ctx, shard, current.HistoryID)
	origin := status.GetOrigin()
	if err != nil || origin.GetIsActive() || proto.Size(origin.GetPosition()) == 0 {
		return err
	}
	// An attempt is the map version at which a history started, so this one follows those of the split, and precedes those of later histories.
	if status, err = c.Shards.ResetImport(ctx, current.HistoryID, origin.Record, current.Version); err == nil && proto.Size(status.GetOrigin().GetPosition()) == 0 {
		c.Logger.Info("erased the partial copy of an abandoned split", "child_group", shard+1)
	}
	return err
}
