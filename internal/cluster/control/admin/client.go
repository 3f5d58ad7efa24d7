// Package admin is the control group's administration client: bootstrap, restore, forced recovery, finalization
// of an upgrade, settings, and the drain, removal and import of nodes.
//
// It keeps no state, and changes the cluster only through RPC methods. A change of the map and its audit events are
// committed in one Raft entry. The functions need no running node, and the methods of Client use a node's agent.
package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// Client sends administrative requests from a node, through that node's agent.
type Client struct {
	runtime *node.Runtime
	agent   *agent.Client
}

// NewClient returns the client of the node that runs nodeAgent.
func NewClient(runtime *node.Runtime, nodeAgent *agent.Client) *Client {
	return &Client{runtime: runtime, agent: nodeAgent}
}

// UpdateSettings sets the given settings and keeps the others. An empty value restores the default.
// The audit log receives events if and only if the change is committed, as in SetDraining and RemoveNode.
func (c *Client) UpdateSettings(ctx context.Context, values map[string]string, events ...*accounts.AuditEvent) error {
	update := &controlpb.MapUpdate_Settings{Settings: &controlpb.SettingsUpdate{Values: values}}
	return c.agent.UpdateMapForOperator(ctx, &controlpb.MapUpdate{Update: update}, events...)
}

// SetDraining starts or cancels the move of a node's partitions and groups to other nodes.
func (c *Client) SetDraining(ctx context.Context, nodeID string, isDraining bool, events ...*accounts.AuditEvent) error {
	update := &controlpb.MapUpdate_Drain{Drain: &controlpb.DrainUpdate{NodeId: nodeID, IsDraining: isDraining}}
	return c.agent.UpdateMapForOperator(ctx, &controlpb.MapUpdate{Update: update}, events...)
}

// RemoveNode declares a node destroyed. A node that is up must be drained first. Without force, a
// node that may hold the last copy of a block, or that a group may need for its quorum, is refused.
func (c *Client) RemoveNode(ctx context.Context, nodeID string, force bool, events ...*accounts.AuditEvent) error {
	// The map holds only the desired voters; the survey also counts the actual ones.
	survey := c.agent.RunSurvey(ctx)
	for _, node := range survey.DescribeNodes() {
		if node.ID == nodeID && node.State == placement.Up.String() && node.AssignmentCount > 0 {
			return control.NewNotDrainedError(nodeID, node.AssignmentCount)
		}
	}
	if err := survey.CheckGroupsCanReplace(nodeID); err != nil && !force {
		return err
	}
	update := &controlpb.MapUpdate_Remove{Remove: &controlpb.RemoveUpdate{NodeId: nodeID, Force: force}}
	return c.agent.UpdateMapForOperator(ctx, &controlpb.MapUpdate{Update: update}, events...)
}

// StartNewHistory changes the history ID, suspends GC and returns the new ID. It returns once every
// gateway that is up has the new ID, so that none serves a truncated journal under the old one.
// The history starts above observed, which may be nil. It routes adoptedSplits from its first map on.
// Its audit event names groupIDs as recovered.
func (c *Client) StartNewHistory(ctx context.Context, observed *controlpb.HistoryCounters, adoptedSplits []routing.Split, groupIDs ...uint32) (string, error) {
	update := &controlpb.MapUpdate_NewHistoryId{NewHistoryId: control.GenerateHistoryID()}
	event := &accounts.AuditEvent{Action: "cluster.new_history", Target: update.NewHistoryId, Detail: fmt.Sprintf("recovered groups %v", groupIDs)}
	request := &controlpb.MapUpdate{Update: update, ObservedCounters: observed}
	for _, split := range adoptedSplits {
		request.AdoptedSplits = append(request.AdoptedSplits, clustermap.EncodeSplit(split))
	}
	if err := c.agent.UpdateMap(ctx, request, event); err != nil {
		return "", err
	}
	first, err := c.agent.Refresh(ctx)
	if err != nil {
		return "", err
	}
	return first.HistoryID, c.WaitForGateways(ctx, first)
}

// WaitForGateways returns once every gateway that is up has reported expected, or a later map.
func (c *Client) WaitForGateways(ctx context.Context, expected *clustermap.Map) error {
	var reports controlpb.NodeReports
	for _, gateway := range expected.ListNodes(clustermap.RoleGateway) {
		for gateway.ID != c.runtime.NodeID && c.agent.Map().IsUp(gateway.ID) && reports.ByNode[gateway.ID].GetMapVersion() < expected.Version {
			wait.SleepUntil(ctx, time.Now().Add(control.MinHeartbeatInterval))
			if err := c.agent.Router().Call(ctx, control.GroupID, control.MethodListNodeReports, &controlpb.Empty{}, &reports); err != nil {
				return err
			}
		}
	}
	return nil
}

// ImportNode lets a removed storage node register again as a draining node, so that the members
// copy the blocks on its disk.
func (c *Client) ImportNode(ctx context.Context, nodeID string, events ...*accounts.AuditEvent) error {
	return c.agent.UpdateMapForOperator(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_ImportNodeId{ImportNodeId: nodeID}}, events...)
}
