package api

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// GroupClusterVersion is the cluster version that groups and memberships with an expiry need.
	GroupClusterVersion = 4
	// MaxGroupsPerUser bounds the groups of which one user is a member.
	MaxGroupsPerUser = 500
	// MaxGroupsPerNamespace bounds the groups that are members of one namespace.
	MaxGroupsPerNamespace = 1000
	// MaxMembershipLifetime bounds SetMemberRequest.LifetimeSeconds.
	MaxMembershipLifetime = 3650 * 24 * time.Hour
)

// GroupID identifies a group, also after it is renamed. Its text form is 16 hexadecimal digits.
type GroupID uint64

// ParseGroupID decodes the text form of a group ID.
func ParseGroupID(text string) (GroupID, error) {
	id, err := ParseNamespaceID(text)
	if err != nil {
		return 0, fmt.Errorf("group ID %.300q is not 16 hexadecimal digits", text)
	}
	return GroupID(id), nil
}

// String returns the text form of id.
func (id GroupID) String() string { return NamespaceID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id GroupID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *GroupID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseGroupID(string(text))
	return err
}

// UserGroup is a set of users that can be a member of namespaces.
type UserGroup struct {
	ID          GroupID   `json:"id"`
	Name        string    `json:"name"`
	MemberCount int       `json:"member_count"`
	CreatedAt   time.Time `json:"created_at"`
}

// GroupList is one page of GET /v1/groups, ordered by name.
type GroupList struct {
	Groups  []UserGroup `json:"groups"`
	HasMore bool        `json:"has_more"`
}

// GroupRequest is the body of POST /v1/groups and of PATCH /v1/groups/{group}.
type GroupRequest struct {
	Name string `json:"name"`
}

// GroupUsersRequest names the users to add to a group, or to remove from it.
type GroupUsersRequest struct {
	Users []string `json:"users"`
}

// GroupUserList is one page of GET /v1/groups/{group}/members, ordered by name.
type GroupUserList struct {
	Users   []string `json:"users"`
	HasMore bool     `json:"has_more"`
}

// GroupMember is the role that every user of a group has in a namespace.
type GroupMember struct {
	ID   GroupID `json:"id"`
	Name string  `json:"name"`
	Role Role    `json:"role"`
	// ExpiresAt is present if the membership expires.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// MemberCount is the size of the group, in a NamespaceSummary.
	MemberCount int `json:"member_count,omitempty"`
}

// ValidateGroupName checks the name of a group. Unlike a user's, it may have slashes, because no URL path contains it.
func ValidateGroupName(name string) error {
	if !isPrintableLabel(name) || name == "" || name != strings.TrimSpace(name) {
		return NewProblem(CodeInvalidRequest, "group name %.300q must be 1 to %d bytes of printable UTF-8 without surrounding spaces", name, MaxNameBytes)
	}
	return nil
}

// ValidateExternalID checks the ID that a provisioning system has for a user or a group. It may be empty.
func ValidateExternalID(id string) error {
	if !isPrintableLabel(id) {
		return NewProblem(CodeInvalidRequest, "external ID %.300q must be at most %d bytes of printable UTF-8", id, MaxNameBytes)
	}
	return nil
}

func isPrintableLabel(text string) bool {
	return len(text) <= MaxNameBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsGraphic(character) })
}
