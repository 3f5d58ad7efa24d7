package localfs

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// ErrExceedsSize means that a file has bytes beyond the size that its volume reports. Some FUSE volumes know a size only after a read.
var ErrExceedsSize = errors.New("has more bytes than its volume reports")

// CheckEnd returns ErrExceedsSize if file has a byte at offset size.
func CheckEnd(file io.ReaderAt, size int64) error {
	count, err := file.ReadAt(make([]byte, 1), size)
	if count > 0 {
		return fmt.Errorf("%w, which is %d", ErrExceedsSize, size)
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// SourceFile is a regular file that is open for reading. Both File and *os.File are one.
type SourceFile interface {
	io.ReaderAt
	Sync() error
}

// ReadGuard detects what the size and timestamps of a file hide from a command that reads it once: bytes beyond the size,
// and writes through a shared mapping. The caller also compares the timestamps from before NewReadGuard with those after CheckContent.
type ReadGuard struct {
	file SourceFile
	size int64
	// checksum is set if a write through a mapping would not change the timestamps.
	checksum *uint32
}

// NewReadGuard precedes the first read of file, whose reported size is size.
func NewReadGuard(file SourceFile, size int64) (ReadGuard, error) {
	guard := ReadGuard{file: file, size: size}
	needsWriteback, needsChecksum := probeMappedWrites(file)
	if needsWriteback { // Writeback protects mapped pages again, so that the next write through a mapping sets the mtime.
		if err := file.Sync(); err != nil && !IsSyncUnsupported(err) {
			return guard, err
		}
	}
	if !needsChecksum {
		return guard, nil
	}
	checksum, err := guard.computeChecksum()
	guard.checksum = &checksum
	return guard, err
}

func (g ReadGuard) computeChecksum() (uint32, error) {
	hash := crc32.NewIEEE()
	_, err := io.Copy(hash, io.NewSectionReader(g.file, 0, g.size))
	return hash.Sum32(), err
}

// CheckContent follows the last read. It returns ErrChanged or ErrExceedsSize unless the first size bytes were the whole file throughout.
func (g ReadGuard) CheckContent() error {
	if g.checksum != nil {
		if checksum, err := g.computeChecksum(); err != nil {
			return err
		} else if checksum != *g.checksum {
			return ErrChanged
		}
	}
	return CheckEnd(g.file, g.size)
}
