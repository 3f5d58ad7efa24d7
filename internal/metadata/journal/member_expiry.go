package journal

import (
	"bytes"
	"encoding/binary"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// Every command and query ignores a membership from its expiry time on. The shard's leader then
// removes it with a command of its own, which ends the member's streams and writes the audit record.

// member is the value of a key with prefixMember. A non-member has the zero value.
type member struct {
	role api.Role
	// expiryUnixNano is 0 for a membership that does not expire, such as each owner's.
	expiryUnixNano int64
}

func decodeMember(value []byte) member {
	if role, _, hasExpiry := bytes.Cut(value, []byte{0}); hasExpiry {
		_, expiryUnixNano := cutLastInteger(value)
		return member{api.Role(role), int64(expiryUnixNano)}
	}
	return member{role: api.Role(value)}
}

func (m member) encode() []byte {
	if m.expiryUnixNano == 0 {
		return []byte(m.role)
	}
	return appendInteger(append([]byte(m.role), 0), uint64(m.expiryUnixNano))
}

func (m member) describe(principal string) *journalpb.Membership {
	return &journalpb.Membership{User: principal, Role: string(m.role), ExpiryUnixNano: m.expiryUnixNano}
}

func (m member) isExpired(nowUnixNano int64) bool {
	return m.expiryUnixNano != 0 && nowUnixNano >= m.expiryUnixNano
}

// outlasts reports whether m ends later than a membership with expiryUnixNano.
func (m member) outlasts(expiryUnixNano int64) bool {
	return expiryUnixNano != 0 && !m.isExpired(expiryUnixNano)
}

// selectExpiry returns the expiry time that the membership has once change has given it role.
func (t *transaction) selectExpiry(change *journalpb.SetMember, role api.Role) (int64, *refusal) {
	expiryUnixNano := t.getMember(change.User).expiryUnixNano
	if change.ExpiryUnixNano != nil {
		expiryUnixNano = *change.ExpiryUnixNano
	}
	switch {
	case role == "":
		return 0, nil
	case expiryUnixNano < 0:
		return 0, newRefusal(api.CodeInvalidRequest, "expiry time is %d, expected 0 or a time after 1970", expiryUnixNano)
	case role == api.RoleOwner && expiryUnixNano != 0:
		return 0, newRefusal(api.CodeInvalidState, "the membership of an owner cannot expire; choose a lower role, or remove the expiry")
	}
	return expiryUnixNano, nil
}

func (t *transaction) indexExpiry(principal string, previousUnixNano, nextUnixNano int64) {
	newExpiryKey := func(unixNano int64) []byte {
		return appendInteger(append(newKey(prefixExpiry, uint64(unixNano)), principal...), t.namespace)
	}
	if previousUnixNano != 0 {
		t.buffer.deleteKey(newExpiryKey(previousUnixNano))
	}
	if nextUnixNano != 0 {
		t.buffer.setValue(newExpiryKey(nextUnixNano), nil)
	}
}

// removeIfExpired writes no journalpb.Revocation: a backup either has the expiry time, or precedes the revocation that set it.
func (t *transaction) removeIfExpired(principal string) (isRemoved bool) {
	return t.getStoredMember(principal).isExpired(t.nowUnixNano) && t.setMember(principal, "") == nil
}

// PlanExpiries returns up to limit commands, which remove the memberships that expired first.
func PlanExpiries(snapshot kv.Reader, nowUnixNano int64, limit int) (commands []*journalpb.Command) {
	checked := newCheckedReader(snapshot)
	for key := range hideMovedKeys(checked, checked.shard.SplitStatus).Scan(newKey(prefixExpiry), newKey(prefixExpiry, uint64(nowUnixNano)+1)) {
		principal, namespace := key[1+integerSize:len(key)-integerSize], binary.BigEndian.Uint64(key[len(key)-integerSize:])
		commands = append(commands, &journalpb.Command{Namespace: namespace, Action: &journalpb.Command_ExpireMember{ExpireMember: string(principal)}})
		if len(commands) == limit {
			break
		}
	}
	return commands
}
