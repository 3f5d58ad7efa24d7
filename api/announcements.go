package api

import (
	"math"

	"github.com/tessera-drive/tessera/block"
)

const (
	// AnnouncementClusterVersion is the first cluster version whose gateways accept announcements.
	AnnouncementClusterVersion = 4
	// MaxUploadIDBytes bounds Announcement.UploadID.
	MaxUploadIDBytes = 64
)

// Announcement names stored blocks of a file that is not yet committed, so that other devices can prefetch them.
// It is a hint outside the journal: it may be lost, and the file may never be committed or have other blocks by then.
type Announcement struct {
	// UploadID is chosen by the sender, and is the same in all announcements of one file.
	UploadID string `json:"upload_id"`
	// Path is the expected path of the file, relative to the directory ParentID, or to the root if that is 0.
	ParentID FileID `json:"parent_id,omitempty"`
	Path     string `json:"path"`
	// Blocks has at most block.PageLength elements. It is empty if the sender has abandoned the upload.
	Blocks []AnnouncedBlock `json:"blocks"`
}

// AnnouncedBlock is a block at its expected offset in the file. The sender supplies its Token, which receivers do not get.
type AnnouncedBlock struct {
	BlockClaim
	Offset int64 `json:"offset"`
}

// IsAbandoned reports whether the upload has ended without a commit.
func (a Announcement) IsAbandoned() bool { return len(a.Blocks) == 0 }

// ListClaims returns the blocks without their offsets.
func (a Announcement) ListClaims() []BlockClaim {
	claims := make([]BlockClaim, len(a.Blocks))
	for index, announced := range a.Blocks {
		claims[index] = announced.BlockClaim
	}
	return claims
}

// Validate returns a problem for a field that is out of range.
func (a Announcement) Validate() error {
	if len(a.UploadID) == 0 || len(a.UploadID) > MaxUploadIDBytes {
		return NewProblem(CodeInvalidRequest, "upload_id has %d bytes, expected 1 to %d", len(a.UploadID), MaxUploadIDBytes)
	}
	if len(a.Blocks) > block.PageLength {
		return NewProblem(CodeTooLarge, "blocks has %d elements, the limit is %d", len(a.Blocks), block.PageLength)
	}
	for _, announced := range a.Blocks {
		if err := announced.Validate(); err != nil {
			return NewProblem(CodeInvalidBlock, "%v", err)
		}
		if announced.Offset < 0 || announced.Offset > math.MaxInt64-block.MaxSize {
			return NewProblem(CodeInvalidRequest, "block %s has offset %d, expected 0 to %d", announced.Hash, announced.Offset, int64(math.MaxInt64-block.MaxSize))
		}
	}
	return ValidatePath(a.Path)
}
