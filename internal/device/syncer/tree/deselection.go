package tree

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Deselection describes a directory, or the single files in one, that remained on disk when the selection stopped covering it.
type Deselection struct {
	// ChangeTime is set only by a state of version 5 or lower, which has no OmittedBase. It is the ctime of the newest file that was in sync.
	ChangeTime int64 `json:"change_time,omitempty"`
	// AncestorID is the nearest directory that has a local entry and a file ID, and RelativePath leads from there to the
	// directory. They give its path after an ancestor has moved. AncestorID is 0 if that is the root.
	AncestorID   api.FileID `json:"ancestor_id,omitzero"`
	RelativePath string     `json:"relative_path,omitempty"`
}

// OmittedKey is the local location of an entry that stayed on disk when the rules began to omit it.
type OmittedKey struct {
	ParentID api.FileID `json:"parent_id"`
	Name     string     `json:"name"`
}

// OmittedBase is the synced state of such an entry. It has only Kind if the server lacked the entry at that location.
type OmittedBase struct {
	Kind      localfs.Kind `json:"kind,omitempty"`
	HistoryID string       `json:"history_id,omitempty"`
	FileID    api.FileID   `json:"file_id,omitzero"`
	Content   Content      `json:"content,omitzero"`
	// Stamp is that of the localfs.Fingerprint with which the entry had Content, or 0.
	Stamp uint64 `json:"stamp,omitempty"`
}
