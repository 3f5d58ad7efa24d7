package shard

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// headsClusterVersion added the query GET_HEADS.
const headsClusterVersion = 5

// GetHeads is GetHead for the Namespace and User of each of scopes, with one query to shard.
// A head has no Role if its namespace is in another shard, or if GetHead would fail; that call then gives the reason.
func (c *Client) GetHeads(ctx context.Context, shard int, scopes []Scope) ([]Head, error) {
	if err := api.CheckClusterVersion(c.GetClusterVersion(), headsClusterVersion, "a read of several heads"); err != nil {
		return nil, err
	}
	routes, requests := c.loadRoutes(), make([]journalpb.HeadRequest, len(scopes))
	query := &journalpb.Query{Type: journalpb.Query_GET_HEADS, Heads: make([]*journalpb.HeadRequest, len(scopes))}
	for index, scope := range scopes {
		request := &requests[index]
		request.Namespace, request.User, request.Caller = uint64(scope.Namespace), scope.User, c.describeCaller(ctx, scope.User)
		query.Heads[index] = request
	}
	answer, err := c.queryInHistory(ctx, shard, query)
	switch {
	case err != nil:
		return nil, err
	case query.HistoryId != routes.historyID:
		return nil, errStaleRoutes // As in callInOwner.
	case len(answer.Heads) != len(scopes):
		return nil, fmt.Errorf("shard %d has returned %d heads, expected %d", shard, len(answer.Heads), len(scopes))
	}
	heads := make([]Head, len(scopes))
	for index, head := range answer.Heads {
		if head.Role != "" && routes.FindShard(uint64(scopes[index].Namespace)) == shard {
			heads[index] = Head{
				Seq: head.Seq, LastPurgeSeq: head.LastPurgeSeq, Role: api.Role(head.Role), IsArchived: head.IsArchived, FeedPosition: answer.FeedPosition, Shard: shard,
			}
		}
	}
	return heads, nil
}
