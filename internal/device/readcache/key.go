package readcache

import (
	"bytes"
	"encoding/binary"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const (
	namespaceTagOffset, fileTagOffset = 24, 28
	// pieceSize equals the unit in which storage nodes verify a range.
	pieceSize = 64 << 10
)

// chunkKey is 24 bytes of a hash that determines the chunk's bytes, then 4-byte tags of the namespace and of the file.
// Eviction selects by the tags. Equal tags of two files only make it delete more.
type chunkKey block.Hash

func newChunkKey(namespace api.NamespaceID, fileID api.FileID, hash block.Hash) chunkKey {
	binary.BigEndian.PutUint32(hash[namespaceTagOffset:], uint32(namespace^namespace>>32))
	binary.BigEndian.PutUint32(hash[fileTagOffset:], uint32(fileID^fileID>>32))
	return chunkKey(hash)
}

func (k chunkKey) hasSameNamespace(other chunkKey) bool {
	return bytes.Equal(k[namespaceTagOffset:fileTagOffset], other[namespaceTagOffset:fileTagOffset])
}

func (k chunkKey) hasSameFile(other chunkKey) bool {
	return bytes.Equal(k[namespaceTagOffset:], other[namespaceTagOffset:])
}

// deriveKey returns the key of something other than a block. A file can contain any bytes, so the hash of a
// block could be that of the input. Inverting the result separates the two.
func (c Content) deriveKey(label string, offset int64) chunkKey {
	hash := block.Sum(binary.BigEndian.AppendUint64(append(c.ContentID[:], label...), uint64(offset)))
	hash[0] = ^hash[0]
	return newChunkKey(c.Namespace, c.FileID, hash)
}

// span is the bytes of a file from start to end, exclusive.
type span struct{ start, end int64 }

// extent locates a chunk in a file.
type extent struct {
	key    chunkKey
	offset int64
	size   int
	// ref is zero for a piece.
	ref block.Ref
}

func (e extent) getEnd() int64 { return e.offset + int64(e.size) }

func (e extent) isBlock() bool { return e.ref.Size > 0 }

// findPiece returns the piece that contains offset.
func (c Content) findPiece(offset int64) extent {
	offset -= offset % pieceSize
	return extent{key: c.deriveKey("piece", offset), offset: offset, size: int(min(pieceSize, c.Size-offset))}
}
