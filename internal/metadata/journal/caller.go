package journal

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// iterateCallerGroups yields the index in caller.GroupIds and the principal of each group of the caller that has a stored membership.
func (v *view) iterateCallerGroups() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		if len(v.caller.GetGroupIds()) == 0 {
			return
		}
		for _, id := range v.listGroupIDs() {
			if index, isShared := slices.BinarySearch(v.caller.GroupIds, id); isShared && !yield(index, FormatGroupPrincipal(api.GroupID(id))) {
				return
			}
		}
	}
}

// getCallerRole returns the highest role of user, who is the caller, and of their groups, within the limit of the device.
func (v *view) getCallerRole(user string) api.Role {
	role := v.getRole(user)
	if v.caller == nil {
		return role
	}
	for _, principal := range v.iterateCallerGroups() {
		role = SelectHigherRole(role, v.getRole(principal))
	}
	return LimitRole(role, api.NamespaceID(v.namespace), api.NamespaceID(v.caller.DeviceNamespace))
}

// SelectHigherRole returns the role with more privileges.
func SelectHigherRole(first, second api.Role) api.Role {
	if getRoleRank(second) > getRoleRank(first) {
		return second
	}
	return first
}

// LimitRole returns what remains of a user's role in namespace for a device that is limited to deviceNamespace, which may be 0.
func LimitRole(role api.Role, namespace, deviceNamespace api.NamespaceID) api.Role {
	switch {
	case deviceNamespace == 0:
		return role
	case deviceNamespace != namespace:
		return ""
	case role == api.RoleOwner:
		return api.RoleEditor
	}
	return role
}

// checkLimitedDevice lists what a device that is limited to one namespace may do, so that it is refused any new action.
func (t *transaction) checkLimitedDevice() *refusal {
	deviceNamespace := t.caller.GetDeviceNamespace()
	if deviceNamespace == 0 {
		return nil
	}
	if deviceNamespace != t.namespace {
		return t.newNamespaceNotFound()
	}
	switch t.command.Action.(type) {
	case *journalpb.Command_Commit, *journalpb.Command_StagePage, *journalpb.Command_AcquireLock, *journalpb.Command_ReleaseLock,
		*journalpb.Command_Webdav, *journalpb.Command_CreateNamespace: // A gateway creates a home namespace at its first use.
		return nil
	}
	return newRefusal(api.CodeForbidden, "device %s is limited to the files of namespace %s", t.command.Device, api.NamespaceID(deviceNamespace))
}

// getWriteVersion identifies the oldest uninterrupted write access of user, who is the caller: through their own
// membership, or through one group. Further access does not change it, and it never returns after that access has ended.
func (v *view) getWriteVersion(user string) uint64 {
	canWrite := func(principal string) bool { return getRoleRank(v.getRole(principal)) >= getRoleRank(api.RoleEditor) }
	own := v.getRoleVersions(user)
	version, oldestUnixNano := own.WriteVersion, int64(math.MaxInt64)
	if canWrite(user) {
		oldestUnixNano = own.WriteUnixNano
	}
	for index, principal := range v.iterateCallerGroups() {
		if !canWrite(principal) || index >= len(v.caller.GroupJoinUnixMs) {
			continue
		}
		versions, joinUnixMs := v.getRoleVersions(principal), v.caller.GroupJoinUnixMs[index]
		if startUnixNano := max(versions.WriteUnixNano, joinUnixMs*int64(time.Millisecond)); startUnixNano < oldestUnixNano {
			digest := sha256.Sum256(newKey(0, v.caller.GroupIds[index], versions.WriteVersion, uint64(joinUnixMs)))
			version, oldestUnixNano = binary.BigEndian.Uint64(digest[:]), startUnixNano
		}
	}
	return version
}
