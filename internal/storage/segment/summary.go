package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
)

const (
	summaryHeaderSize = versionIndex + 1
	summaryEntrySize  = block.HashSize + 8
	// pieceTableBit is part of an entry's size.
	pieceTableBit = 1 << 31
)

// summary is the packed list of a segment's records, in the order of their offsets.
type summary []byte

func (s summary) add(stored record) summary {
	s = append(s, stored.Hash[:]...)
	s = binary.LittleEndian.AppendUint32(s, stored.offset)
	if stored.hasPieceTable {
		stored.Size |= pieceTableBit
	}
	return binary.LittleEndian.AppendUint32(s, stored.Size)
}

func summarize(records []record) (entries summary) {
	for _, stored := range records {
		entries = entries.add(stored)
	}
	return entries
}

func (s summary) countRecords() int { return len(s) / summaryEntrySize }

func (s summary) iterateRecords(segmentID uint32) iter.Seq[record] {
	return func(yield func(record) bool) {
		for packed := range slices.Chunk(s, summaryEntrySize) {
			size := binary.LittleEndian.Uint32(packed[block.HashSize+4:])
			if !yield(record{
				Ref:           block.Ref{Hash: block.Hash(packed), Size: size &^ pieceTableBit},
				location:      location{segmentID: segmentID, offset: binary.LittleEndian.Uint32(packed[block.HashSize:])},
				hasPieceTable: size&pieceTableBit != 0,
			}) {
				return
			}
		}
	}
}

func (s summary) getVersion() byte {
	for stored := range s.iterateRecords(0) {
		if stored.hasPieceTable {
			return pieceTableVersion
		}
	}
	return plainVersion
}

func (s summary) encode() []byte {
	encoded := make([]byte, 0, summaryHeaderSize+len(s)+4)
	encoded = append(append(append(encoded, summaryMagic...), s.getVersion()), s...)
	return binary.LittleEndian.AppendUint32(encoded, ComputeChecksum(encoded))
}

// decodeSummary returns ErrCorrupt or ErrUnknownFormat unless encoded is a result of encode.
func decodeSummary(encoded []byte) (summary, error) {
	checksumOffset := len(encoded) - 4
	if checksumOffset < summaryHeaderSize || ComputeChecksum(encoded[:checksumOffset]) != binary.LittleEndian.Uint32(encoded[checksumOffset:]) {
		return nil, fmt.Errorf("%w: summary of %d bytes fails its checksum", ErrCorrupt, len(encoded))
	}
	magic, version, entries := string(encoded[:versionIndex]), encoded[versionIndex], summary(encoded[summaryHeaderSize:checksumOffset])
	if !isKnownVersion(version) {
		return nil, newVersionError("summary", version)
	}
	if magic != summaryMagic || len(entries)%summaryEntrySize != 0 || entries.getVersion() != version {
		return nil, fmt.Errorf("%w: %d bytes that start with %q are not a summary of version %d", ErrUnknownFormat, len(encoded), magic, version)
	}
	return entries, nil
}

func readSummary(filesystem vfs.FS, path string) (summary, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	encoded := make([]byte, info.Size())
	if _, err := io.ReadFull(file, encoded); err != nil {
		return nil, err
	}
	return decodeSummary(encoded)
}

// writeSummary is not atomic: a summary that a crash tears fails its checksum and is rebuilt.
func writeSummary(filesystem vfs.FS, path string, entries summary, shouldSync bool) error {
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(entries.encode()); err == nil && shouldSync {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
