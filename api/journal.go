package api

import "time"

// ChangeOp is the type of a Change. Readers skip values that they do not know.
type ChangeOp string

// Types of changes. Deleting or moving a directory is one change for the whole subtree.
const (
	ChangeCreate    ChangeOp = "create" // A file or symlink, new or undeleted.
	ChangeUpdate    ChangeOp = "update"
	ChangeDelete    ChangeOp = "delete"
	ChangeMove      ChangeOp = "move"
	ChangeMkdir     ChangeOp = "mkdir"
	ChangePurge     ChangeOp = "purge" // The purge itself, and the tombstone of each purged revision.
	ChangeLock      ChangeOp = "lock"
	ChangeUnlock    ChangeOp = "unlock"
	ChangeBreakLock ChangeOp = "break_lock"
	ChangeResolve   ChangeOp = "resolve" // The end of a supersession mark. Like a lock, it is not a revision.
)

// Change is the effect of a commit on one entry, with the entry's state after it.
type Change struct {
	Op ChangeOp `json:"op"`
	FileState
	OldPath string `json:"old_path,omitempty"`
	// SupersededRevision of SupersededFileID identifies the supersession mark that the change adds, or that ChangeResolve ends.
	SupersededRevision Seq    `json:"superseded_revision,omitempty"`
	SupersededFileID   FileID `json:"superseded_file_id,omitzero"`
}

// JournalEntry is one commit.
type JournalEntry struct {
	Seq     Seq       `json:"seq"`
	User    string    `json:"user"`
	Device  string    `json:"device"` // The device's ID.
	Time    time.Time `json:"time"`
	Changes []Change  `json:"changes"`
}

// JournalPage is a contiguous range of a journal.
type JournalPage struct {
	HistoryID string         `json:"history_id"`
	HasMore   bool           `json:"has_more"`
	Entries   []JournalEntry `json:"entries"`
}

// WatchEvent is the data of an "entries" event: the next entries of one namespace.
type WatchEvent struct {
	Namespace NamespaceID    `json:"namespace"`
	Entries   []JournalEntry `json:"entries"`
}
