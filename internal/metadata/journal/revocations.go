package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// From version 4 on, the command that takes access away also writes a journalpb.Revocation to the outbox, from which it
// is copied to nodes that a restore does not change. journal/revocation-outbox.md has the design.

// CodeStaleRole refuses a SetMember whose base_role_version is not current, so that a delayed command cannot undo a
// later change. It is not recorded, and reaches a device as api.CodeUnavailable, so only one that still waits repeats the request.
const CodeStaleRole api.Code = "stale_role"

func newRoleVersionsKey(namespace uint64, user string) []byte {
	return append(newKey(prefixRoleVersions, namespace), user...)
}

func (v *view) getRoleVersions(user string) *journalpb.RoleVersions {
	stored, _ := v.state.Get(newRoleVersionsKey(v.namespace, user))
	return decodeRecord[journalpb.RoleVersions](stored)
}

// recordRoleChange precedes the change of member.User to role, which is empty for a removal, and to expiryUnixNano.
func (t *transaction) recordRoleChange(member *journalpb.SetMember, role api.Role, expiryUnixNano int64) *refusal {
	versions := t.getRoleVersions(member.User)
	if member.BaseRoleVersion != nil && *member.BaseRoleVersion != versions.Version {
		return newRefusal(CodeStaleRole, "user %q has role version %d, and base_role_version is %d", member.User, versions.Version, *member.BaseRoleVersion)
	}
	if member.IsRepeated {
		return nil // The version stays, so that revocations can be repeated in any order.
	}
	versions.Version = max(versions.Version, t.shard.FileIdFloor) + 1
	previous := t.getMember(member.User)
	previousRank, rank, editorRank := getRoleRank(previous.role), getRoleRank(role), getRoleRank(api.RoleEditor)
	if previousRank < editorRank && rank >= editorRank {
		versions.WriteVersion, versions.WriteUnixNano = versions.Version, t.leaderTime
	}
	t.buffer.setRecord(newRoleVersionsKey(t.namespace, member.User), versions)
	if isShortened := previous.role != "" && previous.outlasts(expiryUnixNano); rank < previousRank || isShortened {
		t.revocation = &journalpb.Revocation{User: member.User, JoinUnixNano: t.getJoin(member.User).TimeUnixNano, Role: string(role)}
		if role != "" {
			t.revocation.RoleVersion = versions.Version
		}
		if isShortened {
			t.revocation.ExpiryUnixNano = expiryUnixNano
		}
	}
	return nil
}

// planReplay returns the command that repeats a lowered role, a shortened membership or a purge, or nil if none is needed. It refuses with
// api.CodeInvalidState if the revocation must not be repeated. The command is valid in version 3, to which a restore may return.
func planReplay(state *writeBuffer, query *journalpb.Query) (*journalpb.Command, *refusal) {
	current := view{state: state, namespace: query.Namespace, seq: currentSeq, nowUnixNano: query.ArrivalUnixNano}
	if current.loadHead() != nil || query.Revocation == nil {
		return nil, nil
	}
	hasConditions := getShardState(state).FormatVersion >= 4
	if query.Revocation.FileId != 0 {
		return current.planPurgeReplay(query.Revocation, hasConditions)
	}
	return current.planRoleReplay(query.Revocation, hasConditions)
}

func (v *view) planPurgeReplay(revocation *journalpb.Revocation, hasConditions bool) (*journalpb.Command, *refusal) {
	last := v.getNode(revocation.FileId)
	if last == nil || last.IsPurged || api.Kind(last.Kind) == api.KindDirectory {
		return nil, nil
	}
	// Neither value decreases within a history.
	if last.Revision > revocation.Revision || last.TimeUnixNano > revocation.RevisionUnixNano {
		return nil, newRefusal(api.CodeInvalidState, "file ID %d has revision %d, which the purge of an earlier history did not include", last.FileId, last.Revision)
	}
	purge := &journalpb.Purge{FileId: last.FileId}
	if hasConditions {
		purge.ExpectedRevision = last.Revision
	}
	return &journalpb.Command{Namespace: v.namespace, Action: &journalpb.Command_Purge{Purge: purge}}, nil
}

func (v *view) planRoleReplay(revocation *journalpb.Revocation, hasConditions bool) (*journalpb.Command, *refusal) {
	user := revocation.User
	current, version := v.getMember(user), v.getRoleVersions(user).Version
	role, isLowered := current.role, getRoleRank(current.role) > getRoleRank(api.Role(revocation.Role))
	isShortened := role != "" && current.outlasts(revocation.ExpiryUnixNano)
	if !isLowered && !isShortened || version >= revocation.RoleVersion || v.getJoin(user).TimeUnixNano != revocation.JoinUnixNano {
		return nil, nil
	}
	if role == api.RoleOwner && v.head.OwnerCount == 1 && !isGroupPrincipal(user) {
		return nil, newRefusal(api.CodeInvalidState, "user %q is the only owner", user)
	}
	change := &journalpb.SetMember{User: user, Role: string(role), ExpectedRole: new(string(role)), IsRepeated: true}
	if isLowered {
		change.Role = revocation.Role
	}
	if isShortened && hasConditions {
		change.ExpiryUnixNano = &revocation.ExpiryUnixNano
	} else if isShortened {
		change.Role = "" // Version 3 has no expiry, and the membership must not outlast it.
	}
	if hasConditions {
		change.BaseRoleVersion = &version
	}
	return &journalpb.Command{Namespace: v.namespace, User: v.findOwner(), Action: &journalpb.Command_SetMember{SetMember: change}}, nil
}

func (v *view) findOwner() string {
	prefix := newKey(prefixMember, v.namespace)
	for key, value := range scanPrefix(v.state, prefix) {
		if user := string(key[len(prefix):]); decodeMember(value).role == api.RoleOwner && !isGroupPrincipal(user) {
			return user
		}
	}
	return ""
}
