package accounts

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// A metadata node keeps account changes only in memory, so after a restart it cannot renew a gateway's lease by gossip.
// From cluster version 4, a revocation that some gateway has not confirmed is therefore acknowledged only once every shard
// has committed its account version. A gateway that has the version of any live shard then has every acknowledged revocation.
// See journal/bugs/H35-restart-during-a-control-outage.md.
const shardVersionsClusterVersion = 4

// ShardVersions is the part of *shard.Client that stores account versions.
type ShardVersions interface {
	CoverShards(ctx context.Context, scan func(context.Context, routing.Table) error) error
	RaiseAccountVersion(ctx context.Context, shardIndex int, historyID string, version uint64) error
	ReadAccountVersion(ctx context.Context, shardIndex int, historyID string) (uint64, error)
}

// SetShardVersions must precede Run. Gateways only.
func (c *Client) SetShardVersions(shards ShardVersions) { c.lease.shardVersions = shards }

// raiseShardVersions returns the groups of the shards that have not committed position.
func (c *Client) raiseShardVersions(ctx context.Context, clusterMap *clustermap.Map, position *controlpb.Position) (groupIDs []int) {
	if c.lease.shardVersions == nil || clusterMap.GetClusterVersion() < shardVersionsClusterVersion {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	// A child inherits the version that its parent has at the cut, so a split during the calls needs them again.
	_ = c.lease.shardVersions.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error { // groupIDs describes the error.
		shards := routes.ListShards()
		failures := make([]error, len(shards))
		var calls sync.WaitGroup
		for index, shardIndex := range shards {
			calls.Go(func() {
				failures[index] = c.lease.shardVersions.RaiseAccountVersion(ctx, shardIndex, position.HistoryId, position.GetAccountVersion())
			})
		}
		calls.Wait()
		groupIDs = nil
		for index, err := range failures {
			if err != nil {
				groupIDs = append(groupIDs, clustermap.ControlGroupID+1+shards[index])
			}
		}
		return errors.Join(failures...)
	})
	return groupIDs
}

// hasVersionOfLiveShard reports whether a shard answers with an account version that this gateway has.
func (c *Client) hasVersionOfLiveShard(ctx context.Context) bool {
	if c.lease.shardVersions == nil || !c.lease.hasReadFinalizedMap.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, shardProbeTimeout)
	defer cancel()
	position := c.GetPosition()
	var isCurrent atomic.Bool
	var reads sync.WaitGroup
	for _, index := range c.control.Map().GetRoutes().ListShards() {
		reads.Go(func() {
			if version, err := c.lease.shardVersions.ReadAccountVersion(ctx, index, position.HistoryId); err == nil && version <= position.GetAccountVersion() {
				isCurrent.Store(true)
				cancel()
			}
		})
	}
	reads.Wait()
	return isCurrent.Load()
}
