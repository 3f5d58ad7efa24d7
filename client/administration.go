package client

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"net/url"
	"slices"

	"github.com/tessera-drive/tessera/api"
)

// NamespaceQuery selects a page of all namespaces. Its zero value is the first page of all.
type NamespaceQuery struct {
	// Text is a part of the name, in any case, or the ID.
	Text string
	// Member is a user with a role of their own or through a group.
	Member    string
	Limit     int
	PageToken string
}

func setIfNonempty(values url.Values, key, value string) {
	if value != "" {
		values.Set(key, value)
	}
}

// ListNamespacePage returns one page of all namespaces, ordered by ID. It requires an administrator.
func (c *Client) ListNamespacePage(ctx context.Context, query NamespaceQuery) (api.NamespaceSummaryPage, error) {
	parameters := url.Values{}
	setIfNonempty(parameters, "query", query.Text)
	setIfNonempty(parameters, "member", query.Member)
	setIfNonzero(parameters, "limit", query.Limit)
	setIfNonempty(parameters, "page_token", query.PageToken)
	return callJSON[api.NamespaceSummaryPage](ctx, c, request{method: http.MethodGet, path: "/v1/cluster/namespaces", query: parameters}, nil)
}

// ListAllNamespaces yields the namespaces of every page from query on, and ends after the first error.
func (c *Client) ListAllNamespaces(ctx context.Context, query NamespaceQuery) iter.Seq2[api.NamespaceSummary, error] {
	query.Limit = cmp.Or(query.Limit, api.MaxListLimit)
	return func(yield func(api.NamespaceSummary, error) bool) {
		for query, hasMore := query, true; hasMore; hasMore = query.PageToken != "" {
			page, err := c.ListNamespacePage(ctx, query)
			if err != nil {
				yield(api.NamespaceSummary{}, err)
				return
			}
			for _, summary := range page.Namespaces {
				if !yield(summary, nil) {
					return
				}
			}
			query.PageToken = page.NextPageToken
		}
	}
}

