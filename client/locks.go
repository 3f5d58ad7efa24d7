package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

// Lock gives the caller's user the sole right to change the file at path.
func (c *Client) Lock(ctx context.Context, namespace api.NamespaceID, path string) (api.Lock, error) {
	return callJSON[api.Lock](ctx, c, newNamespaceRequest(http.MethodPut, namespace, "/locks/"+path, nil), nil)
}

// Unlock releases the lock on path. With force, an owner breaks another user's lock.
func (c *Client) Unlock(ctx context.Context, namespace api.NamespaceID, path string, force bool) error {
	query := url.Values{"force": {strconv.FormatBool(force)}}
	_, err := callJSON[struct{}](ctx, c, newNamespaceRequest(http.MethodDelete, namespace, "/locks/"+path, query), nil)
	return err
}

// ListLocks returns the locks of a namespace.
func (c *Client) ListLocks(ctx context.Context, namespace api.NamespaceID) ([]api.Lock, error) {
	list, err := callJSON[api.LockList](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/locks", nil), nil)
	return list.Locks, err
}
