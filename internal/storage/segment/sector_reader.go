package segment

import (
	"errors"
	"io"
	"sort"
	"syscall"
)

const (
	// sectorSize is the unit in which a read through the page cache fails.
	sectorSize = 4 << 10
	// A failed read can take seconds. After this many unreadable sectors, a scan searches for the end
	// of each further run of them instead of trying every sector.
	maxSingleSectorFailures = 64
)

// sectorReader substitutes zeros for sectors whose read fails with EIO, so that a scan skips
// their records like any other damage.
type sectorReader struct {
	file     io.ReaderAt
	fileSize int64
	// isUnreadable is keyed by sector index.
	isUnreadable map[int64]bool
}

// ReadAt implements io.ReaderAt.
func (r *sectorReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if !r.isUnreadable[offset/sectorSize] {
		if byteCount, err := r.file.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
			return byteCount, err
		}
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
		if _, err := r.file.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
			return err
		}
		end := index + 1
		if len(r.isUnreadable) >= maxSingleSectorFailures {
			end = r.findRunEnd(index)
		}
		for ; index < end; index++ {
			r.isUnreadable[index] = true
		}
	}
	clear(buffer)
	return nil
}

// findRunEnd returns the index after the run of unreadable sectors that contains last, by exponential search.
func (r *sectorReader) findRunEnd(last int64) int64 {
	isAfterRun := func(index int64) bool {
		if index*sectorSize >= r.fileSize {
			return true
		}
		_, err := r.file.ReadAt(make([]byte, 1), index*sectorSize)
		return !errors.Is(err, syscall.EIO)
	}
	step := int64(1)
	for ; !isAfterRun(last + step); step *= 2 {
		last += step
	}
	return last + 1 + int64(sort.Search(int(step-1), func(distance int) bool { return isAfterRun(last + 1 + int64(distance)) }))
}
