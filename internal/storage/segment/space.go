package segment

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnmeasuredBytes may be written between two measurements of the free space.
const maxUnmeasuredBytes = 4 << 20

// spaceMonitor keeps reservedBytes of the disk free, so that compaction can run on a full node.
type spaceMonitor struct {
	filesystem    vfs.FS
	directory     string
	reservedBytes int64

	// allowance is the number of bytes that may be written before the next measurement.
	allowance atomic.Int64
	// refusedBytes is the size of the last refused write, or 0 after an admitted one.
	refusedBytes atomic.Int64
}

// measure returns the free space beyond the reserve, if the filesystem reports it.
func (m *spaceMonitor) measure() (availableBytes int64, isKnown bool) {
	usage, err := m.filesystem.GetDiskUsage(m.directory)
	if err != nil || usage.TotalBytes == 0 {
		m.allowance.Store(maxUnmeasuredBytes)
		return 0, false
	}
	availableBytes = max(int64(usage.AvailBytes)-m.reservedBytes, 0)
	m.allowance.Store(min(availableBytes, maxUnmeasuredBytes))
	return availableBytes, true
}

// admit returns ErrFull if writing size bytes, after unwrittenBytes that were already admitted, would use the reserve.
func (m *spaceMonitor) admit(size, unwrittenBytes int64) error {
	if m.allowance.Add(-size) < 0 {
		if availableBytes, isKnown := m.measure(); isKnown && availableBytes < size+unwrittenBytes {
			m.allowance.Store(0)
			m.refusedBytes.Store(size)
			return fmt.Errorf("%w: write needs %d bytes, and %d are available beyond the reserve of %d", ErrFull, size, availableBytes, m.reservedBytes)
		}
		m.allowance.Add(-size - unwrittenBytes)
	}
	m.refusedBytes.Store(0)
	return nil
}

func (m *spaceMonitor) getStatus() (availableBytes int64, isFull bool) {
	availableBytes, isKnown := m.measure()
	return availableBytes, isKnown && availableBytes < max(m.refusedBytes.Load(), 1)
}
