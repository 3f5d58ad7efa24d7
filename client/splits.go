package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// SplitShard gives namespace a Raft group of its own while saves continue, and returns when that is finished. It requires an
// administrator, who need not be a member. It may be repeated, and a split that has started continues if ctx ends.
func (c *Client) SplitShard(ctx context.Context, namespace api.NamespaceID) (api.SplitResult, error) {
	return callJSON[api.SplitResult](ctx, c, request{method: http.MethodPost, path: clusterPath + "/splits", isLongRunning: true}, api.SplitRequest{Namespace: namespace})
}
