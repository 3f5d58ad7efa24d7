package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tessera-drive/tessera/api"
)

const groupsPath = "/v1/groups"

func getGroupPath(id api.GroupID) string { return groupsPath + "/" + id.String() }

// CreateGroup creates an empty group. The caller must be an administrator, as for every change of a group.
func (c *Client) CreateGroup(ctx context.Context, name string) (api.UserGroup, error) {
	return callJSON[api.UserGroup](ctx, c, request{method: http.MethodPost, path: groupsPath}, api.GroupRequest{Name: name})
}

// RenameGroup changes the name of a group, which keeps its members and its roles.
func (c *Client) RenameGroup(ctx context.Context, id api.GroupID, name string) (api.UserGroup, error) {
	return callJSON[api.UserGroup](ctx, c, request{method: http.MethodPatch, path: getGroupPath(id)}, api.GroupRequest{Name: name})
}

// DeleteGroup ends all access that a group gives.
func (c *Client) DeleteGroup(ctx context.Context, id api.GroupID) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodDelete, path: getGroupPath(id)}, nil)
	return err
}

// GetGroup returns the group with id.
func (c *Client) GetGroup(ctx context.Context, id api.GroupID) (api.UserGroup, error) {
	return callJSON[api.UserGroup](ctx, c, request{method: http.MethodGet, path: getGroupPath(id)}, nil)
}

// FindGroup returns the group called name, in any case, or an api.CodeNotFound problem.
func (c *Client) FindGroup(ctx context.Context, name string) (api.UserGroup, error) {
	groups, err := c.listGroups(ctx, url.Values{"name": {name}})
	if err != nil {
		return api.UserGroup{}, err
	}
	if len(groups) == 0 {
		return api.UserGroup{}, api.NewProblem(api.CodeNotFound, "group %q does not exist", name)
	}
	return groups[0], nil
}

// ListGroups returns every group, ordered by name.
func (c *Client) ListGroups(ctx context.Context) ([]api.UserGroup, error) {
	return c.listGroups(ctx, url.Values{})
}

// ListUserGroups returns the groups of user, ordered by name.
func (c *Client) ListUserGroups(ctx context.Context, user string) ([]api.UserGroup, error) {
	return c.listGroups(ctx, url.Values{"member": {user}})
}

func (c *Client) listGroups(ctx context.Context, query url.Values) ([]api.UserGroup, error) {
	groups := []api.UserGroup{}
	for query.Set("limit", strconv.Itoa(api.MaxListLimit)); ; query.Set("after", groups[len(groups)-1].Name) {
		page, err := callJSON[api.GroupList](ctx, c, request{method: http.MethodGet, path: groupsPath, query: query}, nil)
		if groups = append(groups, page.Groups...); err != nil || !page.HasMore || len(page.Groups) == 0 {
			return groups, err
		}
	}
}

// ListGroupUsers returns the members of a group, ordered by name.
func (c *Client) ListGroupUsers(ctx context.Context, id api.GroupID) ([]string, error) {
	users := []string{}
	for query := (url.Values{"limit": {strconv.Itoa(api.MaxListLimit)}}); ; query.Set("after", users[len(users)-1]) {
		page, err := callJSON[api.GroupUserList](ctx, c, request{method: http.MethodGet, path: getGroupPath(id) + "/members", query: query}, nil)
		if users = append(users, page.Users...); err != nil || !page.HasMore || len(page.Users) == 0 {
			return users, err
		}
	}
}

// AddGroupUsers adds those of users who are not members of a group yet. If one does not exist, it adds nobody.
func (c *Client) AddGroupUsers(ctx context.Context, id api.GroupID, users ...string) (api.UserGroup, error) {
	return callJSON[api.UserGroup](ctx, c, request{method: http.MethodPost, path: getGroupPath(id) + "/members"}, api.GroupUsersRequest{Users: users})
}

// RemoveGroupUsers ends the access that users have through a group, within 5 seconds. If one does not exist, it removes nobody.
func (c *Client) RemoveGroupUsers(ctx context.Context, id api.GroupID, users ...string) (api.UserGroup, error) {
	return callJSON[api.UserGroup](ctx, c, request{method: http.MethodPost, path: getGroupPath(id) + "/members/remove"}, api.GroupUsersRequest{Users: users})
}

// ShareWithUser adds user to a namespace, or changes the role or the expiry of the membership. It returns the result.
func (c *Client) ShareWithUser(ctx context.Context, namespace api.NamespaceID, user string, change api.SetMemberRequest) (api.Member, error) {
	return callJSON[api.Member](ctx, c, newNamespaceRequest(http.MethodPut, namespace, "/members/"+user, nil), change)
}

// ShareWithGroup is ShareWithUser for a group.
func (c *Client) ShareWithGroup(ctx context.Context, namespace api.NamespaceID, id api.GroupID, change api.SetMemberRequest) (api.GroupMember, error) {
	return callJSON[api.GroupMember](ctx, c, newNamespaceRequest(http.MethodPut, namespace, "/groups/"+id.String(), nil), change)
}

// RemoveGroupMember ends the membership of a group in a namespace.
func (c *Client) RemoveGroupMember(ctx context.Context, namespace api.NamespaceID, id api.GroupID) error {
	_, err := callJSON[struct{}](ctx, c, newNamespaceRequest(http.MethodDelete, namespace, "/groups/"+id.String(), nil), nil)
	return err
}

// ListMembersAndGroups returns the users and the groups that are members of a namespace.
func (c *Client) ListMembersAndGroups(ctx context.Context, namespace api.NamespaceID) (api.MemberList, error) {
	return callJSON[api.MemberList](ctx, c, newNamespaceRequest(http.MethodGet, namespace, "/members", nil), nil)
}
