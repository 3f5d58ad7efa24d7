package segment

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

// readUncachedAt is readAt from the device. It prefers a direct read, because the eviction of a
// range skips the partly covered folios, and that of a whole segment slows down its readers.
func (s *fileSet) readUncachedAt(buffer []byte, position location) error {
	err := s.useReader(position.segmentID, true, func(file vfs.File) error { return readDirectAt(file, buffer, int64(position.offset)) })
	if err == nil {
		return nil
	}
	// After an I/O error, this keeps a later cached read from making the record count as a copy again.
	s.evictPages(position.segmentID, 0, 0)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return s.readAt(buffer, position)
	}
	return err
}

func enableDirectReads(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil // A file in memory has no cache to bypass.
	}
	return setDirectIO(file, true)
}

// readDirectAt fails with EINVAL if file allows no direct reads at multiples of sectorSize.
func readDirectAt(file vfs.File, buffer []byte, offset int64) error {
	prefixSize := int(offset % sectorSize)
	alignedSize := (prefixSize + len(buffer) + sectorSize - 1) / sectorSize * sectorSize
	memory := bufferpool.Get(alignedSize + sectorSize)
	defer bufferpool.Put(memory)
	aligned := memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%sectorSize:][:alignedSize]
	// The last sector of a file may be partial, so only a count that does not cover buffer is an error.
	if byteCount, err := file.ReadAt(aligned, offset-int64(prefixSize)); byteCount < prefixSize+len(buffer) {
		return err
	}
	copy(buffer, aligned[prefixSize:])
	return nil
}
