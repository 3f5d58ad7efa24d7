package control

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// updateMap commits update and events in one Raft entry.
func (c *Client) updateMap(ctx context.Context, update *controlpb.MapUpdate, events ...*accounts.AuditEvent) error {
	for _, event := range events {
		event.Id, event.UnixMs = []byte(rand.Text()), c.Clock.Now().UnixMilli()
	}
	update.AuditEvents = events
	return c.router.Call(ctx, GroupID, methodUpdateMap, update, nil)
}

// AdvanceGCEpoch increments the GC epoch if it is still baseEpoch, so that concurrent and repeated
// calls begin one epoch, and returns the current one. It fails with code FailedPrecondition
// while GC is suspended.
func (c *Client) AdvanceGCEpoch(ctx context.Context, baseEpoch uint64) (uint64, error) {
	update := &controlpb.MapUpdate_AdvanceGcEpoch{AdvanceGcEpoch: &controlpb.Empty{}}
	if err := c.updateMap(ctx, &controlpb.MapUpdate{Update: update, BaseGcEpoch: baseEpoch}); err != nil {
		return 0, err
	}
	current, err := c.Refresh(ctx)
	if err != nil {
		return 0, err
	}
	return current.GCEpoch, nil
}

// UpdateSettings sets the given settings and keeps the others. An empty value restores the default.
// The audit log receives events if and only if the change is committed, as in SetDraining and RemoveNode.
func (c *Client) UpdateSettings(ctx context.Context, values map[string]string, events ...*accounts.AuditEvent) error {
	update := &controlpb.MapUpdate_Settings{Settings: &controlpb.SettingsUpdate{Values: values}}
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: update}, events...)
}

// SetDraining starts or cancels the move of a node's partitions and groups to other nodes.
func (c *Client) SetDraining(ctx context.Context, nodeID string, isDraining bool, events ...*accounts.AuditEvent) error {
	update := &controlpb.MapUpdate_Drain{Drain: &controlpb.DrainUpdate{NodeId: nodeID, IsDraining: isDraining}}
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: update}, events...)
}

// RemoveNode declares a node destroyed. A node that is up must be drained first. Without force, a
// node that may hold the last copy of a block, or that a group may need for its quorum, is refused.
func (c *Client) RemoveNode(ctx context.Context, nodeID string, force bool, events ...*accounts.AuditEvent) error {
	// The map holds only the desired voters; the survey also counts the actual ones.
	survey := c.RunSurvey(ctx)
	for _, node := range survey.describeNodes() {
		if node.ID == nodeID && node.State == placement.Up.String() && node.AssignmentCount > 0 {
			return newNotDrainedError(nodeID, node.AssignmentCount)
		}
	}
	if err := survey.checkGroupsCanReplace(nodeID); err != nil && !force {
		return err
	}
	update := &controlpb.MapUpdate_Remove{Remove: &controlpb.RemoveUpdate{NodeId: nodeID, Force: force}}
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: update}, events...)
}

// StartNewHistory changes the history ID, suspends GC and returns the new ID. It returns once every
// gateway that is up has the new ID, so that none serves a truncated journal under the old one.
// The history starts above observed, which may be nil. Its audit event names groupIDs as recovered.
func (c *Client) StartNewHistory(ctx context.Context, observed *controlpb.HistoryCounters, groupIDs ...uint32) (string, error) {
	update := &controlpb.MapUpdate_NewHistoryId{NewHistoryId: generateID()}
	event := &accounts.AuditEvent{Action: "cluster.new_history", Target: update.NewHistoryId, Detail: fmt.Sprintf("recovered groups %v", groupIDs)}
	if err := c.updateMap(ctx, &controlpb.MapUpdate{Update: update, ObservedCounters: observed}, event); err != nil {
		return "", err
	}
	first, err := c.Refresh(ctx)
	if err != nil {
		return "", err
	}
	return first.HistoryID, c.WaitForGateways(ctx, first)
}

// WaitForGateways returns once every gateway that is up has reported expected, or a later map.
func (c *Client) WaitForGateways(ctx context.Context, expected *clustermap.Map) error {
	var reports controlpb.NodeReports
	for _, gateway := range expected.ListNodes(clustermap.RoleGateway) {
		for gateway.ID != c.runtime.NodeID && c.Map().IsUp(gateway.ID) && reports.ByNode[gateway.ID].GetMapVersion() < expected.Version {
			wait.SleepUntil(ctx, time.Now().Add(minHeartbeatInterval))
			if err := c.router.Call(ctx, GroupID, methodListNodeReports, &controlpb.Empty{}, &reports); err != nil {
				return err
			}
		}
	}
	return nil
}

// generateID returns 80 random bits as 16 characters.
func generateID() string { return strings.ToLower(rand.Text()[:16]) }
