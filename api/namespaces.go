package api

import (
	"time"

	"github.com/tessera-drive/tessera/block"
)

// Role is a member's level of access to a namespace.
type Role string

const (
	// RoleViewer reads files, history and the journal.
	RoleViewer Role = "viewer"
	// RoleEditor also commits and locks.
	RoleEditor Role = "editor"
	// RoleOwner also changes membership and breaks locks. A namespace always has an owner.
	RoleOwner Role = "owner"
)

// Identity describes the caller, and the cluster settings that a device needs.
type Identity struct {
	User            string         `json:"user"`
	Device          string         `json:"device"` // The device's ID.
	DeviceName      string         `json:"device_name"`
	IsAdministrator bool           `json:"administrator"`
	HomeNamespace   NamespaceID    `json:"home_namespace"`
	Chunking        block.Chunking `json:"chunking"`
	// DeviceNamespace is present if the device can use only that namespace.
	DeviceNamespace NamespaceID `json:"device_namespace,omitzero"`
	// Gateways are the URLs of the cluster's gateways, in order.
	Gateways []string `json:"gateways,omitempty"`
	// ClusterID stays the same through restores. It is empty if the gateway is older than cluster version 4.
	ClusterID string `json:"cluster_id,omitempty"`
	// Time is the cluster's time, to which journal times and expiries refer.
	Time time.Time `json:"time"`
	// ClusterVersion is absent, and means BaseClusterVersion, if the gateway's release has no later one.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	// CacheURL is the office cache of the network from which the device connects, if that has one.
	CacheURL string `json:"cache_url,omitempty"`
}

// CreateNamespaceRequest names a new namespace. Names need not be unique.
type CreateNamespaceRequest struct {
	Name string `json:"name"`
}

// Namespace describes a namespace as its caller sees it. A home namespace is named after its user.
type Namespace struct {
	ID        NamespaceID `json:"id"`
	Name      string      `json:"name"`
	Role      Role        `json:"role"`
	Seq       Seq         `json:"seq"` // The end of the journal.
	HistoryID string      `json:"history_id"`
	// IsArchived reports that the namespace is read-only for every role.
	IsArchived bool `json:"archived,omitempty"`
	// RenamedAt is when the namespace got its name. It is zero if that was at its creation.
	RenamedAt time.Time `json:"renamed_at,omitzero"`

	// The remaining fields are set only in a NamespaceList.

	// JoinedAt is when the caller became a member. It is zero if that was before format version 2.
	JoinedAt  time.Time `json:"joined_at,omitzero"`
	IsCreator bool      `json:"creator,omitempty"`
	// FirstCommitAt is when the caller first committed as a member. It is zero for the creator.
	FirstCommitAt time.Time `json:"first_commit_at,omitzero"`
	// IsUnavailable reports that the shard has no quorum, and that the other fields may be out of date.
	IsUnavailable bool `json:"unavailable,omitempty"`
}

// NamespaceList holds every namespace of which the caller is a member.
type NamespaceList struct {
	Namespaces []Namespace `json:"namespaces"`
	// IsStale reports that some shard of a partial list has no quorum.
	IsStale bool `json:"stale,omitempty"`
	// IsIncomplete reports that no replica of such a shard answered, so that its namespaces are absent.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// SetMemberRequest is the body of PUT NS/members/{user} and of PUT NS/groups/{group}.
type SetMemberRequest struct {
	// User is optional, and must equal the user in the path.
	User string `json:"user,omitempty"`
	// Role is nil to keep the role of a member, and to make another user an editor.
	Role *Role `json:"role,omitempty"`
	// ExpectedRole, if set, must be the user's current role, or NoRole for a user who is not a member. It requires Role.
	ExpectedRole Role `json:"expected_role,omitempty"`
	// LifetimeSeconds is the time from now after which the membership ends. 0 removes an expiry, and nil keeps it.
	LifetimeSeconds *int64 `json:"lifetime_s,omitempty"`
}

// NoRole is the SetMemberRequest.ExpectedRole of a user who is not a member.
const NoRole Role = "none"

// Member is one user's role in a namespace. Changing it takes no Seq.
type Member struct {
	User string `json:"user,omitempty"`
	Role Role   `json:"role"`
	// ExpiresAt is present if the membership expires.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// IsDisabled marks, in a list, a user who cannot sign in.
	IsDisabled bool `json:"disabled,omitempty"`
}

// MemberList holds every member of a namespace, ordered by user.
type MemberList struct {
	Members []Member `json:"members"`
	// Groups is ordered by name. Members does not repeat their users.
	Groups []GroupMember `json:"groups,omitempty"`
}
