package api

import (
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// MaxDevicesPerUser limits the devices of one user that are not revoked.
const MaxDevicesPerUser = 10000

// CreateUserRequest is the body of POST /v1/users.
type CreateUserRequest struct {
	Name            string `json:"name"`
	IsAdministrator bool   `json:"is_administrator,omitempty"`
}

// UpdateUserRequest is the body of PATCH /v1/users/{name}. An omitted field keeps its value.
type UpdateUserRequest struct {
	IsAdministrator *bool `json:"is_administrator,omitempty"`
	IsDisabled      *bool `json:"is_disabled,omitempty"`
	// UnlinkOIDC lets the next OpenID Connect subject with the user's name sign in as the user.
	UnlinkOIDC bool `json:"unlink_oidc,omitempty"`
}

// User is an account. Its name is immutable.
type User struct {
	Name            string      `json:"name"`
	IsAdministrator bool        `json:"is_administrator"`
	IsDisabled      bool        `json:"is_disabled"`
	HomeNamespace   NamespaceID `json:"home_namespace"`
	CreatedAt       time.Time   `json:"created_at"`
}

// UserList is one page of GET /v1/users, ordered by name.
type UserList struct {
	Users   []User `json:"users"`
	HasMore bool   `json:"has_more"`
}

// CreateDeviceRequest is the body of POST /v1/users/{name}/devices.
type CreateDeviceRequest struct {
	Name string `json:"name"`
	// IsBackup restricts the device of an administrator to reading backups.
	IsBackup bool `json:"backup,omitempty"`
	// Namespace restricts the device to the files of one namespace, of which the user is a member.
	Namespace *NamespaceID `json:"namespace,omitempty"`
}

// LastUsePrecision is the time by which Device.LastUsedAt may precede the device's last request.
const LastUsePrecision = 15 * time.Minute

// Device is a client with its own revocable token.
type Device struct {
	ID        string    `json:"id"`
	User      string    `json:"user"`
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at"`
	// ExpiresAt is present for a browser session.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// IsBackup marks a device that can only read backups.
	IsBackup bool `json:"backup,omitempty"`
	// Namespace is present if the device can use only that namespace.
	Namespace NamespaceID `json:"namespace,omitzero"`
	// LastUsedAt is absent if no use has been recorded.
	LastUsedAt time.Time `json:"last_used_at,omitzero"`
	// Token is present only in the reply that creates the device.
	Token string `json:"token,omitempty"`
}

// DeviceList is the reply to GET /v1/users/{name}/devices, oldest first.
type DeviceList struct {
	Devices []Device `json:"devices"`
}

// AuditEvent records a change of sharing, a purge, a broken lock or an administrative action.
type AuditEvent struct {
	Seq    uint64    `json:"seq"`
	Time   time.Time `json:"time"`
	User   string    `json:"user"`
	Device string    `json:"device"`
	Action string    `json:"action"`
	Target string    `json:"target"`
	Detail string    `json:"detail"`
}

// AuditPage is one page of GET /v1/audit, oldest first.
type AuditPage struct {
	Events  []AuditEvent `json:"events"`
	HasMore bool         `json:"has_more"`
	// LastSeq is that of the newest event of the log.
	LastSeq uint64 `json:"last_seq,omitempty"`
	// PreviousSeq is that of the newest event that precedes the page. Seqs skip a range after a restore or a forced recovery.
	PreviousSeq uint64 `json:"previous_seq,omitempty"`
}

// ValidateAccountName checks the name of a user or a device. Such names appear in URLs, terminals
// and the file names of conflict copies.
func ValidateAccountName(name string) error {
	isForbidden := func(character rune) bool { return character == '/' || !unicode.IsGraphic(character) }
	if strings.Trim(name, ".") == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) ||
		name != strings.TrimSpace(name) || strings.ContainsFunc(name, isForbidden) {
		return NewProblem(CodeInvalidRequest,
			"name %.300q must be 1 to %d bytes of printable UTF-8 without slashes or surrounding spaces, and not only dots", name, MaxNameBytes)
	}
	return nil
}
