package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
)

// Purge irreversibly erases every revision of the file at path. It requires an
// administrator and the purge.enabled setting. If the path has held another file that
// is not purged, the problem has api.CodeInvalidState and FileIDs; see PurgeByID.
func (c *Client) Purge(ctx context.Context, namespace api.NamespaceID, path string) (api.FileResult, error) {
	return c.resolveAndPurge(ctx, namespace, path, 0)
}

// PurgeByID is Purge for the file with fileID, wherever it is or was.
func (c *Client) PurgeByID(ctx context.Context, namespace api.NamespaceID, fileID api.FileID) (api.FileResult, error) {
	return c.resolveAndPurge(ctx, namespace, "", fileID)
}

func (c *Client) resolveAndPurge(ctx context.Context, namespace api.NamespaceID, path string, fileID api.FileID) (api.FileResult, error) {
	target, err := c.ResolvePurgeTarget(ctx, namespace, path, fileID)
	if err != nil {
		return api.FileResult{}, err
	}
	return c.PurgeTarget(ctx, namespace, target)
}

// ResolvePurgeTarget returns the file that Purge, or if path is empty PurgeByID, would erase.
// Below api.PurgeTargetClusterVersion the result has only the arguments.
func (c *Client) ResolvePurgeTarget(ctx context.Context, namespace api.NamespaceID, path string, fileID api.FileID) (api.PurgeTarget, error) {
	if identity, err := c.GetIdentity(ctx); err != nil || identity.ClusterVersion < api.PurgeTargetClusterVersion {
		return api.PurgeTarget{FileID: fileID, Path: path}, err
	}
	parameters := url.Values{}
	setIfNonempty(parameters, "path", path)
	setIfNonzero(parameters, "file_id", fileID)
	return callJSON[api.PurgeTarget](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/purge", parameters), nil)
}

// PurgeTarget purges a result of ResolvePurgeTarget. It gives api.CodeInvalidState if the file has
// changed since, so a request that arrives late erases nothing that was saved after the lookup.
func (c *Client) PurgeTarget(ctx context.Context, namespace api.NamespaceID, target api.PurgeTarget) (api.FileResult, error) {
	body := api.PurgeRequest{FileID: target.FileID, Revision: target.Revision, IsConfirmed: true}
	if target.FileID == 0 {
		body.Path = target.Path
	}
	return callJSON[api.FileResult](ctx, c, newNamespaceRequest(http.MethodPost, namespace, "/purge", nil), body)
}
