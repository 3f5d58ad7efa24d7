// Package pieces lets a reader verify a part of a block without the rest.
//
// A block is divided into pieces of Size bytes. Its table has one little-endian entry for each piece:
//
//	entry = CRC32C(block[:end]) XOR first 4 bytes of SHA-256(packed reference | end, big-endian in 4 bytes)
//
// where end is the offset after the piece. The CRC continues from piece to piece, so one pass gives the
// table and the checksum of the whole block. The mask binds an entry to its block and offset: a piece fails
// under any other, even together with its own entries. The table detects faults, but is no signature.
// See journal/range-reads.md.
package pieces

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tessera-drive/tessera/block"
)

const (
	// Size is the length of every piece of a block but the last.
	Size      = 64 << 10
	entrySize = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Span is the bytes of a block from Start up to End.
type Span struct{ Start, End uint32 }

// GetLength returns the number of bytes in s.
func (s Span) GetLength() int { return int(s.End - s.Start) }

// Align returns the whole pieces that cover s in a block of blockSize bytes.
func (s Span) Align(blockSize uint32) Span {
	return Span{Start: s.Start / Size * Size, End: min(countPieces(s.End)*Size, blockSize)}
}

// Validate returns an error unless s consists of one or more whole pieces of a block of blockSize bytes.
func (s Span) Validate(blockSize uint32) error {
	if s.Start >= s.End || s.End > blockSize || s.Align(blockSize) != s {
		return fmt.Errorf("span from %d to %d does not consist of whole pieces of a block of %d bytes", s.Start, s.End, blockSize)
	}
	return nil
}

// LocateEntries returns the bytes of the table that Verify needs for s, which is valid: the entries
// of its pieces, and that of the piece before them.
func (s Span) LocateEntries() Span {
	return Span{Start: (max(s.Start/Size, 1) - 1) * entrySize, End: countPieces(s.End) * entrySize}
}

func countPieces(byteCount uint32) uint32 { return (byteCount + Size - 1) / Size }

// GetTableSize returns the length of the table of a block of blockSize bytes.
func GetTableSize(blockSize uint32) int { return int(countPieces(blockSize)) * entrySize }

// Digest returns the hash, the CRC32C and the table of data. A block of one piece has no table. The hash
// comes last, so one that the caller finds correct also vouches for the bytes that the checksums cover.
func Digest(data []byte) (hash block.Hash, checksum uint32, table []byte) {
	if len(data) <= Size {
		checksum = crc32.Checksum(data, castagnoliTable)
		return block.Sum(data), checksum, nil
	}
	table = make([]byte, 0, GetTableSize(uint32(len(data))))
	for piece := range slices.Chunk(data, Size) {
		checksum = crc32.Update(checksum, castagnoliTable, piece)
		table = binary.LittleEndian.AppendUint32(table, checksum)
	}
	ref, end := block.New(data).Ref, uint32(0)
	for entry := range slices.Chunk(table, entrySize) {
		end = min(end+Size, ref.Size)
		binary.LittleEndian.PutUint32(entry, applyMask(entry, ref, end))
	}
	return ref.Hash, checksum, table
}

// applyMask converts between an entry and the CRC32C of the block up to end, in either direction.
func applyMask(entry []byte, ref block.Ref, end uint32) uint32 {
	var buffer [block.PackedRefSize + 4]byte
	mask := sha256.Sum256(binary.BigEndian.AppendUint32(ref.AppendPacked(buffer[:0]), end))
	return binary.LittleEndian.Uint32(entry) ^ binary.LittleEndian.Uint32(mask[:])
}

// Verify reports whether data is span of the block ref, given the part of its table that span.LocateEntries
// selects. checksum is then the CRC32C of the block up to span.End.
func Verify(ref block.Ref, span Span, data, entries []byte) (checksum uint32, isIntact bool) {
	if span.Validate(ref.Size) != nil || len(data) != span.GetLength() || len(entries) != span.LocateEntries().GetLength() {
		return 0, false
	}
	end := span.Start
	if end > 0 {
		checksum, entries = applyMask(entries, ref, end), entries[entrySize:]
	}
	for piece := range slices.Chunk(data, Size) {
		end += uint32(len(piece))
		if checksum = crc32.Update(checksum, castagnoliTable, piece); checksum != applyMask(entries, ref, end) {
			return 0, false
		}
		entries = entries[entrySize:]
	}
	return checksum, true
}
