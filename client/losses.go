package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

// GetLossStatus tells whether the cluster knows of blocks without a valid copy.
func (c *Client) GetLossStatus(ctx context.Context) (api.LossStatus, error) {
	return callJSON[api.LossStatus](ctx, c, request{method: http.MethodGet, path: "/v1/losses"}, nil)
}

// GetWatchedLossStatus is GetLossStatus without a request. It is known while a watch runs on a device channel.
func (c *Client) GetWatchedLossStatus() (status api.LossStatus, isKnown bool) {
	active := c.gateway.Load().getChannel()
	if active == nil || !active.hasSubscriptions() {
		return status, false
	}
	return api.LossStatus{Version: active.lossVersion.Load()}, true
}

// ListLostRanges returns one page of the lost blocks of a namespace's current files. UploadBlocks restores them.
func (c *Client) ListLostRanges(ctx context.Context, namespace api.NamespaceID, start api.FilePosition) (api.LostRanges, error) {
	query := url.Values{"file_id": {start.FileID.String()}, "offset": {strconv.FormatUint(start.Offset, 10)}}
	return callJSON[api.LostRanges](ctx, c, request{method: http.MethodGet, path: "/v1/namespaces/" + namespace.String() + "/lost-ranges", query: query}, nil)
}
