package segment

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/fault"
)

const (
	writeCategory vfs.DiskWriteCategory = "segment"
	// maxWriteSize bounds one system call, so that the kernel copies the buffer from the CPU cache.
	maxWriteSize = 256 << 10
	// Space is allocated ahead in proportion to the file's size, so a node with little data reserves none.
	preallocationDivisor = 8
	minPreallocationSize = 1 << 20
)

// appender gathers records into large writes to one file.
type appender struct {
	file vfs.File
	// buffer holds the bytes that follow bufferOffset.
	buffer        []byte
	bufferOffset  int64
	allocatedSize int64
}

// open creates the file at path, replacing any that exists.
func (a *appender) open(filesystem vfs.FS, path string) error {
	file, err := filesystem.Create(path, writeCategory)
	*a = appender{file: file, buffer: a.buffer[:0]}
	return err
}

func (a *appender) getSize() int64 { return a.bufferOffset + int64(len(a.buffer)) }

func (a *appender) appendRecord(appended Block) error {
	a.buffer = appendHeader(a.buffer, recordHeader{Ref: appended.Ref(), checksum: appended.Checksum}, uint32(a.getSize()))
	for data := appended.Data; len(data) > 0; {
		if len(a.buffer) >= maxWriteSize {
			if err := a.flush(); err != nil {
				return err
			}
		}
		byteCount := min(len(data), maxWriteSize-len(a.buffer))
		a.buffer, data = append(a.buffer, data[:byteCount]...), data[byteCount:]
	}
	return nil
}

func (a *appender) flush() error {
	if size := a.getSize(); size > a.allocatedSize && size/preallocationDivisor >= minPreallocationSize {
		a.allocatedSize = size + size/preallocationDivisor
		_ = a.file.Preallocate(a.bufferOffset, a.allocatedSize-a.bufferOffset) // The write works without it.
	}
	_, err := a.file.WriteAt(a.buffer, a.bufferOffset)
	a.bufferOffset, a.buffer = a.getSize(), a.buffer[:0]
	return err
}

func (a *appender) sync() error {
	if err := a.flush(); err != nil {
		return err
	}
	return syncSegment(a.file)
}

// close returns the number of bytes that may have reached the file.
func (a *appender) close() int64 {
	if a.allocatedSize > a.getSize() {
		releasePreallocation(a.file, a.getSize())
	}
	a.file.Close() // Every acknowledged record has been synced.
	return a.getSize()
}

func syncSegment(file vfs.File) error {
	if fault.IsDefectEnabled(fault.SkipFsync) {
		return nil
	}
	return file.SyncData()
}
