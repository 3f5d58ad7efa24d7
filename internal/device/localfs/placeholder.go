package localfs

import (
	"errors"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// ErrNotPresent is the result of opening a stub, whose bytes are only on the server.
var ErrNotPresent = errors.New("the content of this file is not on this device")

// Placeholder is the content that a stub stands for, and a revision that has it.
type Placeholder struct {
	Namespace api.NamespaceID
	// HistoryKey is a hash of the history ID in which FileID and Revision were valid.
	HistoryKey uint32
	FileID     api.FileID
	Revision   api.Seq
	ContentID  block.Hash
	Size       int64
}

// GetStoredSize returns the size of a complete file, and 0 for a stub.
func (i Info) GetStoredSize() int64 {
	if i.Placeholder != nil {
		return 0
	}
	return i.Size
}
