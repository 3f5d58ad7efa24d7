package agent

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
)

// PublishSplit adds the route of a split whose child is active in historyID. The splits of one parent must be published
// in the order of their commits. It may be repeated, and needs no pending split.
func (c *Client) PublishSplit(ctx context.Context, historyID string, split routing.Split) error {
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_PublishSplit{PublishSplit: clustermap.EncodeSplit(split)}, SplitHistoryId: historyID})
}

// FinishSplit removes the pending split of parent with attemptID, if there is one. Unless that split is published,
// it is abandoned: its parent must never commit it, and a later split may use its group.
func (c *Client) FinishSplit(ctx context.Context, parent int, attemptID uint64) error {
	return c.UpdateMap(ctx, &controlpb.MapUpdate{Update: &controlpb.MapUpdate_FinishSplit{FinishSplit: &controlpb.Split{Parent: uint32(parent), AttemptId: attemptID}}})
}