// GetNamespaceSummary requires a member or an administrator.
func (c *Client) GetNamespaceSummary(ctx context.Context, namespace api.NamespaceID) (api.NamespaceSummary, error) {
	return callJSON[api.NamespaceSummary](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/summary", nil), nil)
}

// ResolveAnyNamespace is ResolveNamespace that, for an administrator who is a member of no namespace with
// that ID or name, returns the only one of the cluster. Its Role is then empty.
func (c *Client) ResolveAnyNamespace(ctx context.Context, idOrName string) (api.Namespace, error) {
	namespace, resolveError := c.ResolveNamespace(ctx, idOrName)
	if api.GetCode(resolveError) != api.CodeNamespaceNotFound || len(idOrName) > api.MaxNameBytes {
		return namespace, resolveError
	}
	if identity, err := c.GetIdentity(ctx); err != nil || !identity.IsAdministrator || identity.ClusterVersion < api.AdministrationClusterVersion {
		return namespace, cmp.Or(err, resolveError)
	}
	if id, err := api.ParseNamespaceID(idOrName); err == nil {
		summary, err := c.GetNamespaceSummary(ctx, id)
		return api.Namespace{ID: id, Name: summary.Name, Seq: summary.Seq, IsArchived: summary.IsArchived}, err
	}
	var matchingIDs []api.NamespaceID
	for summary, err := range c.ListAllNamespaces(ctx, NamespaceQuery{Text: idOrName}) {
		if err != nil {
			return api.Namespace{}, err
		}
		if summary.Name == idOrName {
			namespace, matchingIDs = api.Namespace{ID: summary.ID, Name: summary.Name, Seq: summary.Seq, IsArchived: summary.IsArchived}, append(matchingIDs, summary.ID)
		}
	}
	switch len(matchingIDs) {
	case 0:
		return api.Namespace{}, api.NewProblem(api.CodeNamespaceNotFound, "no namespace has the ID or name %q", idOrName)
	case 1:
		return namespace, nil
	}
	return api.Namespace{}, api.NewProblem(api.CodeInvalidRequest, "%d namespaces have the name %q; use an ID, such as %s", len(matchingIDs), idOrName, matchingIDs[0])
}

// UpdateNamespace renames, archives or unarchives a namespace for an owner or an administrator, and sets its quota for an administrator.
func (c *Client) UpdateNamespace(ctx context.Context, namespace api.NamespaceID, update api.UpdateNamespaceRequest) (api.NamespaceSummary, error) {
	call := newNamespaceRequest(http.MethodPatch, namespace, "", nil)
	call.isLongRunning = update.QuotaBytes != nil
	return callJSON[api.NamespaceSummary](ctx, c, call, update)
}

// MeasureUsage takes time in proportion to the revisions of the namespace. It requires a member or an administrator.
func (c *Client) MeasureUsage(ctx context.Context, namespace api.NamespaceID) (api.Usage, error) {
	call := newNamespaceRequest(http.MethodGet, namespace, "/usage", nil)
	call.isLongRunning = true
	return callJSON[api.Usage](ctx, c, call, nil)
}

// TransferNamespace makes user an owner, and then the other owners editors, except for the user of a home namespace.
// It returns those former owners, a group as "group NAME". It requires an owner or an administrator, and can be repeated after an error.
func (c *Client) TransferNamespace(ctx context.Context, namespace api.NamespaceID, user string) (formerOwners []string, err error) {
	if err := c.SetMember(ctx, namespace, user, api.RoleOwner); err != nil {
		return nil, err
	}
	owners, err := c.listOtherOwners(ctx, namespace, user)
	if err != nil {
		return nil, err
	}
	demotion := api.SetMemberRequest{Role: new(api.RoleEditor), ExpectedRole: api.RoleOwner}
	for _, owner := range owners {
		if _, err := callJSON[api.Member](ctx, c, newNamespaceRequest(http.MethodPut, namespace, owner.path, nil), demotion); err != nil {
			return formerOwners, err
		}
		formerOwners = append(formerOwners, owner.name)
	}
	return formerOwners, nil
}

// namespaceOwner is a user or a group. path is that of its membership, relative to the namespace.
type namespaceOwner struct{ name, path string }

// listOtherOwners returns the owners that a transfer to user demotes. Those that give the caller the role are last, because each demotion needs it.
func (c *Client) listOtherOwners(ctx context.Context, namespace api.NamespaceID, user string) ([]namespaceOwner, error) {
	identity, err := c.GetIdentity(ctx)
	if err != nil {
		return nil, err
	}
	list, err := c.ListMembersAndGroups(ctx, namespace)
	if err != nil {
		return nil, err
	}
	ownersByIsCaller := map[bool][]namespaceOwner{}
	for _, member := range list.Members {
		if member.Role == api.RoleOwner && member.User != "" && member.User != user && api.DeriveHomeNamespaceID(member.User) != namespace {
			isCaller := member.User == identity.User
			ownersByIsCaller[isCaller] = append(ownersByIsCaller[isCaller], namespaceOwner{member.User, "/members/" + member.User})
		}
	}
	ownerGroups := slices.DeleteFunc(list.Groups, func(group api.GroupMember) bool { return group.Role != api.RoleOwner })
	var callerGroups []api.UserGroup
	if len(ownerGroups) > 0 {
		if callerGroups, err = c.ListUserGroups(ctx, identity.User); err != nil {
			return nil, err
		}
	}
	for _, group := range ownerGroups {
		isCaller := slices.ContainsFunc(callerGroups, func(callerGroup api.UserGroup) bool { return callerGroup.ID == group.ID })
		ownersByIsCaller[isCaller] = append(ownersByIsCaller[isCaller], namespaceOwner{"group " + group.Name, "/groups/" + group.ID.String()})
	}
	return append(ownersByIsCaller[false], ownersByIsCaller[true]...), nil
}
