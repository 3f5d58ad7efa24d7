package tree

import "github.com/tessera-drive/tessera/api"

// Deselection describes a directory, or the single files in one, that remained on disk when the selection stopped covering it.
type Deselection struct {
	// ChangeTime is the ctime of the newest file that was in sync then, so that no clock but the volume's is involved.
	ChangeTime int64 `json:"change_time"`
	// AncestorID is the nearest directory that has a local entry and a file ID, and RelativePath leads from there to the
	// directory. They give its path after an ancestor has moved. AncestorID is 0 if that is the root.
	AncestorID   api.FileID `json:"ancestor_id,omitzero"`
	RelativePath string     `json:"relative_path,omitempty"`
}
