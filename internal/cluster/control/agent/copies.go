package control

import (
	"context"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

// ReportVerified reports that every referenced block of partition was on all members at version,
// which the caller read before its check. The unreachable and lost disks then no longer count.
func (c *Client) ReportVerified(ctx context.Context, partition placement.PartitionID, version uint64) error {
	update := &controlpb.MapUpdate_Verified{Verified: &controlpb.VerifiedPartition{Partition: uint32(partition), Version: version}}
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: update})
}

// ExpirePins begins an epoch, so that a fence can tell later pins from earlier ones. It collects nothing, and works while GC is suspended.
func (c *Client) ExpirePins(ctx context.Context) error {
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_ExpirePins{ExpirePins: &controlpb.Empty{}}})
}

// ImportNode lets a removed storage node register again as a draining node, so that the members
// copy the blocks on its disk.
func (c *Client) ImportNode(ctx context.Context, nodeID string, events ...*accounts.AuditEvent) error {
	return c.updateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_ImportNodeId{ImportNodeId: nodeID}}, events...)
}
