package segment

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/fault"
)

// WriteMode is the way in which records reach the disk. Every mode ends a batch with an fdatasync.
type WriteMode string

// Values of Options.WriteMode.
const (
	// WriteDirect bypasses the page cache for large writes, where the filesystem allows it.
	WriteDirect WriteMode = "direct"
	// WriteBuffered sends every write through the page cache.
	WriteBuffered WriteMode = "buffered"
	// WritePreallocated is WriteBuffered into space reserved with fallocate.
	WritePreallocated WriteMode = "preallocated"
	// WriteDirectPreallocated is WriteDirect into space reserved with fallocate.
	WriteDirectPreallocated WriteMode = "direct-preallocated"
)

const (
	writeCategory vfs.DiskWriteCategory = "segment"
	// maxWriteSize bounds one system call, and so the buffer.
	maxWriteSize = 4 << 20
	// pageSize is the alignment of the offset, length and memory of a direct write.
	pageSize = 4 << 10
	// minDirectWriteSize keeps small blocks in the page cache, from which collaborators soon read them.
	minDirectWriteSize = 48 << 10
	preallocationSize  = 32 << 20
)

// appender gathers records into large writes to one file.
//
// A direct write covers only whole pages that are never written again. The partial pages at its
// ends go through the page cache, so no page is written both ways and no reader sees a stale one.
type appender struct {
	file vfs.File
	// directFile is a second descriptor for the file, with O_DIRECT, or nil.
	directFile vfs.File
	// buffer starts at bufferOffset, a page boundary. Its first writtenLength bytes are only a placeholder for data already written.
	buffer        []byte
	bufferOffset  int64
	writtenLength int

	shouldPreallocate bool
	allocatedSize     int64
}

// open creates the file at path, replacing any that exists.
func (a *appender) open(filesystem vfs.FS, path string, mode WriteMode) error {
	file, err := filesystem.Create(path, writeCategory)
	if err != nil {
		return err
	}
	*a = appender{file: file, buffer: a.buffer[:0]}
	a.shouldPreallocate = mode == WritePreallocated || mode == WriteDirectPreallocated
	if (mode == WriteDirect || mode == WriteDirectPreallocated) && file.Fd() != vfs.InvalidFd {
		a.directFile = openDirect(filesystem, path)
	}
	return nil
}

func (a *appender) getSize() int64 { return a.bufferOffset + int64(len(a.buffer)) }

func (a *appender) appendRecord(appended Block) error {
	a.growBuffer(headerSize + len(appended.Data))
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

// growBuffer keeps the buffer aligned, which growth by append would not.
func (a *appender) growBuffer(byteCount int) {
	const maxCapacity = maxWriteSize + headerSize
	if required := min(len(a.buffer)+byteCount, maxCapacity); required > cap(a.buffer) {
		memory := make([]byte, min(2*required, maxCapacity)+pageSize)
		start := -uintptr(unsafe.Pointer(&memory[0])) % pageSize
		a.buffer = append(memory[start:start], a.buffer...)
	}
}

func (a *appender) flush() error {
	directStart, directEnd := (a.writtenLength+pageSize-1)&^(pageSize-1), len(a.buffer)&^(pageSize-1)
	if a.directFile != nil && directEnd-directStart >= minDirectWriteSize {
		if err := a.writeUpTo(a.file, directStart); err != nil {
			return err
		}
		if err := a.writeUpTo(a.directFile, directEnd); err != nil {
			return err
		}
	}
	if err := a.writeUpTo(a.file, len(a.buffer)); err != nil {
		return err
	}
	a.bufferOffset += int64(directEnd)
	a.writtenLength -= directEnd
	a.buffer = a.buffer[:a.writtenLength]
	return nil
}

func (a *appender) writeUpTo(file vfs.File, end int) (err error) {
	if end > a.writtenLength {
		_, err = file.WriteAt(a.buffer[a.writtenLength:end], a.bufferOffset+int64(a.writtenLength))
		a.writtenLength = end
	}
	return err
}

func (a *appender) sync() error {
	if a.shouldPreallocate && a.getSize() > a.allocatedSize {
		_ = a.file.Preallocate(a.allocatedSize, preallocationSize) // The write reports a lack of space.
		a.allocatedSize += preallocationSize
	}
	if err := a.flush(); err != nil {
		return err
	}
	return syncSegment(a.file)
}

// close returns the number of bytes that may have reached the file. It ignores errors, because
// every acknowledged record has been synced.
func (a *appender) close() int64 {
	a.file.Close()
	if a.directFile != nil {
		a.directFile.Close()
	}
	return a.getSize()
}

func syncSegment(file vfs.File) error {
	if fault.IsDefectEnabled(fault.SkipFsync) {
		return nil
	}
	return file.SyncData()
}
