package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

// A segment has this layout, with big-endian integers:
//
//	| page ... | ArchiveIndex | index size (4) | format version (4) | CRC32C from the index on (4) |
//
// A page is one LogRecord, compressed with S2. The index holds its CRC32C.
const (
	formatVersion = 2
	trailerSize   = 12
	// bytesPerSync keeps the final fsync from delaying those of the write-ahead log.
	bytesPerSync = 512 << 10
)

var (
	crcTable   = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the checksum or size is wrong")
)

type segment struct {
	path  string
	size  int64
	pages []*replicapb.ArchivePage
}

func writeSegment(filesystem vfs.FS, path string, records []*replicapb.LogRecord) (_ *segment, err error) {
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	defer func() { err = errors.Join(err, file.Close()) }()
	written := &segment{path: path}
	var encoded, compressed []byte
	for _, record := range records {
		if size := record.SizeVT(); size > cap(encoded) {
			encoded = make([]byte, size)
		} else {
			encoded = encoded[:size]
		}
		if _, err := record.MarshalToSizedBufferVT(encoded); err != nil {
			return nil, err
		}
		compressed = s2.Encode(compressed[:cap(compressed)], encoded)
		written.pages = append(written.pages, &replicapb.ArchivePage{
			Group: record.Group, ReplicaId: record.ReplicaId, AfterIndex: record.BaseIndex, LastIndex: record.BaseIndex + uint64(len(record.Entries)),
			Offset: written.size, Size: uint32(len(compressed)), Checksum: crc32.Checksum(compressed, crcTable),
		})
		written.size += int64(len(compressed))
		if _, err := file.Write(compressed); err != nil {
			return nil, err
		}
	}
	footer, err := (&replicapb.ArchiveIndex{Pages: written.pages}).MarshalVT()
	if err != nil {
		return nil, err
	}
	footer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(footer, uint32(len(footer))), formatVersion)
	footer = binary.BigEndian.AppendUint32(footer, crc32.Checksum(footer, crcTable))
	written.size += int64(len(footer))
	if _, err := file.Write(footer); err != nil {
		return nil, err
	}
	return written, file.Sync()
}

// readRange fails unless [offset, offset+size) is within the file.
func (s *segment) readRange(file vfs.File, offset, size int64) ([]byte, error) {
	if offset < 0 || size > s.size-offset {
		return nil, errDamaged
	}
	content := make([]byte, size)
	if err := readat.ReadFull(file, content, offset); err != nil {
		return nil, err
	}
	return content, nil
}

// loadSegment reads only the index.
func loadSegment(filesystem vfs.FS, path string) (*segment, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	loaded := &segment{path: path, size: info.Size()}
	trailer, err := loaded.readRange(file, loaded.size-trailerSize, trailerSize)
	if err != nil {
		return nil, err
	}
	indexSize := int64(binary.BigEndian.Uint32(trailer))
	footer, err := loaded.readRange(file, loaded.size-trailerSize-indexSize, indexSize+8)
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(footer, crcTable) != binary.BigEndian.Uint32(trailer[8:]) {
		return nil, errDamaged
	}
	if version := binary.BigEndian.Uint32(trailer[4:]); version != formatVersion {
		return nil, fmt.Errorf("%s: %w %d, expected %d", path, group.ErrUnsupportedFormat, version, formatVersion)
	}
	var index replicapb.ArchiveIndex
	err = index.UnmarshalVT(footer[:indexSize])
	loaded.pages = index.Pages
	return loaded, err
}

func (s *segment) readPage(filesystem vfs.FS, page *replicapb.ArchivePage, ignoreChecksum bool) (*replicapb.LogRecord, error) {
	file, err := filesystem.Open(s.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	compressed, err := s.readRange(file, page.Offset, int64(page.Size))
	if err != nil {
		return nil, err
	}
	if crc32.Checksum(compressed, crcTable) != page.Checksum && !ignoreChecksum {
		return nil, errDamaged
	}
	encoded, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	record := new(replicapb.LogRecord)
	if err := record.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, err
	}
	if record.Group != page.Group || record.ReplicaId != page.ReplicaId ||
		record.BaseIndex != page.AfterIndex || uint64(len(record.Entries)) != page.LastIndex-page.AfterIndex {
		return nil, errDamaged
	}
	return record, nil
}
