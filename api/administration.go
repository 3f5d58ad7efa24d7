package api

import "time"

// AdministrationClusterVersion is the cluster version that the requests of this file require.
const AdministrationClusterVersion = 4

// MaxVersionsPerPurge bounds PurgeSupersededRequest.Versions.
const MaxVersionsPerPurge = 256

// NamespaceSummary describes a namespace without its content.
type NamespaceSummary struct {
	ID   NamespaceID `json:"id"`
	Name string      `json:"name"`
	Seq  Seq         `json:"seq"`
	// ChangedAt is the time of the last journal entry.
	ChangedAt time.Time `json:"changed_at,omitzero"`
	// MemberCount counts each group once, also a deleted one. UserCount has only the users with a membership of their own.
	MemberCount int `json:"member_count"`
	UserCount   int `json:"user_count,omitempty"`
	// Owners has at most three users, and DisabledOwners those of them who cannot sign in.
	Owners         []string `json:"owners"`
	DisabledOwners []string `json:"disabled_owners,omitempty"`
	// Groups is ordered by name.
	Groups     []GroupMember `json:"groups,omitempty"`
	IsArchived bool          `json:"archived"`
	// IsHome reports that the namespace belongs to the user whose name it has.
	IsHome bool `json:"home,omitempty"`
	// QuotaBytes is 0 without a quota.
	QuotaBytes int64 `json:"quota_bytes"`
	// StoredBytes is the usage to which a quota applies. It is nil if the namespace has never had one.
	StoredBytes *int64 `json:"stored_bytes,omitempty"`
}

// NamespaceSummaryPage is one page of all namespaces, ordered by ID.
type NamespaceSummaryPage struct {
	Namespaces    []NamespaceSummary `json:"namespaces"`
	NextPageToken string             `json:"next_page_token,omitempty"`
}

// UpdateNamespaceRequest changes the fields that are not nil.
type UpdateNamespaceRequest struct {
	Name       *string `json:"name,omitempty"`
	IsArchived *bool   `json:"archived,omitempty"`
	// QuotaBytes requires an administrator. 0 removes the quota.
	QuotaBytes *int64 `json:"quota_bytes,omitempty"`
}

// Usage counts each distinct block of a namespace once.
type Usage struct {
	Namespace NamespaceID `json:"namespace"`
	Name      string      `json:"name"`
	FileCount int64       `json:"file_count"`
	// CurrentBytes has the blocks of the existing files, and HistoricalBytes those of only earlier versions and deleted files.
	CurrentBytes    int64 `json:"current_bytes"`
	HistoricalBytes int64 `json:"historical_bytes"`
	TotalBytes      int64 `json:"total_bytes"`
	QuotaBytes      int64 `json:"quota_bytes"`
}

// Version names the content that one revision gave a file.
type Version struct {
	FileID   FileID `json:"file_id"`
	Revision Seq    `json:"revision"`
}

// PurgeSupersededRequest erases the content of those Versions that were superseded at or before Before and that nothing protects.
type PurgeSupersededRequest struct {
	Versions []Version `json:"versions"`
	Before   time.Time `json:"before"`
	// HistoryID is that of the listing from which Versions come.
	HistoryID   string `json:"history_id"`
	IsConfirmed bool   `json:"confirm"`
}

// PurgeSupersededResult lists the versions that a request has purged.
type PurgeSupersededResult struct {
	Purged []Version `json:"purged"`
	// HasMore reports that the request has reached its bound. Repeat it with a new idempotency key.
	HasMore bool `json:"has_more"`
}

// NewArchivedProblem returns the refusal of a change in an archived namespace.
func NewArchivedProblem(namespace NamespaceID) *Problem {
	return NewProblem(CodeNamespaceArchived, "namespace %s is archived, so it is read-only until an owner or an administrator unarchives it", namespace)
}
