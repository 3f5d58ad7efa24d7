package api

import "github.com/tessera-drive/tessera/block"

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
}

// NamespaceList holds every namespace of which the caller is a member.
type NamespaceList struct {
	Namespaces []Namespace `json:"namespaces"`
}

// Member is one user's role in a namespace. Changing it takes no Seq.
type Member struct {
	User string `json:"user,omitempty"`
	Role Role   `json:"role"`
}

// MemberList holds every member of a namespace, ordered by user.
type MemberList struct {
	Members []Member `json:"members"`
}
