// Package segment stores blocks on one disk, in append-only segment files.
//
// A segment file (NUMBER.seg) is a sequence of records. Integers are little-endian and checksums are CRC32C:
//
//	| "TSB" | format version (1) | data size (4) | data checksum (4) | hash (32) | header checksum (4) | data |
//
// The header checksum is seeded with the record's offset, so a scan that resumes after damage does
// not mistake a segment file stored inside a block for records.
//
// A sealed segment has a summary file (NUMBER.sum) from which the index is rebuilt:
//
//	| "TSS" | format version (1) | { hash (32) | offset (4) | data size (4) }... | checksum (4) |
//
// A summary is only a cache: if it is missing or damaged, the segment is scanned.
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
)

const (
	// The last byte of each magic string is the format version.
	recordMagic  = "TSB\x01"
	summaryMagic = "TSS\x01"
	versionIndex = 3

	headerSize           = 48
	headerChecksumOffset = headerSize - 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Block is a block's bytes with the two digests that protect them.
type Block struct {
	Hash block.Hash
	Data []byte
	// Checksum is the CRC32C of Data.
	Checksum uint32
	// IsReadExpected is a hint to write the block through the page cache. It is not stored.
	IsReadExpected bool
}

// NewBlock computes the checksum of data and then its hash. In that order, a hash that the caller
// finds correct also vouches for the bytes that the checksum covers. The block aliases data.
func NewBlock(data []byte) Block {
	checksum := ComputeChecksum(data)
	return Block{Hash: block.Sum(data), Data: data, Checksum: checksum}
}

// ComputeChecksum returns the CRC32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// Ref returns the hash and size of b.
func (b Block) Ref() block.Ref { return block.Ref{Hash: b.Hash, Size: uint32(len(b.Data))} }

type recordHeader struct {
	block.Ref
	checksum uint32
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
}

func (r record) getDiskSize() int64 { return headerSize + int64(r.Size) }

func (r record) getEnd() int64 { return int64(r.offset) + r.getDiskSize() }

func (l location) compare(other location) int {
	return cmp.Or(cmp.Compare(l.segmentID, other.segmentID), cmp.Compare(l.offset, other.offset))
}

func appendHeader(buffer []byte, header recordHeader, offset uint32) []byte {
	start := len(buffer)
	buffer = append(buffer, recordMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.Size)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.checksum)
	buffer = append(buffer, header.Hash[:]...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Update(offset, castagnoliTable, buffer[start:]))
}

// decodeHeader reports whether buffer starts with a header that was written at offset.
func decodeHeader(buffer []byte, offset uint32) (recordHeader, bool) {
	if len(buffer) < headerSize || string(buffer[:len(recordMagic)]) != recordMagic {
		return recordHeader{}, false
	}
	header := recordHeader{
		Ref:      block.Ref{Size: binary.LittleEndian.Uint32(buffer[4:]), Hash: block.Hash(buffer[12:])},
		checksum: binary.LittleEndian.Uint32(buffer[8:]),
	}
	return header, hasValidHeaderChecksum(buffer, offset) && header.Validate() == nil
}

func hasValidHeaderChecksum(header []byte, offset uint32) bool {
	return binary.LittleEndian.Uint32(header[headerChecksumOffset:]) == crc32.Update(offset, castagnoliTable, header[:headerChecksumOffset])
}

// checkFormatVersion returns ErrUnknownFormat if a segment starts with an intact header of another
// version. Only offset 0 is evidence: after damage, any later offset can be inside a user's data.
func checkFormatVersion(prefix []byte) error {
	if len(prefix) < headerSize || string(prefix[:versionIndex]) != recordMagic[:versionIndex] ||
		prefix[versionIndex] == recordMagic[versionIndex] || !hasValidHeaderChecksum(prefix, 0) {
		return nil
	}
	return newVersionError("segment", prefix[versionIndex], recordMagic[versionIndex])
}

func newVersionError(fileKind string, actual, expected byte) error {
	return fmt.Errorf("%w: %s has format version %d, and this release reads version %d", ErrUnknownFormat, fileKind, actual, expected)
}
