package admin

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/mapedit"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// finalizationTimeout bounds the wait for nodes to raise their data directories. The leader continues afterwards.
const finalizationTimeout = 30 * time.Second

// FinalizeUpgrade raises the cluster version to api.LatestClusterVersion, and returns once every gateway that is up has it.
// If a node fails meanwhile, the result's Current is below its Target. The audit log receives event if the call starts the finalization.
func (c *Client) FinalizeUpgrade(ctx context.Context, event *accounts.AuditEvent) (api.ClusterVersionStatus, error) {
	reportContext, cancel := context.WithTimeout(ctx, agent.HeartbeatTimeout) // A new leader has no heartbeats yet.
	defer cancel()
	isRefusal := func(err error) bool { return rpc.GetCode(err) == rpc.FailedPrecondition }
	if err := retry.Do(reportContext, control.MinHeartbeatInterval, isRefusal, func() error { return c.requestFinalization(ctx, event) }); err != nil {
		return api.ClusterVersionStatus{}, err
	}
	waitContext, cancel := context.WithTimeout(ctx, finalizationTimeout)
	defer cancel()
	finalized, err := c.agent.WaitForMap(waitContext, func(current *clustermap.Map) bool { return current.FinalizedVersion >= api.LatestClusterVersion })
	if err == nil {
		if err := c.WaitForGateways(ctx, finalized); err != nil {
			return api.ClusterVersionStatus{}, err
		}
	}
	versions, err := c.readNodeVersions(ctx)
	if err != nil {
		return api.ClusterVersionStatus{}, err
	}
	return versions.DescribeVersion(), nil
}

func (c *Client) requestFinalization(ctx context.Context, event *accounts.AuditEvent) error {
	versions, err := c.readNodeVersions(ctx)
	if err != nil || versions.TargetVersion >= api.LatestClusterVersion {
		return err
	}
	// The leader repeats this check, unless it is one of the nodes that run an earlier release.
	if err := versions.CheckSupport(api.LatestClusterVersion); err != nil {
		return err
	}
	return c.agent.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_TargetVersion{TargetVersion: api.LatestClusterVersion}}, event)
}

func (c *Client) readNodeVersions(ctx context.Context) (mapedit.NodeVersions, error) {
	current, err := c.agent.Refresh(ctx)
	if err != nil {
		return mapedit.NodeVersions{}, err
	}
	var reports controlpb.NodeReports
	err = c.agent.Router().Call(ctx, control.GroupID, control.MethodListNodeReports, &controlpb.Empty{}, &reports)
	return mapedit.NodeVersions{Map: current, Reports: reports.ByNode}, err
}
