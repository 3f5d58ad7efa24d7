package api

import "time"

// Limits of invitations and share links.
const (
	DefaultLinkLifetime       = 7 * 24 * time.Hour
	MaxInvitationLifetime     = 30 * 24 * time.Hour
	MaxShareLinksPerNamespace = 1000 // Unexpired links.
)

// HeaderSession holds the session's device ID on a request that changes state with a session
// cookie. Another origin cannot send it, because gateways allow no cross-origin requests.
const HeaderSession = "Tessera-Session"

// CreateInvitationRequest is the body of POST /v1/users/{name}/invitations.
type CreateInvitationRequest struct {
	// LifetimeSeconds is 0 for DefaultLinkLifetime.
	LifetimeSeconds int64 `json:"lifetime_s,omitempty"`
}

// Invitation lets its holder create one device or browser session of User.
type Invitation struct {
	User      string    `json:"user"`
	Code      string    `json:"code"`
	ExpiresAt time.Time `json:"expires_at"`
}

// SignInMethods is the reply to GET /v1/sign-in. Invitations are always accepted.
type SignInMethods struct {
	HasOIDC bool `json:"oidc"`
}

// SignInRequest is the body of POST /v1/sign-in and POST /v1/session.
type SignInRequest struct {
	User       string `json:"user"`
	Code       string `json:"code"`
	DeviceName string `json:"device_name"`
}

// CreateShareLinkRequest is the body of POST /v1/namespaces/{id}/links.
type CreateShareLinkRequest struct {
	// Path is empty for the whole namespace.
	Path string `json:"path,omitempty"`
	// FileID selects the entry wherever it now is; Path is then ignored.
	FileID FileID `json:"file_id,omitzero"`
	// LifetimeSeconds is 0 for DefaultLinkLifetime.
	LifetimeSeconds int64 `json:"lifetime_s,omitempty"`
	// Label is shown to members and to the link's holder.
	Label    string `json:"label,omitempty"`
	Password string `json:"password,omitempty"`
	// IsUpload makes a link that adds files to a directory, and reads nothing.
	IsUpload bool `json:"upload,omitzero"`
	// UploadLimitBytes bounds the total size of those files. It is 0 for DefaultUploadLimitBytes.
	UploadLimitBytes int64 `json:"upload_limit_bytes,omitzero"`
}

// HasOptions reports whether r has a field that needs cluster version 4.
func (r CreateShareLinkRequest) HasOptions() bool {
	return r.Label != "" || r.Password != "" || r.IsUpload
}

// ShareLink lets its holder read the current state of a file or directory, or add files to a directory,
// wherever it moves in its namespace, for as long as User is an enabled editor or owner.
type ShareLink struct {
	ID     string `json:"id"`
	User   string `json:"user"`
	FileID FileID `json:"file_id"`
	// Path is the current path, or the path at creation if the entry is deleted.
	Path        string    `json:"path"`
	CreatedAt   time.Time `json:"created_at"`
	ExpiresAt   time.Time `json:"expires_at"`
	Label       string    `json:"label,omitempty"`
	HasPassword bool      `json:"has_password,omitzero"`
	// UploadLimitBytes is 0 for a read-only link.
	UploadLimitBytes int64 `json:"upload_limit_bytes,omitzero"`
	// InactiveReason says why the link does not work now. It is empty for a link that works.
	InactiveReason string `json:"inactive_reason,omitempty"`
	// Token is present only in the reply that creates the link.
	Token string `json:"token,omitempty"`
}

// ShareLinkList holds the unexpired links of a namespace, oldest first.
type ShareLinkList struct {
	Links []ShareLink `json:"links"`
}

// SharedFile is what a link reveals about an entry.
type SharedFile struct {
	// FileID lets later requests find the entry after a move within the link.
	FileID FileID    `json:"file_id"`
	Name   string    `json:"name"`
	Kind   Kind      `json:"kind"`
	Size   int64     `json:"size"`
	Time   time.Time `json:"time,omitzero"`
}

// SharedListing is the reply to GET /v1/shared/{token}.
type SharedListing struct {
	// Name is the name of the entry to which the link points.
	Name      string    `json:"name"`
	ExpiresAt time.Time `json:"expires_at"`
	Label     string    `json:"label,omitempty"`
	// File is the entry at the requested path, and Children is one page of its children.
	File          SharedFile   `json:"file"`
	Children      []SharedFile `json:"children"`
	NextPageToken string       `json:"next_page_token,omitempty"`
}
