package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const namespacesPath = "/v1/namespaces"

func newNamespaceRequest(method string, namespace api.NamespaceID, suffix string, query url.Values) request {
	return request{method: method, path: namespacesPath + "/" + namespace.String() + suffix, query: query}
}

// GetIdentity returns the caller's user and device.
func (c *Client) GetIdentity(ctx context.Context) (api.Identity, error) {
	identity, err := callJSON[api.Identity](ctx, c, request{method: http.MethodGet, path: "/v1/me"}, nil)
	if err == nil {
		c.chunking.Store(new(identity.Chunking))
		c.user.Store(new(identity.User))
		c.cacheClusterVersion(identity.ClusterVersion)
		c.recordCacheURL(identity.CacheURL)
		c.followGateways(identity.Gateways)
	}
	return identity, err
}

// GetChunking returns the cluster's rule for splitting files, which the client caches.
func (c *Client) GetChunking(ctx context.Context) (block.Chunking, error) {
	if chunking := c.chunking.Load(); chunking != nil {
		return *chunking, nil
	}
	identity, err := c.GetIdentity(ctx)
	return identity.Chunking, err
}

// CreateNamespace creates a namespace that the caller owns.
func (c *Client) CreateNamespace(ctx context.Context, name string) (api.Namespace, error) {
	return callJSON[api.Namespace](ctx, c, request{method: http.MethodPost, path: namespacesPath}, api.CreateNamespaceRequest{Name: name})
}

// GetNamespace returns a namespace with the current end of its journal.
func (c *Client) GetNamespace(ctx context.Context, namespace api.NamespaceID) (api.Namespace, error) {
	return callJSON[api.Namespace](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "", nil), nil)
}

// ListNamespaces returns the namespaces of which the caller is a member.
func (c *Client) ListNamespaces(ctx context.Context) ([]api.Namespace, error) {
	list, err := callJSON[api.NamespaceList](ctx, c, request{method: http.MethodGet, path: namespacesPath}, nil)
	return list.Namespaces, err
}

// ListAvailableNamespaces is ListNamespaces that also answers while some shards have no quorum.
func (c *Client) ListAvailableNamespaces(ctx context.Context) (api.NamespaceList, error) {
	return callJSON[api.NamespaceList](ctx, c, request{method: http.MethodGet, path: namespacesPath, query: url.Values{"partial": {"true"}}}, nil)
}

// ResolveNamespace returns the namespace with the given ID, or else the one that api.NamespaceList.SelectByName selects.
func (c *Client) ResolveNamespace(ctx context.Context, idOrName string) (api.Namespace, error) {
	if id, err := api.ParseNamespaceID(idOrName); err == nil {
		if namespace, err := c.GetNamespace(ctx, id); api.GetCode(err) != api.CodeNamespaceNotFound {
			return namespace, err
		}
	}
	list, err := c.ListAvailableNamespaces(ctx)
	if err != nil {
		return api.Namespace{}, err
	}
	namespace, err := list.SelectByName(idOrName)
	if api.GetCode(err) != api.CodeUnavailable {
		return namespace, err
	}
	// The complete list waits for an election.
	namespaces, listError := c.ListNamespaces(ctx)
	if listError != nil {
		return api.Namespace{}, errors.Join(listError, err)
	}
	return api.NamespaceList{Namespaces: namespaces}.SelectByName(idOrName)
}

// ListMembers returns the users that have a membership of their own in a namespace.
func (c *Client) ListMembers(ctx context.Context, namespace api.NamespaceID) ([]api.Member, error) {
	list, err := c.ListMembersAndGroups(ctx, namespace)
	return list.Members, err
}

// SetMember adds user to a namespace or changes the user's role.
func (c *Client) SetMember(ctx context.Context, namespace api.NamespaceID, user string, role api.Role) error {
	_, err := c.ShareWithUser(ctx, namespace, user, api.SetMemberRequest{Role: &role})
	return err
}

// AddMember makes user an editor of a namespace, unless user is a member already. It returns the resulting role.
func (c *Client) AddMember(ctx context.Context, namespace api.NamespaceID, user string) (api.Member, error) {
	return c.ShareWithUser(ctx, namespace, user, api.SetMemberRequest{})
}

// RemoveMember ends user's own membership of a namespace. Access through a group remains.
func (c *Client) RemoveMember(ctx context.Context, namespace api.NamespaceID, user string) error {
	_, err := callJSON[struct{}](ctx, c, newNamespaceRequest(http.MethodDelete, namespace, "/members/"+user, nil), nil)
	return err
}
