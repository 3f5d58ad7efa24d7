package segment

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/fault"
)

const (
	writeCategory vfs.DiskWriteCategory = "segment"
	// bufferedWriteSize bounds one write of gathered records, so that the kernel copies it from the CPU cache.
	bufferedWriteSize = 256 << 10
	// directWriteSize is one huge page, which the disk receives as one contiguous range.
	directWriteSize = 2 << 20
	// The offset, length and address of a direct write are multiples of directAlignment.
	directAlignment = 4 << 10
	// Space is allocated ahead in proportion to the file's size, so a node with little data reserves none.
	preallocationDivisor = 8
	minPreallocationSize = 1 << 20
)

// appender gathers records into large writes to one file.
//
// In aligned mode it bypasses the page cache. It then pads each write with zeros to whole pages, and
// the next write repeats the last partial page, as the kernel's writeback would.
type appender struct {
	file vfs.File
	// buffer holds the bytes that follow bufferOffset, which is aligned. The first writtenCount are in the file.
	buffer       []byte
	bufferOffset int64
	writtenCount int
	// fileSize includes padding.
	fileSize, allocatedSize int64
	// alignedMemory backs buffer in aligned mode, and is nil otherwise.
	alignedMemory []byte
	// isDirect is the state of the file's O_DIRECT flag.
	isDirect, isDirectUnsupported bool
	header                        [headerSize]byte
}

// open creates the file at path, replacing any that exists.
func (a *appender) open(filesystem vfs.FS, path string) error {
	file, err := filesystem.Create(path, writeCategory)
	*a = appender{file: file, buffer: a.buffer[:0]}
	return err
}

func (a *appender) getSize() int64 { return a.bufferOffset + int64(len(a.buffer)) }

// setAligned enters or leaves aligned mode between two batches. It stays out of it where direct writes are unsupported.
func (a *appender) setAligned(isAligned bool) {
	switch isAligned = isAligned && !a.isDirectUnsupported && a.file.Fd() != vfs.InvalidFd; {
	case isAligned && a.alignedMemory == nil:
		if a.alignedMemory = mapAlignedMemory(directWriteSize); a.alignedMemory != nil {
			a.buffer = append(a.alignedMemory[:0], a.buffer...)
		}
	case !isAligned && a.alignedMemory != nil:
		a.buffer = append([]byte(nil), a.buffer...)
		unmapAlignedMemory(a.alignedMemory)
		a.alignedMemory = nil
	}
}

func (a *appender) appendRecord(appended Block) error {
	for _, part := range [...][]byte{appendHeader(a.header[:0], appended.getHeader(), uint32(a.getSize())), appended.Data, appended.PieceTable} {
		if err := a.appendBytes(part); err != nil {
			return err
		}
	}
	return nil
}

func (a *appender) appendBytes(data []byte) error {
	if a.alignedMemory == nil && len(data) >= bufferedWriteSize {
		return a.appendWithoutCopy(data)
	}
	limit := max(bufferedWriteSize, len(a.alignedMemory))
	for len(data) > 0 {
		if len(a.buffer) == limit {
			if err := a.flush(); err != nil {
				return err
			}
		}
		byteCount := min(len(data), limit-len(a.buffer))
		a.buffer, data = append(a.buffer, data[:byteCount]...), data[byteCount:]
	}
	return nil
}

// appendWithoutCopy writes the whole pages of data from where they are, and buffers the rest.
func (a *appender) appendWithoutCopy(data []byte) error {
	start := -len(a.buffer) & (directAlignment - 1)
	end := start + (len(data)-start)&^(directAlignment-1)
	a.buffer = append(a.buffer, data[:start]...)
	a.preallocate(a.getSize() + int64(end-start))
	if err := a.flush(); err != nil {
		return err
	}
	err := a.writeAt(data[start:end], a.bufferOffset, false)
	a.bufferOffset += int64(end - start)
	a.buffer, a.fileSize = append(a.buffer, data[end:]...), max(a.fileSize, a.bufferOffset)
	return err
}

func (a *appender) preallocate(size int64) {
	if size > a.allocatedSize && size/preallocationDivisor >= minPreallocationSize {
		a.allocatedSize = size + size/preallocationDivisor
		_ = a.file.Preallocate(a.bufferOffset, a.allocatedSize-a.bufferOffset) // The write works without it.
	}
}

func (a *appender) flush() error {
	a.preallocate(a.getSize())
	data, offset := a.buffer[a.writtenCount:], a.bufferOffset+int64(a.writtenCount)
	if a.alignedMemory != nil {
		data, offset = a.buffer[:(len(a.buffer)+directAlignment-1)&^(directAlignment-1)], a.bufferOffset
		clear(data[len(a.buffer):])
	}
	// The first aligned write after an unaligned one is buffered, so that a direct write only ever replaces a whole page.
	err := a.writeAt(data, offset, a.alignedMemory != nil && a.fileSize%directAlignment == 0)
	a.fileSize = max(a.fileSize, offset+int64(len(data)))
	a.writtenCount = len(a.buffer) % directAlignment
	a.bufferOffset = a.getSize() - int64(a.writtenCount)
	a.buffer = append(a.buffer[:0], a.buffer[len(a.buffer)-a.writtenCount:]...)
	return err
}

func (a *appender) writeAt(data []byte, offset int64, isDirect bool) error {
	if isDirect = isDirect && !a.isDirectUnsupported; isDirect != a.isDirect {
		if err := setDirectIO(a.file, isDirect); err == nil {
			a.isDirect = isDirect
		} else if a.isDirectUnsupported = true; a.isDirect {
			return err
		}
	}
	_, err := a.file.WriteAt(data, offset)
	if isDirect && errors.Is(err, syscall.EINVAL) { // The filesystem requires a larger alignment.
		a.isDirectUnsupported = true
		return a.writeAt(data, offset, false)
	}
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
	if max(a.allocatedSize, a.fileSize) > a.getSize() {
		releasePreallocation(a.file, a.getSize())
	}
	a.setAligned(false)
	a.file.Close() // Every acknowledged record has been synced.
	return a.getSize()
}

func syncSegment(file vfs.File) error {
	if fault.IsDefectEnabled(fault.SkipFsync) {
		return nil
	}
	return file.SyncData()
}
