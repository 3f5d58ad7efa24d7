package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// RemoveDestroyedNode permanently removes a stopped node whose disk is lost. It needs no
// quorum: groups whose restarted voters wait only for that node resume, under the same history ID.
func (c *Client) RemoveDestroyedNode(ctx context.Context, nodeID string, options api.RemoveDestroyedNodeRequest) error {
	call := request{method: http.MethodPost, path: clusterPath + "/nodes/" + nodeID + "/destroyed", isLongRunning: true}
	_, err := callJSON[struct{}](ctx, c, call, options)
	return err
}
