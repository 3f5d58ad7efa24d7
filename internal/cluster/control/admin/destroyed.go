package admin

import (
	"context"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// RemoveDestroyedNode ends the restart recoveries that wait only for nodeID, and then removes
// that node. The history ID stays. force and event are as in Client.RemoveNode.
func RemoveDestroyedNode(ctx context.Context, pool *rpc.Pool, addresses []string, nodeID string, force bool, event *accounts.AuditEvent) error {
	removal := &controlpb.MapUpdate_Remove{Remove: &controlpb.RemoveUpdate{NodeId: nodeID, Force: force, IsDestroyed: true}}
	update := &controlpb.MapUpdate{Update: removal, AuditEvents: []*accounts.AuditEvent{event}}
	address, reachedAddressesByNode, err := findRecoveryCoordinator(ctx, pool, addresses)
	if err != nil {
		return err
	}
	if reachedAddressesByNode[nodeID] != "" { // The coordinator may be cut off from the node.
		return rpc.Errorf(rpc.FailedPrecondition, "node %q is running; stop it, or remove it without --destroyed", nodeID)
	}
	return pool.Call(ctx, address, control.MethodRemoveDestroyed, update, nil)
}

// CommitRemoval commits the request of MethodRemoveDestroyed.
func (c *Client) CommitRemoval(ctx context.Context, update *controlpb.MapUpdate) error {
	return c.agent.UpdateMap(ctx, update, update.AuditEvents...)
}

// RemoveDestroyedNode is the function RemoveDestroyedNode for the client's cluster.
func (c *Client) RemoveDestroyedNode(ctx context.Context, nodeID string, force bool, event *accounts.AuditEvent) error {
	return RemoveDestroyedNode(ctx, c.agent.Pool(), c.agent.ListGroupAddresses(control.GroupID), nodeID, force, event)
}
