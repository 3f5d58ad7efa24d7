package accounts

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// shardedControl is a cluster with two shards, whose gateway "absent" is down.
type shardedControl struct {
	Control
	clusterVersion uint32
	versions       [2]uint64
	isDown         [2]bool
}

func (c *shardedControl) Map() *clustermap.Map {
	absent := &clustermap.Node{Node: placement.Node{ID: "absent", State: placement.Down}, Role: clustermap.RoleGateway}
	return &clustermap.Map{FinalizedVersion: c.clusterVersion, Groups: make([]clustermap.Group, 3), Nodes: map[string]*clustermap.Node{absent.ID: absent}}
}

func (c *shardedControl) SurveyLeaders(context.Context) func(uint32) *controlpb.ReplicaStatus {
	return func(uint32) *controlpb.ReplicaStatus { return &controlpb.ReplicaStatus{} }
}

func (c *shardedControl) CoverShards(ctx context.Context, scan func(context.Context, routing.Table) error) error {
	return scan(ctx, c.Map().GetRoutes())
}

func (c *shardedControl) RaiseAccountVersion(ctx context.Context, shardIndex int, historyID string, version uint64) error {
	previous, err := c.ReadAccountVersion(ctx, shardIndex, historyID)
	if err == nil {
		c.versions[shardIndex] = max(previous, version)
	}
	return err
}

func (c *shardedControl) ReadAccountVersion(_ context.Context, shardIndex int, historyID string) (uint64, error) {
	if c.isDown[shardIndex] || historyID != "history" {
		return 0, errors.New("no answer")
	}
	return c.versions[shardIndex], nil
}

func (c *shardedControl) newGateway(accountVersion uint64) *Client {
	gateway := NewClient(&node.Runtime{Role: node.RoleGateway}, c, nil, new(clock.Clock))
	gateway.SetShardVersions(c)
	gateway.ApplyDelta("history", &controlpb.AccountDelta{Version: accountVersion})
	gateway.hasLoaded.Store(true)
	gateway.lease.hasReadFinalizedMap.Store(c.clusterVersion >= shardVersionsClusterVersion)
	return gateway
}

func renewsLease(ctx context.Context, gateway *Client) bool {
	startTime := time.Now()
	gateway.renewLeaseFromGossip(ctx, startTime, nil)
	return gateway.lease.Load().startTime.Equal(startTime)
}

func TestShardRenewsOnlyTheLeaseOfAGatewayWithEveryAcknowledgedRevocation(t *testing.T) {
	cluster := &shardedControl{clusterVersion: shardVersionsClusterVersion, isDown: [2]bool{false, true}}
	stale, current := cluster.newGateway(6), cluster.newGateway(7)
	require.ErrorContains(t, current.ConfirmAccountChanges(t.Context(), Revocation{User: "ana"}), "groups [2]")
	cluster.isDown[1] = false
	require.NoError(t, current.ConfirmAccountChanges(t.Context(), Revocation{User: "ana"}))
	for _, cluster.isDown = range [][2]bool{{true, false}, {false, true}} {
		require.False(t, renewsLease(t.Context(), stale))
		require.True(t, renewsLease(t.Context(), current))
	}
	cluster.isDown = [2]bool{true, true}
	require.False(t, renewsLease(t.Context(), current))
}

func TestShardsHoldNoAccountVersionBeforeTheFinalization(t *testing.T) {
	cluster := &shardedControl{}
	gateway := cluster.newGateway(7)
	require.NoError(t, gateway.ConfirmAccountChanges(t.Context(), Revocation{User: "ana"}))
	require.Zero(t, cluster.versions)
	require.False(t, renewsLease(t.Context(), gateway))
}
