package accounts

import (
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// A user's record lists their groups, so a removal from a group reaches the gateways as the revocation of a device does.

func newGroupMemberGrant(groupID uint64, user string, joinUnixMs int64) Grant {
	return Grant{Kind: GrantGroupMember, ID: api.GroupID(groupID).String(), User: user, StartUnixNano: joinUnixMs * int64(time.Millisecond)}
}

// changeGroup applies command.ChangeGroup, and completes or drops the command's audit event.
func (w *accountWriter) changeGroup(command *controlpb.Command) (err error) {
	change, event := command.ChangeGroup, command.AuditEvent
	if err := w.checkActorIsAdministrator(event.GetDeviceId()); err != nil {
		return err
	}
	group := records.Read[Group](w.batch, records.FormatNumberKey(prefixGroup, change.Id))
	switch isCreation := change.Action == controlpb.GroupChange_CREATE; {
	case isCreation && group != nil:
		return rpc.Errorf(rpc.AlreadyExists, "group ID %s has been used", api.GroupID(change.Id))
	case isCreation:
		group = &Group{Id: change.Id, CreatedUnixMs: w.unixMs}
	case group.GetIsDeleted() && change.Action == controlpb.GroupChange_DELETE:
		command.AuditEvent = nil // The first deletion has recorded it.
		return nil
	case group == nil || group.IsDeleted:
		return rpc.Errorf(rpc.NotFound, "group %s does not exist", api.GroupID(change.Id))
	}
	var changedUsers []string
	switch change.Action {
	case controlpb.GroupChange_CREATE, controlpb.GroupChange_UPDATE:
		err = w.updateGroup(group, change)
	case controlpb.GroupChange_DELETE:
		err = w.deleteGroup(group)
	case controlpb.GroupChange_ADD_MEMBERS:
		changedUsers, err = w.addGroupMembers(group, change)
	case controlpb.GroupChange_REMOVE_MEMBERS:
		changedUsers, err = w.removeGroupMembers(group, change)
	default:
		err = rpc.Errorf(rpc.InvalidArgument, "group action %d is unknown", change.Action)
	}
	if err != nil {
		return err
	}
	if len(change.Users) > 0 && len(changedUsers) == 0 {
		command.AuditEvent = nil
	} else if event != nil {
		event.Target, event.Detail = group.Name, strings.TrimSpace(strings.Join(changedUsers, ", ")+" "+event.Detail)
	}
	group.ChangedAt = w.advanceVersion(group.ChangedAt)
	records.Write(w.batch, records.FormatNumberKey(prefixGroup, group.Id), group)
	records.Write(w.batch, records.FormatNumberKey(prefixChange, w.version), &controlpb.AccountChange{Group: group})
	return nil
}

// checkActorIsAdministrator accepts an empty deviceID, with which a gateway repeats a revocation.
func (w *accountWriter) checkActorIsAdministrator(deviceID string) error {
	if deviceID == "" {
		return nil
	}
	device := records.Read[Device](w.batch, prefixDevice+deviceID)
	if device.GetIsBackup() || !records.Read[User](w.batch, prefixUser+device.GetUser()).GetIsAdministrator() {
		return rpc.Errorf(rpc.PermissionDenied, "device %q is not an administrator's", deviceID)
	}
	return nil
}

func (w *accountWriter) updateGroup(group *Group, change *controlpb.GroupChange) error {
	if change.ExternalId != nil {
		group.ExternalId = *change.ExternalId
	}
	if change.Name == nil {
		return nil
	}
	w.batch.Delete([]byte(prefixFoldedGroupName + foldUserName(group.Name)))
	folded := foldUserName(*change.Name)
	if folded == "" {
		return rpc.Errorf(rpc.InvalidArgument, "group name %+q has no visible character", *change.Name)
	}
	if existing, exists := w.batch.Get([]byte(prefixFoldedGroupName + folded)); exists {
		return rpc.Errorf(rpc.AlreadyExists, "group %q already exists", existing)
	}
	group.Name = *change.Name
	w.batch.Set([]byte(prefixFoldedGroupName+folded), []byte(group.Name))
	return nil
}

// deleteGroup keeps the record, so that no gateway can miss the deletion.
func (w *accountWriter) deleteGroup(group *Group) error {
	if group.MemberCount > 0 {
		return rpc.Errorf(rpc.FailedPrecondition, "group %q has %d members, who were added during its deletion", group.Name, group.MemberCount)
	}
	group.IsDeleted, group.ExternalId = true, ""
	w.batch.Delete([]byte(prefixFoldedGroupName + foldUserName(group.Name)))
	w.recordRevocation(Grant{Kind: GrantGroup, ID: api.GroupID(group.Id).String()})
	return nil
}

func (w *accountWriter) addGroupMembers(group *Group, change *controlpb.GroupChange) (added []string, err error) {
	for _, name := range change.Users {
		user, err := w.readUser(name)
		if err != nil {
			return nil, err
		}
		index, isMember := slices.BinarySearch(user.GroupIds, group.Id)
		switch {
		case isMember:
			continue
		case group.RemovedAt > change.BaseVersion && user.ChangedAt > change.BaseVersion: // A removal writes both records.
			return nil, rpc.Errorf(rpc.AlreadyExists, "user %q and group %q were changed after base_version %d", name, group.Name, change.BaseVersion)
		case len(user.GroupIds) >= api.MaxGroupsPerUser:
			return nil, rpc.Errorf(rpc.FailedPrecondition, "user %q is in %d groups, which is the limit", name, api.MaxGroupsPerUser)
		}
		user.GroupIds, user.GroupJoinUnixMs = slices.Insert(user.GroupIds, index, group.Id), slices.Insert(user.GroupJoinUnixMs, index, w.unixMs)
		w.writeUser(user)
		group.MemberCount, added = group.MemberCount+1, append(added, name)
	}
	return added, nil
}

// removeGroupMembers also writes a user who is not a member, so that a delayed addition is refused.
func (w *accountWriter) removeGroupMembers(group *Group, change *controlpb.GroupChange) (removed []string, err error) {
	for _, name := range change.Users {
		user, err := w.readUser(name)
		if err != nil {
			return nil, err
		}
		index, isMember := slices.BinarySearch(user.GroupIds, group.Id)
		if isMember && (change.ExpectedJoinUnixMs == 0 || change.ExpectedJoinUnixMs == user.GroupJoinUnixMs[index]) {
			w.recordRevocation(newGroupMemberGrant(group.Id, name, user.GroupJoinUnixMs[index]))
			user.GroupIds, user.GroupJoinUnixMs = slices.Delete(user.GroupIds, index, index+1), slices.Delete(user.GroupJoinUnixMs, index, index+1)
			group.MemberCount, removed = group.MemberCount-1, append(removed, name)
		}
		w.writeUser(user)
	}
	group.RemovedAt = w.version
	return removed, nil
}
