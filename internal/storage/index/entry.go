package index

import (
	"bytes"
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
)

// Flags are the states of an entry. All but FlagTrashed end with the process.
type Flags uint32

const (
	// FlagTrashed marks a block that garbage collection removes unless it is pinned first.
	FlagTrashed Flags = 1 << (31 - iota)
	// FlagDropPrepared marks a surplus copy that a handoff removes unless it is pinned first.
	FlagDropPrepared
	// FlagUnreadable marks a record whose last read failed with an I/O error. The error may be
	// transient, so the record is still listed and read, but it does not count as a copy.
	FlagUnreadable

	// On disk, Size shares 32 bits with the flags and HasPieceTable.
	pieceTableBit = 1 << 27
	sizeMask      = pieceTableBit - 1
	entrySize     = block.HashSize + 24
)

// Entry is the state of one block. With Size 0 it means that the block is absent.
type Entry struct {
	Hash                    block.Hash
	SegmentID, Offset, Size uint32
	// HasPieceTable tells that the record ends with the table of package pieces.
	HasPieceTable bool
	Volatile
}

func (e *Entry) getPieceTableSize() int64 {
	if !e.HasPieceTable {
		return 0
	}
	return int64(pieces.GetTableSize(e.Size))
}

// Volatile is the part of an entry that is zero after Open, except for FlagTrashed and TrashTime.
type Volatile struct {
	Stamp uint32
	Flags Flags
	// TrashTime is set with FlagTrashed.
	TrashTime int64
}

// HasAnyFlag reports whether one of flags is set.
func (e *Entry) HasAnyFlag(flags Flags) bool { return e.Flags&flags != 0 }

// IsLive reports whether the entry counts as a copy of its block.
func (e *Entry) IsLive() bool { return e.Size != 0 && !e.HasAnyFlag(FlagTrashed|FlagUnreadable) }

// IsHeld reports whether the entry is live, or will be once its record can be read.
func (e *Entry) IsHeld() bool { return e.Size != 0 && !e.HasAnyFlag(FlagTrashed) }

func (e *Entry) encode(buffer []byte) {
	fields := buffer[copy(buffer, e.Hash[:]):entrySize]
	binary.LittleEndian.PutUint32(fields, e.SegmentID)
	binary.LittleEndian.PutUint32(fields[4:], e.Offset)
	sizeAndFlags := e.Size | uint32(e.Flags)
	if e.HasPieceTable {
		sizeAndFlags |= pieceTableBit
	}
	binary.LittleEndian.PutUint32(fields[8:], sizeAndFlags)
	binary.LittleEndian.PutUint32(fields[12:], e.Stamp)
	binary.LittleEndian.PutUint64(fields[16:], uint64(e.TrashTime))
}

func (e *Entry) decode(buffer []byte, origin runOrigin) {
	fields := buffer[block.HashSize:entrySize]
	sizeAndFlags := binary.LittleEndian.Uint32(fields[8:])
	e.Hash, e.Size, e.Volatile = block.Hash(buffer), sizeAndFlags&sizeMask, Volatile{}
	e.SegmentID, e.Offset = binary.LittleEndian.Uint32(fields), binary.LittleEndian.Uint32(fields[4:])
	e.HasPieceTable = sizeAndFlags&pieceTableBit != 0
	switch flags, trashTime := Flags(sizeAndFlags&^(sizeMask|pieceTableBit)), int64(binary.LittleEndian.Uint64(fields[16:])); {
	case origin == thisProcess:
		e.Volatile = Volatile{binary.LittleEndian.Uint32(fields[12:]), flags, trashTime}
	case flags&FlagTrashed != 0:
		e.Flags, e.TrashTime = FlagTrashed, trashTime
	}
}

func getPrefix(hash *block.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func isLess(a, b *block.Hash) bool {
	if prefixA, prefixB := getPrefix(a), getPrefix(b); prefixA != prefixB {
		return prefixA < prefixB
	}
	return bytes.Compare(a[:], b[:]) < 0
}

// Range is the hashes from First to Last, inclusive.
type Range struct{ First, Last block.Hash }

// MakeRange returns the hashes whose first 8 bytes, big-endian, are from firstPrefix to lastPrefix.
func MakeRange(firstPrefix, lastPrefix uint64) Range {
	result := Range{Last: block.Hash(bytes.Repeat([]byte{0xff}, block.HashSize))}
	binary.BigEndian.PutUint64(result.First[:], firstPrefix)
	binary.BigEndian.PutUint64(result.Last[:], lastPrefix)
	return result
}

// GetPartitionRange returns the hashes that placement.FindPartition maps to partition.
func GetPartitionRange(partition, partitionCount int) Range {
	getFirstPrefix := func(id int) uint64 {
		return (uint64(id)<<32 + uint64(partitionCount) - 1) / uint64(partitionCount) << 32
	}
	return MakeRange(getFirstPrefix(partition), getFirstPrefix(partition+1)-1)
}

// Intersect returns the hashes that are in both r and other.
func (r Range) Intersect(other Range) Range {
	if isLess(&r.First, &other.First) {
		r.First = other.First
	}
	if isLess(&other.Last, &r.Last) {
		r.Last = other.Last
	}
	return r
}

// Split returns part number of partCount consecutive parts of r, which is a result of MakeRange
// with at least partCount prefixes.
func (r Range) Split(number, partCount int) Range {
	if partCount == 1 {
		return r
	}
	first, last := getPrefix(&r.First), getPrefix(&r.Last)
	width := (last - first) / uint64(partCount)
	if number < partCount-1 {
		last = first + uint64(number+1)*width - 1
	}
	return MakeRange(first+uint64(number)*width, last)
}
