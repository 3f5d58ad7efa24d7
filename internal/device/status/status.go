// Package status defines what a sync client reports about a directory.
package status

import (
	"time"

	"github.com/tessera-drive/tessera/api"
)

// State summarizes a Report.
type State string

const (
	// Synced means that the server has acknowledged every local change, and every known remote change is on disk.
	Synced State = "synced"
	// Pending means that changes are in transfer, or wait for an application to close a file.
	Pending State = "pending"
	// Blocked means that some entries cannot be synced until the user acts. The rest is synced.
	Blocked State = "blocked"
	// Offline means that the server is unreachable or refuses this device.
	Offline State = "offline"
	// Paused means that nothing is synced, because a volume is missing or full.
	Paused State = "paused"
)

// MaxItemCount bounds each list in a Report.
const MaxItemCount = 100

// Item is an entry that is not synced, with the reason.
type Item struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// AddPending counts an entry, and lists it in Pending up to MaxItemCount.
func (r *Report) AddPending(path, reason string) { addItem(&r.Pending, &r.PendingCount, path, reason) }

// AddBlocked counts an entry, and lists it in Blocked up to MaxItemCount.
func (r *Report) AddBlocked(path, reason string) { addItem(&r.Blocked, &r.BlockedCount, path, reason) }

// AddLocked counts an entry, and lists it in Locked up to MaxItemCount.
func (r *Report) AddLocked(path, reason string) { addItem(&r.Locked, &r.LockedCount, path, reason) }

// AddLocalOnly counts an entry, and lists it in LocalOnly up to MaxItemCount.
func (r *Report) AddLocalOnly(path, reason string) {
	addItem(&r.LocalOnly, &r.LocalOnlyCount, path, reason)
}

// AddConflict counts an entry, and lists it in Conflicts up to MaxItemCount.
func (r *Report) AddConflict(path, reason string) {
	addItem(&r.Conflicts, &r.ConflictCount, path, reason)
}

func addItem(items *[]Item, count *int, path, reason string) {
	if *count++; len(*items) < MaxItemCount {
		*items = append(*items, Item{Path: path, Reason: reason})
	}
}

// Notice tells the user about a decision of the client or a change by someone else.
type Notice struct {
	Time    time.Time `json:"time"`
	Path    string    `json:"path"`
	Message string    `json:"message"`
}

// Report is the status of a synced directory.
type Report struct {
	Directory string          `json:"directory"`
	Namespace api.NamespaceID `json:"namespace"`
	IsRunning bool            `json:"running"`
	State     State           `json:"state"`
	Reason    string          `json:"reason,omitempty"`
	Cursor    api.Seq         `json:"cursor"`
	// NamespaceName and RemotePath are as of the last connection. RemotePath is empty if the whole namespace is synced.
	NamespaceName string `json:"namespace_name,omitempty"`
	RemotePath    string `json:"remote_path,omitempty"`
	// PollingReason is set if the client polls because it cannot watch the directory.
	PollingReason string `json:"polling_reason,omitempty"`
	// VerificationNumber is set while the client compares the disk with its state for this request.
	// A request that repeats the number gets the result of that comparison.
	VerificationNumber uint64 `json:"verification_number,omitempty"`

	EntryCount        int `json:"entry_count"`
	PendingCount      int `json:"pending_count"`
	BlockedCount      int `json:"blocked_count"`
	HeldDeletionCount int `json:"held_deletion_count"`
	HeldRewriteCount  int `json:"held_rewrite_count"`
	LockedCount       int `json:"locked_count"`
	ConflictCount     int `json:"conflict_count"`
	LocalOnlyCount    int `json:"local_only_count"`

	// Totals since the client started. The byte counts cover block data only.
	UploadedBytes     int64 `json:"uploaded_bytes"`
	DownloadedBytes   int64 `json:"downloaded_bytes"`
	ConflictCopyCount int   `json:"conflict_copy_count"`

	Pending       []Item   `json:"pending,omitempty"`
	Blocked       []Item   `json:"blocked,omitempty"`
	Conflicts     []Item   `json:"conflicts,omitempty"`
	Locked        []Item   `json:"locked,omitempty"`     // By other users.
	LocalOnly     []Item   `json:"local_only,omitempty"` // Changed since they were excluded.
	Notices       []Notice `json:"notices,omitempty"`
	ExcludedPaths []string `json:"excluded_paths,omitempty"`
	// OnlyPaths, if there are any, are all that is synced.
	OnlyPaths []string `json:"only_paths,omitempty"`
}
