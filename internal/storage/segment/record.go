// Package segment stores blocks on one disk, in append-only segment files.
//
// A segment file (NUMBER.seg) is a sequence of records. Integers are little-endian and checksums are CRC32C:
//
//	| "TSB" | format version (1) | data size (4) | data checksum (4) | hash (32) | header checksum (4) | data | piece table |
//
// Only a record of version 2 has the table of package pieces, with which a part of the data can be verified.
// The header checksum is seeded with the record's offset, so a scan that resumes after damage does
// not mistake a segment file stored inside a block for records.
//
// A sealed segment has a summary file (NUMBER.sum) from which the index is rebuilt:
//
//	| "TSS" | format version (1) | { hash (32) | offset (4) | data size (4) }... | checksum (4) |
//
// In a summary of version 2, the highest bit of a size marks a record of version 2. A summary is only a cache:
// if it is missing or damaged, the segment is scanned.
//
// Invariants:
//  1. A record enters the index only after an fsync that covers it has succeeded.
//  2. A segment is never written again after a restart, a failed write or a failed fsync.
//  3. A segment is deleted only when no index entry refers to it.
//  4. A record is replaced by a hole only when neither the index nor the summary on disk lists it.
//
// Stamps and drop marks end with the process. Trash and removals are durable from the next flush of the
// index. After a crash or a rebuild a removed block may be live again, which errs on the side of keeping data.
package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
)

const (
	// The format version follows each magic string.
	recordMagic  = "TSB"
	summaryMagic = "TSS"
	versionIndex = 3

	plainVersion      = 1
	pieceTableVersion = 2

	headerSize           = 48
	headerChecksumOffset = headerSize - 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Block is a block's bytes with the digests that protect them.
type Block struct {
	Hash block.Hash
	Data []byte
	// Checksum is the CRC32C of Data.
	Checksum uint32
	// PieceTable holds the checksums of package pieces, or is empty.
	PieceTable []byte
	// IsReadExpected is a hint to write the block through the page cache. It is not stored.
	IsReadExpected bool
}

// NewBlock computes the checksums of data and then its hash. In that order, a hash that the caller
// finds correct also vouches for the bytes that the checksums cover. The block aliases data.
func NewBlock(data []byte) Block {
	hash, checksum, table := pieces.Digest(data)
	return Block{Hash: hash, Data: data, Checksum: checksum, PieceTable: table}
}

// MatchesChecksums reports whether Data matches Checksum and any PieceTable, in one pass.
func (b Block) MatchesChecksums() bool {
	if len(b.PieceTable) == 0 {
		return ComputeChecksum(b.Data) == b.Checksum
	}
	checksum, isIntact := pieces.Verify(b.Ref(), pieces.Span{End: b.Ref().Size}, b.Data, b.PieceTable)
	return isIntact && checksum == b.Checksum
}

// ComputeChecksum returns the CRC32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// Ref returns the hash and size of b.
func (b Block) Ref() block.Ref { return block.Ref{Hash: b.Hash, Size: uint32(len(b.Data))} }

type recordHeader struct {
	block.Ref
	checksum      uint32
	hasPieceTable bool
}

func (b Block) getHeader() recordHeader {
	return recordHeader{Ref: b.Ref(), checksum: b.Checksum, hasPieceTable: len(b.PieceTable) > 0}
}

// locate returns the record that has this header at position.
func (h recordHeader) locate(position location) record {
	return record{Ref: h.Ref, location: position, hasPieceTable: h.hasPieceTable}
}

// getBodySize returns the length of the data and the piece table.
func (h recordHeader) getBodySize() int { return int(h.locate(location{}).getDiskSize()) - headerSize }

// decodeBody reports whether body, the bytes after the header, starts with the block that h describes.
func (h recordHeader) decodeBody(body []byte) (Block, bool) {
	if len(body) < h.getBodySize() {
		return Block{}, false
	}
	decoded := Block{Hash: h.Hash, Data: body[:h.Size], Checksum: h.checksum}
	if h.hasPieceTable {
		decoded.PieceTable = body[h.Size:h.getBodySize()]
	}
	return decoded, decoded.MatchesChecksums()
}

// location is the position of a record.
type location struct {
	segmentID uint32
	offset    uint32
}

// record identifies one stored copy of a block.
type record struct {
	block.Ref
	location
	hasPieceTable bool
}

func (r record) getDiskSize() int64 {
	if r.hasPieceTable {
		return headerSize + int64(r.Size) + int64(pieces.GetTableSize(r.Size))
	}
	return headerSize + int64(r.Size)
}

func (r record) getEnd() int64 { return int64(r.offset) + r.getDiskSize() }

func (l location) compare(other location) int {
	return cmp.Or(cmp.Compare(l.segmentID, other.segmentID), cmp.Compare(l.offset, other.offset))
}

func appendHeader(buffer []byte, header recordHeader, offset uint32) []byte {
	start := len(buffer)
	buffer = append(append(buffer, recordMagic...), selectVersion(header.hasPieceTable))
	buffer = binary.LittleEndian.AppendUint32(buffer, header.Size)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.checksum)
	buffer = append(buffer, header.Hash[:]...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(offset, castagnoliTable, buffer[start:]))
}

// decodeHeader reports whether buffer starts with a header that was written at offset.
func decodeHeader(buffer []byte, offset uint32) (recordHeader, bool) {
	if len(buffer) < headerSize || string(buffer[:len(recordMagic)]) != recordMagic || !isKnownVersion(buffer[versionIndex]) {
		return recordHeader{}, false
	}
	header := recordHeader{
		Ref:           block.Ref{Size: binary.LittleEndian.Uint32(buffer[4:]), Hash: block.Hash(buffer[12:])},
		checksum:      binary.LittleEndian.Uint32(buffer[8:]),
		hasPieceTable: buffer[versionIndex] == pieceTableVersion,
	}
	return header, hasValidHeaderChecksum(buffer, offset) && header.Validate() == nil
}

func hasValidHeaderChecksum(header []byte, offset uint32) bool {
	return binary.LittleEndian.Uint32(header[headerChecksumOffset:]) == crc32.Update(offset, castagnoliTable, header[:headerChecksumOffset])
}

// checkFormatVersion returns ErrUnknownFormat if a segment starts with an intact header of another
// version. Only offset 0 is evidence: after damage, any later offset can be inside a user's data.
func checkFormatVersion(prefix []byte) error {
	if len(prefix) < headerSize || string(prefix[:versionIndex]) != recordMagic ||
		isKnownVersion(prefix[versionIndex]) || !hasValidHeaderChecksum(prefix, 0) {
		return nil
	}
	return newVersionError("segment", prefix[versionIndex])
}

func newVersionError(fileKind string, actual byte) error {
	return fmt.Errorf("%w: %s has format version %d, and this release reads version %d and earlier", ErrUnknownFormat, fileKind, actual, pieceTableVersion)
}

func isKnownVersion(version byte) bool {
	return version == plainVersion || version == pieceTableVersion
}

// selectVersion returns the lowest version that can describe a record, so that an earlier release still reads the others.
func selectVersion(hasPieceTable bool) byte {
	if hasPieceTable {
		return pieceTableVersion
	}
	return plainVersion
}
