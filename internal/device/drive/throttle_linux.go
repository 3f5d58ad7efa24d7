package drive

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

const (
	// No write waits while it leaves the reserve free, which is 1/reserveDivisor of the volume and at most maxReserveSize.
	maxReserveSize, reserveDivisor = 2 << 30, 4
	// engineReserveSize is the free space that the engines need for their state and for stubs.
	engineReserveSize = 16 << 20
	// maxAllowanceSize is written between two reads of the free space.
	maxAllowanceSize = 16 << 20
	// minAllocationSize is what the smallest write may take of the volume.
	minAllocationSize    = 4 << 10
	throttlePollInterval = 20 * time.Millisecond
	// After stallTimeout without progress, writes use the remaining space until a measurement, one per stallTimeout, finds bytes freed, or space suffices.
	stallTimeout = 30 * time.Second
)

// writeThrottle slows writes to the rate of the uploads while the volume is nearly full of files that can be uploaded and evicted.
// It only delays writes: the engines decide what is evicted, and the volume reports ENOSPC. See journal/drive-speed.md.
type writeThrottle struct {
	getDiskUsage func() (vfs.DiskUsage, error)
	// measureSpace returns an error if an engine has not answered in time.
	measureSpace func(ctx context.Context) (engine.ReclaimableSpace, error)
	// onWait follows the change of isWaiting to true.
	onWait       func()
	stallTimeout time.Duration

	// allowance is the number of bytes that may be written without a check.
	allowance atomic.Int64
	isWaiting atomic.Bool
	// semaphore has the capacity 1, and guards the remaining fields.
	semaphore chan struct{}
	// measuredBytes were reclaimable at measurementTime. writtenBytes is an upper bound of the writes since then.
	measuredBytes, writtenBytes int64
	measurementTime             time.Time
	isStalled                   bool
}

func newWriteThrottle(directory string, measureSpace func(context.Context) (engine.ReclaimableSpace, error), onWait func()) *writeThrottle {
	return &writeThrottle{
		getDiskUsage: func() (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(directory) },
		measureSpace: measureSpace, onWait: onWait, stallTimeout: stallTimeout, semaphore: make(chan struct{}, 1),
		writtenBytes: maxReserveSize, // An earlier run may have left files.
	}
}

// waitForSpace precedes a write of size bytes. It fails only if ctx ends.
func (t *writeThrottle) waitForSpace(ctx context.Context, size int64) error {
	if size = max(size, minAllocationSize); t.allowance.Add(-size) >= 0 {
		return nil
	}
	select {
	case t.semaphore <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { <-t.semaphore }()
	defer t.isWaiting.Store(false)
	progressTime := time.Now()
	for isMeasured := false; ; isMeasured = true {
		if spareBytes := t.computeSpareBytes(size); spareBytes >= 0 || t.isStalled && time.Since(t.measurementTime) < t.stallTimeout {
			allowance := min(max(0, spareBytes/2), maxAllowanceSize)
			t.allowance.Store(allowance)
			t.writtenBytes, t.isStalled = t.writtenBytes+size+allowance, t.isStalled && spareBytes < 0
			return nil
		}
		if isMeasured {
			if !t.isWaiting.Swap(true) {
				t.onWait()
			}
			if err := wait.Sleep(ctx, throttlePollInterval); err != nil {
				return err
			}
		}
		if t.updateMeasurement(ctx) {
			progressTime = time.Now()
		}
		t.isStalled = t.isStalled || time.Since(progressTime) >= t.stallTimeout
	}
}

// computeSpareBytes returns the bytes that may follow a write of size bytes. It is negative if that write must wait.
// A volume that other programs have filled delays nothing until the reclaimable bytes exceed the free ones.
func (t *writeThrottle) computeSpareBytes(size int64) int64 {
	usage, err := t.getDiskUsage()
	reclaimableBytes := t.measuredBytes + t.writtenBytes
	if err != nil || reclaimableBytes == 0 { // The write reports a full volume.
		return 0
	}
	return int64(usage.AvailBytes) - size - min(maxReserveSize, int64(usage.TotalBytes/reserveDivisor), max(engineReserveSize, reclaimableBytes))
}

// updateMeasurement reports whether space is being freed.
func (t *writeThrottle) updateMeasurement(ctx context.Context) (isProgressing bool) {
	space, err := t.measureSpace(ctx)
	if t.measurementTime = time.Now(); err != nil {
		return false
	}
	hasShrunk := space.ByteCount < t.measuredBytes
	t.measuredBytes, t.writtenBytes, t.isStalled = space.ByteCount, 0, t.isStalled && !hasShrunk
	return hasShrunk || space.IsProgressing
}
