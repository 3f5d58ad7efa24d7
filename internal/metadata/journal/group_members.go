package journal

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A principal is a user or a group, and both have the same records as members. A shard does not store the users of a
// group: each request states the groups of its caller. journal/groups.md has the alternatives.

// groupPrincipalPrefix precedes the ID of a group. No user has a slash in its name.
const groupPrincipalPrefix = "/group/"

// FormatGroupPrincipal returns the name under which a group is a member.
func FormatGroupPrincipal(id api.GroupID) string { return groupPrincipalPrefix + id.String() }

func isGroupPrincipal(principal string) bool {
	return strings.HasPrefix(principal, groupPrincipalPrefix)
}

// ParseGroupPrincipal is the inverse of FormatGroupPrincipal.
func ParseGroupPrincipal(principal string) (id api.GroupID, isGroup bool) {
	if !isGroupPrincipal(principal) {
		return 0, false
	}
	id, err := api.ParseGroupID(principal[len(groupPrincipalPrefix):])
	return id, err == nil && FormatGroupPrincipal(id) == principal
}

func validatePrincipal(principal string) error {
	if _, isGroup := ParseGroupPrincipal(principal); isGroup {
		return nil
	}
	return api.ValidateName(principal)
}

// listGroupIDs returns the groups that have a stored membership, in ascending order.
func (v *view) listGroupIDs() (ids []uint64) {
	value, _ := v.state.Get(newKey(prefixGroupIDs, v.namespace))
	for encoded := range slices.Chunk(value, integerSize) {
		ids = append(ids, binary.BigEndian.Uint64(encoded))
	}
	return ids
}

// indexGroup updates the record that listGroupIDs reads. It saves a lookup for each group of a caller.
func (t *transaction) indexGroup(id api.GroupID, isMember bool) *refusal {
	ids := t.listGroupIDs()
	switch index, wasMember := slices.BinarySearch(ids, uint64(id)); {
	case wasMember == isMember:
		return nil
	case wasMember:
		ids = slices.Delete(ids, index, index+1)
	case len(ids) == api.MaxGroupsPerNamespace:
		return newRefusal(api.CodeTooLarge, "namespace has %d groups, which is the limit", api.MaxGroupsPerNamespace)
	default:
		ids = slices.Insert(ids, index, uint64(id))
	}
	var value []byte
	for _, groupID := range ids {
		value = appendInteger(value, groupID)
	}
	t.buffer.setValue(newKey(prefixGroupIDs, t.namespace), value)
	return nil
}

// listGroupMembers returns the memberships of groups, ordered by ID.
func (v *view) listGroupMembers() (members []*journalpb.Membership) {
	for _, id := range v.listGroupIDs() {
		principal := FormatGroupPrincipal(api.GroupID(id))
		if current := v.getMember(principal); current.role != "" {
			members = append(members, current.describe(principal))
		}
	}
	return members
}
