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

const summaryEntrySize = block.HashSize + 8

// summary is the packed list of a segment's records, in the order of their offsets.
type summary []byte

func (s summary) add(ref block.Ref, offset uint32) summary {
	s = append(s, ref.Hash[:]...)
	s = binary.LittleEndian.AppendUint32(s, offset)
	return binary.LittleEndian.AppendUint32(s, ref.Size)
}

func summarize(records []record) (entries summary) {
	for _, stored := range records {
		entries = entries.add(stored.Ref, stored.offset)
	}
	return entries
}

func (s summary) countRecords() int { return len(s) / summaryEntrySize }

func (s summary) iterateRecords(segmentID uint32) iter.Seq[record] {
	return func(yield func(record) bool) {
		for packed := range slices.Chunk(s, summaryEntrySize) {
			if !yield(record{
				Ref:      block.Ref{Hash: block.Hash(packed), Size: binary.LittleEndian.Uint32(packed[block.HashSize+4:])},
				location: location{segmentID: segmentID, offset: binary.LittleEndian.Uint32(packed[block.HashSize:])},
			}) {
				return
			}
		}
	}
}

func (s summary) encode() []byte {
	encoded := make([]byte, 0, len(summaryMagic)+len(s)+4)
	encoded = append(append(encoded, summaryMagic...), s...)
	return binary.LittleEndian.AppendUint32(encoded, ComputeChecksum(encoded))
}

// decodeSummary returns ErrCorrupt or ErrUnknownFormat unless encoded is a result of encode.
func decodeSummary(encoded []byte) (summary, error) {
	checksumOffset := len(encoded) - 4
	if checksumOffset < len(summaryMagic) || ComputeChecksum(encoded[:checksumOffset]) != binary.LittleEndian.Uint32(encoded[checksumOffset:]) {
		return nil, fmt.Errorf("%w: summary of %d bytes fails its checksum", ErrCorrupt, len(encoded))
	}
	magic, entries := string(encoded[:len(summaryMagic)]), encoded[len(summaryMagic):checksumOffset]
	if magic[versionIndex] != summaryMagic[versionIndex] {
		return nil, newVersionError("summary", magic[versionIndex], summaryMagic[versionIndex])
	}
	if magic != summaryMagic || len(entries)%summaryEntrySize != 0 {
		return nil, fmt.Errorf("%w: summary starts with %q, expected %q", ErrUnknownFormat, magic, summaryMagic)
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
