package repository

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

// A pack is:
//
//	sealed block, for each block | sealed (packed reference of each block) | block count (4 bytes)
//
// A block is sealed with its packed reference as associated data, so it can be read and authenticated alone.
// An entry of an index object is:
//
//	pack ID (16 bytes) | block count (4) | packed reference of each block
const (
	maxPackBlockCount = 4096
	countSize         = 4
)

// A pack ends before the block that would take it beyond targetPackBytes. Tests lower it.
var targetPackBytes = 16 << 20

// pack describes a stored pack.
type pack struct {
	id   objectID
	refs block.List
}

// location is where a copy of a block is stored.
type location struct {
	packID objectID
	offset uint32
}

func (l location) appendPacked(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, l.packID[:]...), l.offset)
}

func unpackLocation(packed []byte) location {
	return location{objectID(packed), binary.BigEndian.Uint32(packed[len(objectID{}):])}
}

func getSealedSize(ref block.Ref) uint32 { return ref.Size + sealOverhead }

func getTrailerSize(blockCount int) int64 {
	return int64(blockCount)*block.PackedRefSize + sealOverhead + countSize
}

func (p pack) getName() string { return p.id.getName(packDirectory) }

func (p pack) getSize() int64 {
	return p.refs.Size() + int64(len(p.refs))*sealOverhead + getTrailerSize(len(p.refs))
}

func (p pack) iterateBlocks() iter.Seq2[block.Ref, location] {
	return func(yield func(block.Ref, location) bool) {
		current := location{packID: p.id}
		for _, ref := range p.refs {
			if !yield(ref, current) {
				return
			}
			current.offset += getSealedSize(ref)
		}
	}
}

// packBuilder seals blocks into a buffer.
type packBuilder struct {
	pack
	sealer sealer
	data   []byte
}

// newPackBuilder overwrites buffer.
func (r *Repository) newPackBuilder(buffer []byte) *packBuilder {
	builder := &packBuilder{pack: pack{id: newObjectID()}, data: buffer[:0]}
	builder.sealer = r.getSealer(builder.getName())
	return builder
}

func (b *packBuilder) addBlock(ref block.Ref, data []byte) {
	b.refs, b.data = append(b.refs, ref), b.sealer.appendSealed(b.data, data, ref.AppendPacked(nil))
}

// finishPack returns the content of the pack.
func (b *packBuilder) finishPack() []byte {
	return binary.BigEndian.AppendUint32(b.sealer.appendSealed(b.data, b.refs.Pack(), nil), uint32(len(b.refs)))
}

// openBlock decrypts the block at the start of sealed, in place.
func (s sealer) openBlock(sealed []byte, ref block.Ref, source location) ([]byte, error) {
	data, err := s.openInPlace(sealed[:getSealedSize(ref)], ref.AppendPacked(nil))
	if err != nil {
		return nil, &DamageError{source.packID.getName(packDirectory), fmt.Errorf("block %s at offset %d: %w", ref.Hash, source.offset, err)}
	}
	return data, nil
}

func (r *Repository) readBlockAt(ctx context.Context, ref block.Ref, source location, buffer []byte) ([]byte, error) {
	name, sealed := source.packID.getName(packDirectory), slices.Grow(buffer[:0], int(getSealedSize(ref)))[:getSealedSize(ref)]
	if err := r.readRange(ctx, name, int64(source.offset), sealed); err != nil {
		return nil, err
	}
	return r.getSealer(name).openBlock(sealed, ref, source)
}

// decodeTrailer reads the trailer at the end of tail, which it overwrites. packSize is the size of the whole pack.
func (r *Repository) decodeTrailer(id objectID, tail []byte, packSize int64) (decoded pack, err error) {
	decoded.id = id
	defer func() {
		if err != nil {
			err = &DamageError{decoded.getName(), fmt.Errorf("trailer: %w", err)}
		}
	}()
	if len(tail) < countSize {
		return decoded, errors.New("it has no block count")
	}
	countOffset := len(tail) - countSize
	blockCount := binary.BigEndian.Uint32(tail[countOffset:])
	if blockCount > maxPackBlockCount || getTrailerSize(int(blockCount)) > int64(len(tail)) {
		return decoded, fmt.Errorf("the block count is %d, which does not fit in %d bytes", blockCount, len(tail))
	}
	packed, err := r.getSealer(decoded.getName()).openInPlace(tail[int64(len(tail))-getTrailerSize(int(blockCount)):countOffset], nil)
	if err != nil {
		return decoded, err
	}
	if decoded.refs, err = block.UnpackList(packed); err == nil && decoded.getSize() != packSize {
		err = fmt.Errorf("the pack has %d bytes, expected %d", packSize, decoded.getSize())
	}
	return decoded, err
}

func (r *Repository) readTrailer(ctx context.Context, id objectID, packSize int64) (pack, error) {
	tail := make([]byte, min(max(packSize, 0), getTrailerSize(maxPackBlockCount)))
	if len(tail) > 0 {
		if err := r.readRange(ctx, id.getName(packDirectory), packSize-int64(len(tail)), tail); err != nil {
			return pack{}, err
		}
	}
	return r.decodeTrailer(id, tail, packSize)
}

func (p pack) appendIndexEntry(index []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(index, p.id[:]...), uint32(len(p.refs))), p.refs.Pack()...)
}

func decodeIndex(index []byte) (packs []pack, err error) {
	const headerSize = len(objectID{}) + countSize
	for len(index) > 0 {
		if len(index) < headerSize {
			return nil, fmt.Errorf("entry %d ends after %d bytes", len(packs), len(index))
		}
		entry, blockCount := pack{id: objectID(index)}, binary.BigEndian.Uint32(index[headerSize-countSize:])
		if index = index[headerSize:]; blockCount > maxPackBlockCount || int(blockCount)*block.PackedRefSize > len(index) {
			return nil, fmt.Errorf("entry %d has %d blocks in %d bytes", len(packs), blockCount, len(index))
		}
		if entry.refs, err = block.UnpackList(index[:blockCount*block.PackedRefSize]); err != nil {
			return nil, err
		}
		if entry.getSize() > maxObjectSize {
			return nil, fmt.Errorf("entry %d describes %d bytes, the limit is %d", len(packs), entry.getSize(), maxObjectSize)
		}
		packs, index = append(packs, entry), index[blockCount*block.PackedRefSize:]
	}
	return packs, nil
}

// useBuffer passes size bytes to use, which must not retain them.
func useBuffer(size int64, use func(buffer []byte) error) error {
	buffer := bufferpool.Get(int(size))
	defer bufferpool.Put(buffer)
	return use(buffer)
}
