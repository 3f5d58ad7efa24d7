package api

import (
	"time"

	"github.com/tessera-drive/tessera/block"
)

// Kind is the type of a tree entry. It never changes for a FileID.
type Kind string

// Kinds of tree entries.
const (
	KindFile      Kind = "file"
	KindDirectory Kind = "directory"
	KindSymlink   Kind = "symlink"
)

// Attributes are the properties of a revision that its author chooses.
type Attributes struct {
	// ModifiedTime is the mtime on the author's device. It decides nothing on the server.
	ModifiedTime time.Time `json:"mtime,omitzero"`
	IsExecutable bool      `json:"executable,omitempty"`
	// Target is the text of a symlink. The server never follows it.
	Target string `json:"target,omitempty"`
}

// FileState is a tree entry as of one revision.
type FileState struct {
	FileID   FileID `json:"file_id"`
	ParentID FileID `json:"parent_id,omitzero"`
	// Path is the full path as of the Seq that was read. Its last component is the entry's name.
	Path string `json:"path"`
	Kind Kind   `json:"kind,omitempty"`
	Size int64  `json:"size"`
	// ContentID is block.List.ContentID of a file's blocks.
	ContentID block.Hash `json:"content_id,omitzero"`
	// Blocks is the whole block list if it has at most MaxInlineStateBlocks references.
	Blocks block.List `json:"blocks,omitempty"`
	// ConflictOf is the original's ID while this entry is an unresolved conflict copy.
	ConflictOf FileID `json:"conflict_of,omitzero"`
	Attributes
	// IsContentPurged reports that an administrator has purged this superseded version, so that reading it gives CodePurged.
	IsContentPurged bool `json:"content_purged,omitempty"`
}

// MaxInlineStateBlocks bounds FileState.Blocks, which lets a device fetch many
// small files in one request without reading their block lists.
const MaxInlineStateBlocks = 2

// FileInfo is a FileState with the commit that produced it.
type FileInfo struct {
	FileState
	// Revision of a directory is the Seq that created or last moved it.
	Revision Seq       `json:"revision"`
	User     string    `json:"user,omitempty"`
	Device   string    `json:"device,omitempty"`
	Time     time.Time `json:"time,omitzero"`
	// Op is set in history and deleted listings. With ChangeDelete, Revision is
	// the Seq of the deletion, and the last state is readable at Revision-1.
	Op ChangeOp `json:"op,omitempty"`
}

// GetModifiedTime returns the mtime that a download of f gets: the author's, or else the time of the commit.
func (f FileInfo) GetModifiedTime() time.Time {
	if f.ModifiedTime.IsZero() {
		return f.Time
	}
	return f.ModifiedTime
}

// Listing is one page of entries. All pages of a directory or tree listing
// describe the same Seq. The root directory is not listed.
type Listing struct {
	Seq       Seq    `json:"seq"`
	HistoryID string `json:"history_id"`
	// NextPageToken precedes Files, so that a reader can request the next page while it decodes this one.
	NextPageToken string     `json:"next_page_token,omitempty"`
	Files         []FileInfo `json:"files"`
}

// SeqResult is the last Seq committed at or before a time, or 0.
type SeqResult struct {
	Seq Seq `json:"seq"`
}

// Lock gives one user the sole right to change, move or delete a file. Taking
// or releasing it adds a journal entry but leaves the file's revision unchanged.
type Lock struct {
	FileID FileID    `json:"file_id"`
	Path   string    `json:"path"`
	User   string    `json:"user"`
	Device string    `json:"device"`
	Time   time.Time `json:"time"`
}

// LockList holds every lock of a namespace.
type LockList struct {
	Locks []Lock `json:"locks"`
}

// PurgeRequest asks to erase every revision of one file. It has a FileID, or a Path that only one file has had.
type PurgeRequest struct {
	Path   string `json:"path,omitempty"`
	FileID FileID `json:"file_id,omitzero"`
	// Revision may accompany FileID. The purge is then refused if the file has a later one.
	Revision    Seq  `json:"revision,omitzero"`
	IsConfirmed bool `json:"confirm"`
}

// PurgeTargetClusterVersion is the cluster version that PurgeTarget and PurgeRequest.Revision need.
const PurgeTargetClusterVersion = 5

// PurgeTarget is the file that a purge would erase, with its last revision and its last path.
type PurgeTarget struct {
	FileID   FileID `json:"file_id"`
	Revision Seq    `json:"revision"`
	Path     string `json:"path"`
}
