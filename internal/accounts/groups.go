package accounts

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// usersPerGroupCommand bounds the work of one Raft entry of the control group.
const usersPerGroupCommand = 500

// All methods in this file are for gateways only. A removal or a deletion must be confirmed like the revocation of a device.

func newGroupNotFoundProblem(nameOrID string) error {
	return api.NewProblem(api.CodeNotFound, "group %.300q does not exist", nameOrID)
}

// GetGroup returns the group with id, which may be as old as the account cache.
func (c *Client) GetGroup(ctx context.Context, id api.GroupID) (*Group, error) {
	group, err := findOrRefresh(ctx, c, c.cache.findGroup, id, newGroupNotFoundProblem(id.String()))
	if group.GetIsDeleted() {
		return nil, newGroupNotFoundProblem(id.String())
	}
	return group, err
}

// FindGroup returns the group whose name equals name, apart from case, spacing and Unicode form.
func (c *Client) FindGroup(ctx context.Context, name string) (*Group, error) {
	groups, err := c.ListGroups(ctx)
	if err != nil {
		return nil, err
	}
	if index, isFound := slices.BinarySearchFunc(groups, name, func(group *Group, name string) int { return cmp.Compare(group.Name, name) }); isFound {
		return groups[index], nil
	}
	folded := foldUserName(name)
	if index := slices.IndexFunc(groups, func(group *Group) bool { return foldUserName(group.Name) == folded }); index >= 0 {
		return groups[index], nil
	}
	return nil, newGroupNotFoundProblem(name)
}

// ListGroups returns every group, ordered by name.
func (c *Client) ListGroups(ctx context.Context) ([]*Group, error) {
	if _, err := c.control.Refresh(ctx); err != nil {
		return nil, err
	}
	return c.cache.listGroups(), nil
}

// ListGroupMembers returns the users of a group, ordered by name.
func (c *Client) ListGroupMembers(ctx context.Context, id api.GroupID) ([]string, error) {
	if _, err := c.control.Refresh(ctx); err != nil {
		return nil, err
	}
	if _, err := c.GetGroup(ctx, id); err != nil {
		return nil, err
	}
	users := c.ListCachedGroupMembers(id)
	slices.Sort(users)
	return users, nil
}

func (c *Client) checkGroupVersion() error {
	return api.CheckClusterVersion(c.control.Map().GetClusterVersion(), api.GroupClusterVersion, "a group")
}

// CreateGroup creates an empty group. A repeated call with the same arguments and a non-empty
// idempotencyKey succeeds; otherwise an existing name fails with code AlreadyExists.
func (c *Client) CreateGroup(ctx context.Context, actor Identity, idempotencyKey, name, externalID string) (*Group, error) {
	if err := cmp.Or(c.checkGroupVersion(), api.ValidateGroupName(name), api.ValidateExternalID(externalID)); err != nil {
		return nil, err
	}
	requestID, salt := c.deriveSecret(idempotencyKey, "create group", actor.User, actor.DeviceID), rand.Text()
	deriveID := func(salt string) uint64 {
		digest := sha256.Sum256([]byte(salt))
		return max(binary.BigEndian.Uint64(digest[:]), 1)
	}
	receipt, err := c.executeCommand(ctx, &controlpb.Command{
		RequestId: requestID, RequestDigest: c.deriveSecret(idempotencyKey, name, externalID), Salt: salt,
		ChangeGroup: &controlpb.GroupChange{Action: controlpb.GroupChange_CREATE, Id: deriveID(salt), Name: &name, ExternalId: &externalID},
		AuditEvent:  actor.NewEvent("group.create", name, "id="+api.GroupID(deriveID(salt)).String()),
	})
	if err == nil {
		_, err = c.control.Refresh(ctx)
	}
	return &Group{Id: deriveID(receipt.Salt), Name: name, ExternalId: externalID, CreatedUnixMs: receipt.UnixMs}, err
}

