package listings

import (
	"encoding/binary"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// Entry is a file, directory or symlink on the server as of one revision.
type Entry struct {
	FileID    api.FileID `json:"file_id,omitzero"`
	ParentID  api.FileID `json:"parent_id,omitzero"`
	Name      string     `json:"name,omitempty"`
	Kind      api.Kind   `json:"kind,omitempty"`
	Revision  api.Seq    `json:"revision,omitempty"`
	Size      int64      `json:"size,omitempty"`
	ContentID block.Hash `json:"content_id,omitzero"`
	// Blocks is the whole block list if it has at most api.MaxInlineStateBlocks references.
	Blocks block.List `json:"blocks,omitempty"`
	api.Attributes
}

// NewEntry converts info. An entry without an mtime takes the time of its commit.
func NewEntry(info api.FileInfo) Entry {
	entry := Entry{
		FileID: info.FileID, ParentID: info.ParentID, Name: path.Base(info.Path), Kind: info.Kind, Revision: info.Revision,
		Size: info.Size, ContentID: info.ContentID, Blocks: info.Blocks, Attributes: info.Attributes,
	}
	if entry.ModifiedTime.IsZero() {
		entry.ModifiedTime = info.Time
	}
	return entry
}

// HasSameContent reports whether both entries have the same bytes or symlink target.
func (e Entry) HasSameContent(other Entry) bool {
	return e.Kind == other.Kind && e.ContentID == other.ContentID && e.Target == other.Target
}

var (
	kinds             = []api.Kind{api.KindFile, api.KindDirectory, api.KindSymlink}
	errMalformedEntry = errors.New("malformed entry in the listing cache")
)

// An encoded entry is integerCount varints, the content ID, the name, the target and the packed blocks.
const integerCount = 10

func (e Entry) encode() []byte {
	var executableFlag int64
	if e.IsExecutable {
		executableFlag = 1
	}
	encoded := make([]byte, 0, 128+len(e.Name))
	for _, value := range [integerCount]int64{
		int64(e.FileID), int64(e.ParentID), int64(e.Revision), e.Size, int64(slices.Index(kinds, e.Kind)), executableFlag,
		e.ModifiedTime.Unix(), int64(e.ModifiedTime.Nanosecond()), int64(len(e.Name)), int64(len(e.Target)),
	} {
		encoded = binary.AppendVarint(encoded, value)
	}
	encoded = append(append(append(encoded, e.ContentID[:]...), e.Name...), e.Target...)
	return append(encoded, e.Blocks.Pack()...)
}

func decodeEntry(encoded []byte) (entry Entry, err error) {
	var values [integerCount]int64
	for index := range values {
		value, size := binary.Varint(encoded)
		if size <= 0 {
			return entry, errMalformedEntry
		}
		values[index], encoded = value, encoded[size:]
	}
	kindIndex, nameLength, targetLength := uint64(values[4]), uint64(values[8]), uint64(values[9])
	if kindIndex >= uint64(len(kinds)) || max(nameLength, targetLength) > api.MaxPathBytes || uint64(len(encoded)) < block.HashSize+nameLength+targetLength {
		return entry, errMalformedEntry
	}
	entry = Entry{FileID: api.FileID(values[0]), ParentID: api.FileID(values[1]), Revision: api.Seq(values[2]), Size: values[3], Kind: kinds[kindIndex]}
	entry.IsExecutable, entry.ModifiedTime = values[5] == 1, time.Unix(values[6], values[7]).UTC()
	entry.ContentID, encoded = block.Hash(encoded), encoded[block.HashSize:]
	entry.Name, entry.Target = string(encoded[:nameLength]), string(encoded[nameLength:nameLength+targetLength])
	if packed := encoded[nameLength+targetLength:]; len(packed) > 0 {
		entry.Blocks, err = block.UnpackList(packed)
	}
	return entry, err
}
