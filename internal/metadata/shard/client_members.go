package shard

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// MemberChange adds a member to a namespace, or changes its role or its expiry.
type MemberChange struct {
	// Principal is a user, or a result of FormatGroupPrincipal. The caller checks that it exists.
	Principal string
	// GroupName is for the audit log.
	GroupName string
	Request   api.SetMemberRequest
	// Now is the cluster's time, from which Request.LifetimeSeconds counts.
	Now time.Time
}

// buildCommand returns the command for c, and the text that identifies c among the requests with one idempotency key.
func (c MemberChange) buildCommand() (member *journalpb.SetMember, digestInput string, err error) {
	request := c.Request
	member = &journalpb.SetMember{User: c.Principal, GroupName: c.GroupName}
	if request.Role != nil {
		member.Role = string(*request.Role)
	}
	switch {
	case request.ExpectedRole != "":
		if member.Role == "" || !slices.Contains([]api.Role{api.NoRole, api.RoleViewer, api.RoleEditor, api.RoleOwner}, request.ExpectedRole) {
			return nil, "", api.NewProblem(api.CodeInvalidRequest,
				"role is %.30q and expected_role is %.30q; both must be owner, editor or viewer, and expected_role may be none", member.Role, request.ExpectedRole)
		}
		if digestInput, member.ExpectedRole = "expected-member:"+string(request.ExpectedRole), new(""); request.ExpectedRole != api.NoRole {
			*member.ExpectedRole = string(request.ExpectedRole)
		}
	case request.Role == nil:
		digestInput, member.Role, member.KeepsExistingRole = "add-member", string(api.RoleEditor), true
	case member.Role == "":
		return nil, "", api.NewProblem(api.CodeInvalidRequest, "role is empty, expected owner, editor or viewer")
	default:
		digestInput = "member"
	}
	digestInput += ":" + member.Role + ":" + c.Principal
	if seconds := request.LifetimeSeconds; seconds != nil {
		if maxSeconds := int64(api.MaxMembershipLifetime.Seconds()); *seconds < 0 || *seconds > maxSeconds {
			return nil, "", api.NewProblem(api.CodeInvalidRequest, "lifetime_s is %d, expected 1 to %d (10 years), or 0 for no expiry", *seconds, maxSeconds)
		}
		if digestInput, member.ExpiryUnixNano = fmt.Sprintf("%s\x00%d", digestInput, *seconds), new(int64); *seconds > 0 {
			*member.ExpiryUnixNano = c.Now.Add(time.Duration(*seconds) * time.Second).UnixNano()
		}
	}
	return member, digestInput, nil
}

// ChangeMember applies change and returns the resulting membership. Only an owner may call it.
func (c *Client) ChangeMember(ctx context.Context, scope Scope, change MemberChange) (api.Member, error) {
	member, digestInput, err := change.buildCommand()
	if err == nil && member.ExpiryUnixNano != nil {
		err = api.CheckClusterVersion(c.GetClusterVersion(), api.GroupClusterVersion, "an expiry")
	}
	if err != nil {
		return api.Member{}, err
	}
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest, command.Action = computeRequestDigest([]byte(digestInput)), &journalpb.Command_SetMember{SetMember: member}
	result, err := c.assignRole(ctx, scope, command)
	changed := &journalpb.Membership{User: member.User, Role: member.Role, ExpiryUnixNano: result.GetExpiryUnixNano()}
	if member.KeepsExistingRole {
		changed.Role = result.GetRole()
	}
	return decodeMember(changed), err
}

// SetMember is ChangeMember that sets only the role of user.
func (c *Client) SetMember(ctx context.Context, scope Scope, user string, role api.Role) error {
	_, err := c.ChangeMember(ctx, scope, MemberChange{Principal: user, Request: api.SetMemberRequest{Role: &role}})
	return err
}

// RemoveGroupMember ends the membership of a group, if any. Only an owner may call it.
func (c *Client) RemoveGroupMember(ctx context.Context, scope Scope, id api.GroupID, name string) error {
	if err := api.CheckClusterVersion(c.GetClusterVersion(), api.GroupClusterVersion, "a group"); err != nil {
		return err
	}
	_, err := c.removeMember(ctx, scope, &journalpb.SetMember{User: FormatGroupPrincipal(id), GroupName: name, OmitsRedundantAudit: true})
	return err
}

func decodeMember(membership *journalpb.Membership) api.Member {
	member := api.Member{User: membership.User, Role: api.Role(membership.Role)}
	if membership.ExpiryUnixNano != 0 {
		member.ExpiresAt = time.Unix(0, membership.ExpiryUnixNano).UTC()
	}
	return member
}

// ListMembers returns the users that have a membership of their own, ordered by name.
func (c *Client) ListMembers(ctx context.Context, scope Scope) ([]api.Member, error) {
	list, err := c.ListMembersAndGroups(ctx, scope)
	return list.Members, err
}

// ListMembersAndGroups is ListMembers that also returns the groups, without their names. They include deleted groups.
func (c *Client) ListMembersAndGroups(ctx context.Context, scope Scope) (api.MemberList, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_LIST_MEMBERS})
	list := api.MemberList{Members: convertAll(answer.GetMemberships(), decodeMember)}
	for _, member := range convertAll(answer.GetGroupMemberships(), decodeMember) {
		id, _ := ParseGroupPrincipal(member.User)
		list.Groups = append(list.Groups, api.GroupMember{ID: id, Role: member.Role, ExpiresAt: member.ExpiresAt})
	}
	return list, err
}
