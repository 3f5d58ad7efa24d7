package journal

import (
	"cmp"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// MaxMembersPerNamespace bounds the member list, which is not paged.
const MaxMembersPerNamespace = 100_000

// getRoleRank orders roles by privilege. It returns 0 for anything else.
func getRoleRank(role api.Role) int {
	switch role {
	case api.RoleViewer:
		return 1
	case api.RoleEditor:
		return 2
	case api.RoleOwner:
		return 3
	}
	return 0
}

// getStoredMember also returns a membership that has expired.
func (v *view) getStoredMember(principal string) member {
	value, _ := v.state.Get(newMemberKey(v.namespace, principal))
	return decodeMember(value)
}

// getMember returns the principal's own membership, which is zero after its expiry. It does not include a user's groups.
func (v *view) getMember(principal string) member {
	if stored := v.getStoredMember(principal); !stored.isExpired(v.nowUnixNano) {
		return stored
	}
	return member{}
}

func (v *view) getRole(principal string) api.Role { return v.getMember(principal).role }

func (v *view) getJoin(user string) *journalpb.Join {
	stored, _ := v.state.Get(newJoinKey(user, v.namespace))
	return decodeRecord[journalpb.Join](stored)
}

// newNamespaceNotFound is the same for an absent namespace and for a non-member.
func (v *view) newNamespaceNotFound() *refusal {
	return newRefusal(api.CodeNamespaceNotFound, "namespace %s does not exist, or the user is not a member", api.NamespaceID(v.namespace))
}

func (v *view) loadHead() *refusal {
	if v.head = getRecord[journalpb.Head](v.state, newKey(prefixHead, v.namespace)); v.head == nil {
		return v.newNamespaceNotFound()
	}
	return nil
}

// authorizeUser loads the head if user, who is the caller, has at least requiredRole.
func (v *view) authorizeUser(user string, requiredRole api.Role) *refusal {
	role := v.getCallerRole(user)
	if role == "" {
		return v.newNamespaceNotFound()
	}
	if getRoleRank(role) < getRoleRank(requiredRole) {
		return newRefusal(api.CodeForbidden, "user %q has role %s, and the request requires %s", user, role, requiredRole)
	}
	return v.loadHead()
}

func (t *transaction) createNamespace(name string) *refusal {
	if isAbsent := t.loadHead() != nil; isAbsent {
		t.head = &journalpb.Head{Name: name, LastFileId: rootID}
		return t.setMember(t.command.User, api.RoleOwner)
	}
	if t.head.Name != name || t.getRole(t.command.User) != api.RoleOwner {
		return newRefusal(api.CodeAlreadyExists, "namespace %s already exists", api.NamespaceID(t.namespace))
	}
	return nil
}

func (t *transaction) executeSetMember(member *journalpb.SetMember) *refusal {
	t.removeIfExpired(member.User)
	role := api.Role(member.Role)
	if current := t.getRole(member.User); member.ExpectedRole != nil && current != api.Role(*member.ExpectedRole) {
		return newRefusal(api.CodeInvalidState, "user %q has role %q, and expected_role is %q", member.User, cmp.Or(current, api.NoRole), cmp.Or(api.Role(*member.ExpectedRole), api.NoRole))
	}
	if member.KeepsExistingRole {
		role = cmp.Or(t.getRole(member.User), role)
		t.result.Role = string(role)
	}
	expiryUnixNano, reason := t.selectExpiry(member, role)
	if reason != nil {
		return reason
	}
	if t.shard.FormatVersion >= 4 {
		if reason := t.recordRoleChange(member, role, expiryUnixNano); reason != nil {
			return reason
		}
	} else if member.ReportsRemovedJoin && role == "" && t.getRole(member.User) != "" {
		t.result.RemovedJoin = t.getJoin(member.User)
	}
	t.result.ExpiryUnixNano = expiryUnixNano
	return t.storeMember(member.User, role, expiryUnixNano)
}

// setMember gives user role without an expiry, or removes user if role is empty.
func (t *transaction) setMember(user string, role api.Role) *refusal {
	return t.storeMember(user, role, 0)
}

// storeMember is setMember with an expiry time. user may be the principal of a group.
func (t *transaction) storeMember(user string, role api.Role, expiryUnixNano int64) *refusal {
	previous, next := t.getStoredMember(user), member{role, expiryUnixNano}
	previousRole := previous.role
	if next == previous {
		t.isRedundantRemoval = role == ""
		return nil
	}
	// A group may become empty, so only users count as the owners of which one must remain.
	if groupID, isGroup := ParseGroupPrincipal(user); isGroup {
		if reason := t.indexGroup(groupID, role != ""); reason != nil {
			return reason
		}
	} else if role == api.RoleOwner {
		t.head.OwnerCount++
	} else if previousRole == api.RoleOwner {
		t.head.OwnerCount--
	}
	t.indexExpiry(user, previous.expiryUnixNano, expiryUnixNano)
	memberKey, indexKey := newMemberKey(t.namespace, user), newJoinKey(user, t.namespace)
	switch {
	case t.head.OwnerCount == 0:
		return newRefusal(api.CodeInvalidState, "user %q is the only owner; add another owner first", user)
	case previousRole != "" && api.DeriveHomeNamespaceID(user) == api.NamespaceID(t.namespace):
		return newRefusal(api.CodeInvalidState, "user %q must remain an owner of their home namespace", user)
	case previousRole == "" && t.head.MemberCount == MaxMembersPerNamespace:
		return newRefusal(api.CodeTooLarge, "namespace has %d members, which is the limit", MaxMembersPerNamespace)
	case role == "":
		t.head.MemberCount--
		t.buffer.deleteKey(memberKey)
		t.buffer.deleteKey(indexKey)
		t.reportRemoval(user, false)
	default:
		if previousRole == "" {
			t.head.MemberCount++
			t.storeJoin(indexKey, user)
		} else if role == api.RoleViewer && previousRole != role && !t.isVersion1 {
			t.reportRemoval(user, true)
		}
		t.buffer.setValue(memberKey, next.encode())
	}
	t.storeHead()
	return nil
}

func (t *transaction) reportRemoval(user string, remainsViewer bool) {
	// user aliases the whole Raft entry, which the event would otherwise keep in memory.
	t.events.Removals = append(t.events.Removals, Removal{Namespace: api.NamespaceID(t.namespace), User: strings.Clone(user), RemainsViewer: remainsViewer})
}

// recordFirstCommit stores the time of the caller's first commit, on which api.NamespaceList.SelectByName depends.
func (t *transaction) recordFirstCommit() {
	if t.isVersion1 || t.command.GetCommit() == nil {
		return
	}
	key := newJoinKey(t.command.User, t.namespace)
	stored, isOwnMembership := t.state.Get(key)
	if join := decodeRecord[journalpb.Join](stored); isOwnMembership && join.FirstCommitUnixNano == 0 && !join.IsCreator {
		join.FirstCommitUnixNano = max(t.leaderTime, join.TimeUnixNano)
		t.buffer.setRecord(key, join)
	}
}

func (t *transaction) storeJoin(indexKey []byte, user string) {
	if t.isVersion1 {
		t.buffer.setValue(indexKey, nil)
		return
	}
	t.buffer.setRecord(indexKey, &journalpb.Join{TimeUnixNano: t.leaderTime, IsCreator: user == t.command.User})
}

// getMembership describes the access of user, who is the caller.
func (v *view) getMembership(user string) *journalpb.Membership {
	return &journalpb.Membership{Namespace: v.namespace, NamespaceName: v.head.Name, IsArchived: v.head.IsArchived, RenameUnixNano: v.head.RenameUnixNano, Seq: v.head.Seq, Role: string(v.getCallerRole(user))}
}

// listMembers returns the users that have a membership of their own.
func (v *view) listMembers() (members []*journalpb.Membership) {
	prefix := newKey(prefixMember, v.namespace)
	for key, value := range scanPrefix(v.state, prefix) {
		if user, stored := string(key[len(prefix):]), decodeMember(value); !isGroupPrincipal(user) && !stored.isExpired(v.nowUnixNano) {
			members = append(members, stored.describe(user))
		}
	}
	return members
}

// listNamespaces returns the principal's own memberships.
// It examines only selectedNamespace, unless that is 0.
func listNamespaces(state *writeBuffer, principal string, selectedNamespace uint64, nowUnixNano int64) (memberships []*journalpb.Membership) {
	prefix := newUserNamespacePrefix(principal)
	if selectedNamespace != 0 {
		prefix = newJoinKey(principal, selectedNamespace)
	}
	for key, join := range scanPrefix(state, prefix) {
		_, namespace := cutLastInteger(key)
		if current := (view{state: state, namespace: namespace, nowUnixNano: nowUnixNano}); current.loadHead() == nil {
			if membership := current.getMembership(principal); membership.Role != "" {
				membership.Join = decodeRecord[journalpb.Join](join)
				memberships = append(memberships, membership)
			}
		}
	}
	return memberships
}

// listFurtherNamespaces adds the memberships of a prefix of query.FurtherUsers to answer. It stops once that has api.MaxListLimit.
func listFurtherNamespaces(state *writeBuffer, query *journalpb.Query, answer *journalpb.Answer) {
	for _, user := range query.FurtherUsers {
		if len(answer.Memberships) >= api.MaxListLimit {
			return
		}
		for _, membership := range listNamespaces(state, user, 0, query.ArrivalUnixNano) {
			membership.User, answer.Memberships = user, append(answer.Memberships, membership)
		}
		answer.FurtherUserCount++
	}
}