// UpdateGroup replaces the name and the external ID of a group, unless they are nil.
func (c *Client) UpdateGroup(ctx context.Context, actor Identity, idempotencyKey string, id api.GroupID, name, externalID *string) error {
	err, detail := c.checkGroupVersion(), "id="+id.String()
	if externalID != nil {
		err, detail = cmp.Or(err, api.ValidateExternalID(*externalID)), detail+" external_id="+*externalID
	}
	digestInputs := []string{detail}
	if name != nil {
		err, digestInputs = cmp.Or(err, api.ValidateGroupName(*name)), append(digestInputs, *name)
	}
	if err != nil {
		return err
	}
	return c.executeAndRefresh(ctx, &controlpb.Command{
		RequestId: c.deriveSecret(idempotencyKey, "update group", actor.User, actor.DeviceID), RequestDigest: c.deriveSecret(idempotencyKey, digestInputs...),
		ChangeGroup: &controlpb.GroupChange{Action: controlpb.GroupChange_UPDATE, Id: uint64(id), Name: name, ExternalId: externalID},
		AuditEvent:  actor.NewEvent("group.update", "", detail),
	})
}

// DeleteGroup removes the members of a group, and then the group. It also succeeds for a deleted group.
func (c *Client) DeleteGroup(ctx context.Context, actor Identity, id api.GroupID) error {
	return c.deleteGroup(ctx, actor, id, "")
}

func (c *Client) deleteGroup(ctx context.Context, actor Identity, id api.GroupID, detail string) error {
	if _, err := c.control.Refresh(ctx); err != nil {
		return err
	}
	if _, exists := c.cache.findGroup(id); !exists {
		return newGroupNotFoundProblem(id.String())
	}
	if users := c.ListCachedGroupMembers(id); len(users) > 0 {
		removal := &controlpb.GroupChange{Action: controlpb.GroupChange_REMOVE_MEMBERS, Id: uint64(id), Users: users}
		if err := c.changeGroupMembers(ctx, "", removal, actor.NewEvent("group.remove", "", detail)); err != nil {
			return err
		}
	}
	err := c.executeAndRefresh(ctx, &controlpb.Command{
		ChangeGroup: &controlpb.GroupChange{Action: controlpb.GroupChange_DELETE, Id: uint64(id)},
		AuditEvent:  actor.NewEvent("group.delete", "", "id="+id.String()+" "+detail),
	})
	if rpc.GetCode(err) == rpc.FailedPrecondition {
		return api.NewProblem(api.CodeUnavailable, "members were added to group %s during its deletion; repeat the request", id)
	}
	return err
}

// AddGroupMembers adds those of users who are not members yet. If one does not exist, it adds nobody.
// However long it is delayed, it cannot undo a later removal.
func (c *Client) AddGroupMembers(ctx context.Context, actor Identity, idempotencyKey string, id api.GroupID, users []string) error {
	change := &controlpb.GroupChange{Action: controlpb.GroupChange_ADD_MEMBERS, Id: uint64(id), Users: users}
	err := c.changeGroupMembers(ctx, idempotencyKey, change, actor.NewEvent("group.add", "", ""))
	if rpc.GetCode(err) == rpc.AlreadyExists {
		return api.NewProblem(api.CodeUnavailable, "members were removed from group %s during the request; repeat it", id)
	}
	if err == nil {
		c.collectConfirmations(ctx, c.control.Map()) // Each gateway that answers then gives the access at once.
	}
	return err
}

// RemoveGroupMembers removes those of users who are members. If one does not exist, it removes nobody.
func (c *Client) RemoveGroupMembers(ctx context.Context, actor Identity, idempotencyKey string, id api.GroupID, users []string) error {
	change := &controlpb.GroupChange{Action: controlpb.GroupChange_REMOVE_MEMBERS, Id: uint64(id), Users: users}
	return c.changeGroupMembers(ctx, idempotencyKey, change, actor.NewEvent("group.remove", "", ""))
}

