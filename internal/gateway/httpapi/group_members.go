package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const setGroupMemberPattern = "PUT " + namespacePath + "/groups/{group}"

func init() {
	registerEndpoint(endpoint{pattern: setGroupMemberPattern, isAdministrable: true, handle: bindGroupHandler(namespaceEndpoints.setGroupMember)})
	registerEndpoint(endpoint{pattern: "DELETE " + namespacePath + "/groups/{group}", isAdministrable: true, handle: bindGroupHandler(namespaceEndpoints.removeGroupMember)})
}

// nameGroupMembers returns those of members whose groups exist, with their names and in the order of those.
func (h namespaceEndpoints) nameGroupMembers(ctx context.Context, members []api.GroupMember, includesSizes bool) (named []api.GroupMember, err error) {
	for _, member := range members {
		group, err := h.accounts.GetGroup(ctx, member.ID)
		if api.GetCode(err) == api.CodeNotFound {
			continue
		} else if err != nil {
			return nil, err
		}
		if member.Name = group.Name; includesSizes {
			member.MemberCount = int(group.MemberCount)
		}
		named = append(named, member)
	}
	slices.SortFunc(named, func(x, y api.GroupMember) int { return cmp.Compare(x.Name, y.Name) })
	return named, nil
}

// removeDeletedGroups ends the memberships of deleted groups, which give no access but count toward api.MaxGroupsPerNamespace.
func (h namespaceEndpoints) removeDeletedGroups(ctx context.Context, scope shard.Scope) error {
	list, err := h.shards.ListMembersAndGroups(ctx, scope)
	if err != nil {
		return err
	}
	scope.IdempotencyKey = ""
	for _, member := range list.Groups {
		if name, isDeleted := h.accounts.FindDeletedGroup(member.ID); isDeleted {
			if err := h.shards.RemoveGroupMember(ctx, scope, member.ID, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h namespaceEndpoints) setGroupMember(ctx context.Context, call *call, id api.GroupID) error {
	var request api.SetMemberRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if request.User != "" {
		return api.NewProblem(api.CodeInvalidRequest, "field user is %.300q, but the path names a group", request.User)
	}
	group, err := h.accounts.GetGroup(ctx, id)
	if err != nil {
		return err
	}
	if err := h.removeDeletedGroups(ctx, call.scope); err != nil {
		return err
	}
	change := shard.MemberChange{Principal: shard.FormatGroupPrincipal(id), GroupName: group.Name, Request: request, Now: h.control.Clock.Now()}
	member, err := h.shards.ChangeMember(ctx, call.scope, change)
	if err != nil {
		return err
	}
	h.files.ForgetEditors(call.scope.Namespace)
	if err := h.flushAuditOutbox(ctx, call); err != nil {
		return err
	}
	return call.writeJSON(http.StatusOK, api.GroupMember{ID: id, Name: group.Name, Role: member.Role, ExpiresAt: member.ExpiresAt})
}

func (h namespaceEndpoints) removeGroupMember(ctx context.Context, call *call, id api.GroupID) error {
	// Removing a mistyped ID would succeed, and leave the group's access.
	group, err := h.accounts.GetGroup(ctx, id)
	if err != nil {
		return err
	}
	if err := h.shards.RemoveGroupMember(ctx, call.scope, id, group.Name); err != nil {
		return err
	}
	h.files.ForgetEditors(call.scope.Namespace)
	if err := h.flushAuditOutbox(ctx, call); err != nil {
		return err
	}
	return call.writeNoContent()
}
