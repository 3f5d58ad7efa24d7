package api

import "github.com/tessera-drive/tessera/block"

// LossStatus is the reply of GET /v1/losses.
type LossStatus struct {
	// Version is 0 while the cluster knows of no lost block. It changes with the set of lost blocks.
	Version uint64 `json:"version"`
}

// FilePosition is a byte offset in a file.
type FilePosition struct {
	FileID FileID `json:"file_id"`
	Offset uint64 `json:"offset"`
}

// LostRange is a block of a current file that has no valid copy. Uploading its bytes restores it.
type LostRange struct {
	FileID FileID     `json:"file_id"`
	Offset uint64     `json:"offset"`
	Path   string     `json:"path"`
	Hash   block.Hash `json:"hash"`
	Size   uint32     `json:"size"`
}

// Ref returns the reference of the lost block.
func (r LostRange) Ref() block.Ref { return block.Ref{Hash: r.Hash, Size: r.Size} }

// LostRanges is one page of GET /v1/namespaces/{id}/lost-ranges. A page before the last may be empty.
type LostRanges struct {
	Ranges []LostRange `json:"ranges"`
	// Next is where the following page starts, or nil after the last.
	Next *FilePosition `json:"next,omitempty"`
}
