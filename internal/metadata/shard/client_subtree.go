package shard

import (
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// ListSubtree lists everything beneath directory, depth first.
func (c *Client) ListSubtree(ctx context.Context, scope Scope, directory Selector, pagination Pagination) (api.Listing, error) {
	return c.queryListing(ctx, scope, directory.newQuery(journalpb.Query_LIST_TREE), pagination)
}
