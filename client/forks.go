package client

import (
	"context"
	"net/http"

	"github.com/tessera-drive/tessera/api"
)

// ListForks returns the former histories of a namespace. A server that predates the request gives api.CodeNotFound.
func (c *Client) ListForks(ctx context.Context, namespace api.NamespaceID) (api.ForkList, error) {
	return callJSON[api.ForkList](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/forks", nil), nil)
}
