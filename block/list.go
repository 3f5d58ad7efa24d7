package block

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

const (
	// PackedRefSize is the length of a packed Ref: the hash, then the size as a big-endian uint32.
	PackedRefSize = HashSize + 4
	// PageLength is the number of references in a full page of a block list.
	PageLength = 1024
)

// List is the ordered sequence of blocks that makes up a file or one page of a file.
type List []Ref

// AppendPacked appends the packed form of r to buffer.
func (r Ref) AppendPacked(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, r.Hash[:]...), r.Size)
}

// Validate returns an error unless the size is between 1 and MaxSize.
func (r Ref) Validate() error {
	if r.Size == 0 || r.Size > MaxSize {
		return fmt.Errorf("block %s has size %d, expected 1 to %d", r.Hash, r.Size, MaxSize)
	}
	return nil
}

// UnpackRef decodes the first PackedRefSize bytes of packed.
func UnpackRef(packed []byte) Ref {
	return Ref{Hash: Hash(packed[:HashSize]), Size: binary.BigEndian.Uint32(packed[HashSize:])}
}

// Pack returns the concatenation of the packed references.
func (l List) Pack() []byte {
	packed := make([]byte, 0, len(l)*PackedRefSize)
	for _, ref := range l {
		packed = ref.AppendPacked(packed)
	}
	return packed
}

// UnpackList decodes the result of Pack and validates each reference.
func UnpackList(packed []byte) (List, error) {
	if len(packed)%PackedRefSize != 0 {
		return nil, fmt.Errorf("packed block list has %d bytes, expected a multiple of %d", len(packed), PackedRefSize)
	}
	list := make(List, len(packed)/PackedRefSize)
	for index := range list {
		list[index] = UnpackRef(packed[index*PackedRefSize:])
		if err := list[index].Validate(); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// Size returns the sum of the block sizes.
func (l List) Size() int64 {
	var size int64
	for _, ref := range l {
		size += int64(ref.Size)
	}
	return size
}

// Pages splits l into pages of PageLength references. Only the last may be shorter.
func (l List) Pages() iter.Seq[List] { return slices.Chunk(l, PageLength) }

// SplitBySize yields consecutive parts of l. Each ends when it reaches targetSize bytes or PageLength blocks.
func (l List) SplitBySize(targetSize int64) iter.Seq[List] {
	return func(yield func(List) bool) {
		start, size := 0, int64(0)
		for index, ref := range l {
			size += int64(ref.Size)
			if end := index + 1; size >= targetSize || end-start == PageLength || end == len(l) {
				if !yield(l[start:end]) {
					return
				}
				start, size = end, 0
			}
		}
	}
}

// PageHash returns the address of l as a staged page: the hash of its packed form.
func (l List) PageHash() Hash { return Sum(l.Pack()) }

// PageHashes returns the PageHash of each page of l.
func (l List) PageHashes() []Hash {
	var hashes []Hash
	for page := range l.Pages() {
		hashes = append(hashes, page.PageHash())
	}
	return hashes
}

// ContentID identifies the content of a file. Equal IDs imply equal bytes, and
// equal bytes split by the same Chunking have equal IDs.
func (l List) ContentID() Hash { return ComputeContentID(l.PageHashes()) }

// ComputeContentID returns the hash of the concatenated page hashes of a file.
func ComputeContentID(pageHashes []Hash) Hash {
	digest := sha256.New()
	for index := range pageHashes {
		digest.Write(pageHashes[index][:])
	}
	return Hash(digest.Sum(nil))
}
