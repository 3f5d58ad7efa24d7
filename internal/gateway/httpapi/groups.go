package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
)

const groupPath = "/v1/groups/{group}"

// Every user can read the groups, because the members of a namespace must be able to see who else can read it.
func init() {
	registerEndpoint(endpoint{pattern: "POST /v1/groups", access: accessAdministrator, handle: bindHandler(accountEndpoints.createGroup)})
	registerEndpoint(endpoint{pattern: "GET /v1/groups", parameters: []string{"name", "query", "member", "after", "limit"}, handle: bindHandler(accountEndpoints.listGroups)})
	registerEndpoint(endpoint{pattern: "GET " + groupPath, handle: bindGroupHandler(accountEndpoints.getGroup)})
	registerEndpoint(endpoint{pattern: "PATCH " + groupPath, access: accessAdministrator, handle: bindGroupHandler(accountEndpoints.renameGroup)})
	registerEndpoint(endpoint{pattern: "DELETE " + groupPath, access: accessAdministrator, handle: bindGroupHandler(accountEndpoints.deleteGroup), isDetached: true})
	registerEndpoint(endpoint{pattern: "GET " + groupPath + "/members", parameters: []string{"query", "after", "limit"}, handle: bindGroupHandler(accountEndpoints.listGroupUsers)})
	registerEndpoint(endpoint{pattern: "POST " + groupPath + "/members", access: accessAdministrator, handle: bindGroupHandler(accountEndpoints.addGroupUsers)})
	registerEndpoint(endpoint{pattern: "POST " + groupPath + "/members/remove", access: accessAdministrator, handle: bindGroupHandler(accountEndpoints.removeGroupUsers)})
}

// bindGroupHandler is bindHandler for a method that takes the {group} of the path.
func bindGroupHandler[Endpoints ~struct{ *Handler }](method func(Endpoints, context.Context, *call, api.GroupID) error) func(*Handler, context.Context, *call) error {
	return func(h *Handler, ctx context.Context, call *call) error {
		id, err := api.ParseGroupID(call.request.PathValue("group"))
		if err != nil {
			return api.NewProblem(api.CodeNotFound, "%v", err)
		}
		return method(Endpoints{h}, ctx, call, id)
	}
}

func convertGroup(group *accounts.Group) api.UserGroup {
	return api.UserGroup{ID: api.GroupID(group.GetId()), Name: group.GetName(), MemberCount: int(group.GetMemberCount()), CreatedAt: time.UnixMilli(group.GetCreatedUnixMs()).UTC()}
}

// selectNamePage applies the parameters query, after and limit to items, which are ordered by name. It overwrites items.
func selectNamePage[Item any](call *call, items []Item, getName func(Item) string) (page []Item, hasMore bool, err error) {
	limit, err := call.getLimit()
	after, query := call.query.Get("after"), api.FoldName(call.query.Get("query"))
	items = items[sort.Search(len(items), func(index int) bool { return getName(items[index]) > after }):]
	if query != "" {
		items = slices.DeleteFunc(items, func(item Item) bool { return !strings.Contains(api.FoldName(getName(item)), query) })
	}
	return append([]Item{}, items[:min(limit, len(items))]...), len(items) > limit, err
}

func (h accountEndpoints) createGroup(ctx context.Context, call *call) error {
	var request api.GroupRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	group, err := h.accounts.CreateGroup(ctx, call.identity, call.getIdempotencyKey(), request.Name, "")
	if err != nil {
		return err
	}
	return call.writeJSON(http.StatusCreated, convertGroup(group))
}

func (h accountEndpoints) listGroups(ctx context.Context, call *call) error {
	groups, err := h.findGroups(ctx, call)
	if err != nil {
		return err
	}
	if call.query.Has("member") {
		groupIDs, _ := h.accounts.GetUserGroups(call.query.Get("member"))
		groups = slices.DeleteFunc(groups, func(group *accounts.Group) bool { return !slices.Contains(groupIDs, group.Id) })
	}
	groups, hasMore, err := selectNamePage(call, groups, (*accounts.Group).GetName)
	page := api.GroupList{Groups: []api.UserGroup{}, HasMore: hasMore}
	for _, group := range groups {
		page.Groups = append(page.Groups, convertGroup(group))
	}
	return call.writeResult(page, err)
}

// findGroups returns the group that the parameter name selects, if any, or else all groups.
func (h accountEndpoints) findGroups(ctx context.Context, call *call) ([]*accounts.Group, error) {
	if !call.query.Has("name") {
		return h.accounts.ListGroups(ctx)
	}
	group, err := h.accounts.FindGroup(ctx, call.query.Get("name"))
	if api.GetCode(err) == api.CodeNotFound {
		return nil, nil
	}
	return []*accounts.Group{group}, err
}

func (h accountEndpoints) getGroup(ctx context.Context, call *call, id api.GroupID) error {
	if _, err := h.control.Refresh(ctx); err != nil {
		return err
	}
	group, err := h.accounts.GetGroup(ctx, id)
	return call.writeResult(convertGroup(group), err)
}

func (h accountEndpoints) renameGroup(ctx context.Context, call *call, id api.GroupID) error {
	var request api.GroupRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if err := h.accounts.UpdateGroup(ctx, call.identity, call.getIdempotencyKey(), id, &request.Name, nil); err != nil {
		return err
	}
	return h.getGroup(ctx, call, id)
}

func (h accountEndpoints) deleteGroup(ctx context.Context, call *call, id api.GroupID) error {
	if err := h.accounts.DeleteGroup(ctx, call.identity, id); err != nil {
		return err
	}
	if err := h.confirmRevocation(ctx, accounts.Revocation{}); err != nil {
		return err
	}
	return call.writeNoContent()
}

func (h accountEndpoints) listGroupUsers(ctx context.Context, call *call, id api.GroupID) error {
	users, err := h.accounts.ListGroupMembers(ctx, id)
	if err != nil {
		return err
	}
	users, hasMore, err := selectNamePage(call, users, func(user string) string { return user })
	return call.writeResult(api.GroupUserList{Users: users, HasMore: hasMore}, err)
}

func (c *call) readGroupUsers() ([]string, error) {
	var request api.GroupUsersRequest
	err := c.readJSON(&request)
	if err == nil && len(request.Users) == 0 {
		err = api.NewProblem(api.CodeInvalidRequest, "users is empty, expected at least one name")
	}
	return request.Users, err
}

func (h accountEndpoints) addGroupUsers(ctx context.Context, call *call, id api.GroupID) error {
	users, err := call.readGroupUsers()
	if err != nil {
		return err
	}
	if err := h.accounts.AddGroupMembers(ctx, call.identity, call.getIdempotencyKey(), id, users); err != nil {
		return err
	}
	return h.getGroup(ctx, call, id)
}

func (h accountEndpoints) removeGroupUsers(ctx context.Context, call *call, id api.GroupID) error {
	users, err := call.readGroupUsers()
	if err != nil {
		return err
	}
	if err := h.accounts.RemoveGroupMembers(ctx, call.identity, call.getIdempotencyKey(), id, users); err != nil {
		return err
	}
	if err := h.confirmRevocation(ctx, accounts.Revocation{}); err != nil {
		return err
	}
	return h.getGroup(ctx, call, id)
}
