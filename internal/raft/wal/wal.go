// Package wal is the write-ahead log that all Raft groups of a node share.
//
// Two files are used in turn. Each starts with a checkpoint frame that holds
// everything still needed from the other, so the valid file with the higher
// generation is the whole log. Files are overwritten in place because an
// fdatasync that allocates no blocks is cheaper (journal/raft-log.md).
//
//	header: | magic (4) | format version (4) | generation (8) | CRC32C (4) |
//	frame:  | length (4) | CRC32C (4) | LogFrame (length) |
//
// Integers are big-endian. Each CRC continues the previous one, so frames left
// by an earlier generation are invalid. Replay stops at the first invalid
// frame. Damage therefore looks like an older disk, which restart recovery
// must handle in any case.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

const (
	magic                 = "TSRL"
	formatVersion         = 2 // Version 1 has no incarnations, and reads as version 2.
	fileHeaderSize        = 20
	frameHeaderSize       = 8
	maxRetainedBufferSize = 4 << 20
	// A file of at least minPaddedSize grows by paddingSize zeros at a time, so that
	// most writes allocate no blocks (journal/metadata-cpu.md).
	minPaddedSize = 256 << 10
	paddingSize   = 512 << 10
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// ListFileNames returns the names of the files of a log.
func ListFileNames() []string { return []string{"raft-0.log", "raft-1.log"} }

// Log is an open write-ahead log. It is not safe for concurrent use.
type Log struct {
	files      [2]vfs.File
	fileSizes  [2]int64
	generation uint64
	offset     int64 // zero until the first checkpoint
	checksum   uint32
	buffer     []byte
	err        error
}

// Open replays the log in directory, which must exist, and returns its records
// in order. The first Write must be a checkpoint.
func Open(filesystem vfs.FS, directory string) (*Log, []*replicapb.LogRecord, error) {
	log := new(Log)
	records, err := log.load(filesystem, directory)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open Raft log in %s: %w", directory, err), log.Close())
	}
	return log, records, nil
}

func (l *Log) load(filesystem vfs.FS, directory string) ([]*replicapb.LogRecord, error) {
	var newestRecords []*replicapb.LogRecord
	for index, name := range ListFileNames() {
		path := filesystem.PathJoin(directory, name)
		file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		l.files[index] = file
		content, err := readDurableContent(file)
		if err != nil {
			return nil, err
		}
		l.fileSizes[index] = int64(len(content))
		generation, records, err := decodeFile(content)
		if err != nil {
			return nil, err
		}
		if generation > l.generation {
			l.generation, newestRecords = generation, records
		}
	}
	return newestRecords, atomicfile.SyncDirectoryOn(filesystem, directory)
}

// readDurableContent syncs file because a killed process may have left it in
// the page cache only, and the next checkpoint overwrites the other file.
func readDurableContent(file vfs.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(file, content); err != nil {
		return nil, err
	}
	return content, file.Sync()
}

// decodeFile returns generation zero for content without a valid checkpoint.
func decodeFile(content []byte) (generation uint64, records []*replicapb.LogRecord, err error) {
	if len(content) < fileHeaderSize || string(content[:4]) != magic {
		return 0, nil, nil
	}
	checksum := crc32.Checksum(content[:16], crcTable)
	if checksum != binary.BigEndian.Uint32(content[16:]) {
		return 0, nil, nil
	}
	if version := binary.BigEndian.Uint32(content[4:]); version < 1 || version > formatVersion {
		return 0, nil, fmt.Errorf("%w %d, expected 1 to %d", group.ErrUnsupportedFormat, version, formatVersion)
	}
	for rest := content[fileHeaderSize:]; len(rest) >= frameHeaderSize; {
		end := frameHeaderSize + int64(binary.BigEndian.Uint32(rest))
		if end > int64(len(rest)) {
			break
		}
		if checksum = computeFrameChecksum(checksum, rest[:end]); checksum != binary.BigEndian.Uint32(rest[4:]) {
			break
		}
		var frame replicapb.LogFrame
		if err := frame.UnmarshalVT(rest[frameHeaderSize:end]); err != nil {
			return 0, nil, fmt.Errorf("decode frame at offset %d: %w", len(content)-len(rest), err)
		}
		generation = binary.BigEndian.Uint64(content[8:])
		records = append(records, frame.Records...)
		rest = rest[end:]
	}
	return generation, records, nil
}

func computeFrameChecksum(previous uint32, frame []byte) uint32 {
	return crc32.Update(crc32.Update(previous, crcTable, frame[:4]), crcTable, frame[frameHeaderSize:])
}

// Write makes records durable, atomically. A checkpoint replaces all earlier
// records. After a failure every later Write fails too: a failed fsync may have
// dropped dirty pages, so only a new Open and checkpoint restore durability.
func (l *Log) Write(records []*replicapb.LogRecord, isCheckpoint bool) error {
	if l.err == nil {
		if err := l.writeFrame(&replicapb.LogFrame{Records: records}, isCheckpoint); err != nil {
			l.err = fmt.Errorf("write Raft log: %w", err)
		}
	}
	return l.err
}

func (l *Log) writeFrame(frame *replicapb.LogFrame, isCheckpoint bool) error {
	buffer := l.buffer[:0]
	if isCheckpoint {
		l.generation++
		buffer = binary.BigEndian.AppendUint32(append(buffer, magic...), formatVersion)
		buffer = binary.BigEndian.AppendUint64(buffer, l.generation)
		l.offset, l.checksum = 0, crc32.Checksum(buffer, crcTable)
		buffer = binary.BigEndian.AppendUint32(buffer, l.checksum)
	} else if l.offset == 0 {
		return errors.New("the first write after Open is not a checkpoint")
	}
	start, size := len(buffer), frame.SizeVT()
	buffer = slices.Grow(buffer, frameHeaderSize+size)[:start+frameHeaderSize+size]
	encoded := buffer[start:]
	if _, err := frame.MarshalToSizedBufferVT(encoded[frameHeaderSize:]); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(encoded, uint32(size))
	l.checksum = computeFrameChecksum(l.checksum, encoded)
	binary.BigEndian.PutUint32(encoded[4:], l.checksum)
	file, fileSize := l.files[l.generation%2], &l.fileSizes[l.generation%2]
	endOffset := l.offset + int64(len(buffer))
	if endOffset > max(*fileSize, minPaddedSize) && len(buffer) < paddingSize/2 {
		buffer, *fileSize = append(buffer, make([]byte, paddingSize)...), endOffset+paddingSize
	}
	if cap(buffer) <= maxRetainedBufferSize {
		l.buffer = buffer
	}
	if _, err := file.WriteAt(buffer, l.offset); err != nil {
		return err
	}
	l.offset = endOffset
	return file.SyncData()
}

// Close releases the files.
func (l *Log) Close() error {
	var err error
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