// changeGroupMembers applies change in commands of usersPerGroupCommand users. After an error, a prefix of them may be in effect.
func (c *Client) changeGroupMembers(ctx context.Context, idempotencyKey string, change *controlpb.GroupChange, event *AuditEvent) error {
	if _, err := c.control.Refresh(ctx); err != nil {
		return err
	}
	baseVersion, users := c.GetPosition().GetAccountVersion(), slices.Compact(slices.Sorted(slices.Values(change.Users)))
	if err := c.checkGroupChange(change); err != nil {
		return err
	}
	digest := c.deriveSecret(idempotencyKey, event.Action, api.GroupID(change.Id).String(), strings.Join(users, "/"))
	for offset := 0; offset < len(users); offset += usersPerGroupCommand {
		part := &controlpb.GroupChange{Action: change.Action, Id: change.Id, Users: users[offset:min(offset+usersPerGroupCommand, len(users))], BaseVersion: baseVersion}
		_, err := c.executeCommand(ctx, &controlpb.Command{
			RequestId: c.deriveSecret(idempotencyKey, "change group", event.User, event.DeviceId, strconv.Itoa(offset)), RequestDigest: digest,
			ChangeGroup: part, AuditEvent: event,
		})
		if err != nil && offset > 0 && rpc.GetCode(err) != rpc.AlreadyExists {
			return api.NewProblem(api.CodeUnavailable, "the change is in effect for %d of %d users; repeat the request: %v", offset, len(users), err)
		} else if err != nil {
			return err
		}
	}
	_, err := c.control.Refresh(ctx)
	return err
}

// checkGroupChange finds in the account cache what would make a later command of change fail.
func (c *Client) checkGroupChange(change *controlpb.GroupChange) error {
	if group, _ := c.cache.findGroup(api.GroupID(change.Id)); group == nil || group.IsDeleted {
		return newGroupNotFoundProblem(api.GroupID(change.Id).String())
	}
	for _, name := range change.Users {
		user, exists := c.cache.findUser(name)
		if !exists {
			return fmt.Errorf("%w: %.300q", ErrUserNotFound, name)
		}
		if change.Action == controlpb.GroupChange_ADD_MEMBERS && len(user.GroupIds) >= api.MaxGroupsPerUser && !slices.Contains(user.GroupIds, change.Id) {
			return api.NewProblem(api.CodeInvalidState, "user %q is in %d groups, which is the limit", name, api.MaxGroupsPerUser)
		}
	}
	return nil
}

// repeatGroupRevocation is RepeatRevocation for GrantGroup and GrantGroupMember.
func (c *Client) repeatGroupRevocation(ctx context.Context, grant Grant) (err error) {
	const detail = "repeated in a new history"
	id, parseError := api.ParseGroupID(grant.ID)
	if group, _ := c.cache.findGroup(id); parseError != nil || group == nil || group.IsDeleted {
		return nil
	}
	groupIDs, joinUnixMs := c.GetUserGroups(grant.User)
	if grant.Kind == GrantGroup {
		err = c.deleteGroup(ctx, Identity{}, id, detail)
	} else if index, isMember := slices.BinarySearch(groupIDs, uint64(id)); isMember && grant == newGroupMemberGrant(uint64(id), grant.User, joinUnixMs[index]) {
		removal := &controlpb.GroupChange{Action: controlpb.GroupChange_REMOVE_MEMBERS, Id: uint64(id), Users: []string{grant.User}, ExpectedJoinUnixMs: joinUnixMs[index]}
		_, err = c.executeCommand(ctx, &controlpb.Command{ChangeGroup: removal, AuditEvent: &AuditEvent{Action: "group.remove", Detail: detail}})
	}
	if rpc.GetCode(err) == rpc.NotFound { // Another gateway has deleted the group.
		return nil
	}
	return err
}
