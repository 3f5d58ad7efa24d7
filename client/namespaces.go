package client

import (
	"context"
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

// ResolveNamespace returns the namespace with the given ID, or else the only one with that name.
func (c *Client) ResolveNamespace(ctx context.Context, idOrName string) (api.Namespace, error) {
	if id, err := api.ParseNamespaceID(idOrName); err == nil {
		if namespace, err := c.GetNamespace(ctx, id); api.GetCode(err) != api.CodeNamespaceNotFound {
			return namespace, err
		}
	}
	namespaces, err := c.ListNamespaces(ctx)
	if err != nil {
		return api.Namespace{}, err
	}
	var match api.Namespace
	var matchingIDs []api.NamespaceID
	for _, namespace := range namespaces {
		if namespace.Name == idOrName {
			match, matchingIDs = namespace, append(matchingIDs, namespace.ID)
		}
	}
	switch len(matchingIDs) {
	case 0:
		return match, api.NewProblem(api.CodeNamespaceNotFound, "you are not a member of a namespace with the ID or name %q", idOrName)
	case 1:
		return match, nil
	}
	return api.Namespace{}, api.NewProblem(api.CodeInvalidRequest, "namespace name %q is ambiguous; use one of the IDs %v", idOrName, matchingIDs)
}

// ListMembers returns the members of a namespace.
func (c *Client) ListMembers(ctx context.Context, namespace api.NamespaceID) ([]api.Member, error) {
	list, err := callJSON[api.MemberList](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/members", nil), nil)
	return list.Members, err
}

// SetMember adds user to a namespace or changes the user's role.
func (c *Client) SetMember(ctx context.Context, namespace api.NamespaceID, user string, role api.Role) error {
	_, err := callJSON[struct{}](ctx, c, newNamespaceRequest(http.MethodPut, namespace, "/members/"+user, nil), api.Member{Role: role})
	return err
}

// RemoveMember ends user's access to a namespace.
func (c *Client) RemoveMember(ctx context.Context, namespace api.NamespaceID, user string) error {
	_, err := callJSON[struct{}](ctx, c, newNamespaceRequest(http.MethodDelete, namespace, "/members/"+user, nil), nil)
	return err
}
