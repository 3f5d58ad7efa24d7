package segment

import (
	"errors"
	"fmt"
	"io"
	"syscall"
)

const (
	// sectorSize is the unit in which a read through the page cache fails.
	sectorSize = 4 << 10
	// maxUnreadableSectors bounds the failed reads of one scan, each of which can take seconds.
	maxUnreadableSectors = 64
)

// sectorReader substitutes zeros for sectors whose read fails with EIO, so that a scan skips
// their records like any other damage.
type sectorReader struct {
	file     io.ReaderAt
	fileSize int64
	// isUnreadable is keyed by sector index.
	isUnreadable map[int64]bool
}

// ReadAt implements io.ReaderAt. It fails if more than maxUnreadableSectors are unreadable.
func (r *sectorReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if byteCount, err := r.file.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
		return byteCount, err
	}
	length := int(min(int64(len(buffer)), max(r.fileSize-offset, 0)))
	for start := 0; start < length; {
		position := offset + int64(start)
		end := min(start+sectorSize-int(position%sectorSize), length)
		if err := r.readSector(buffer[start:end], position); err != nil {
			return start, err
		}
		start = end
	}
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}

// readSector fills buffer from offset. The range must lie within one sector.
func (r *sectorReader) readSector(buffer []byte, offset int64) error {
	if index := offset / sectorSize; !r.isUnreadable[index] {
		_, err := r.file.ReadAt(buffer, offset)
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		if len(r.isUnreadable) == maxUnreadableSectors {
			return fmt.Errorf("more than %d sectors are unreadable: %w", maxUnreadableSectors, err)
		}
		r.isUnreadable[index] = true
	}
	clear(buffer)
	return nil
}
