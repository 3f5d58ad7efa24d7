package throttle

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/workclass"
)

const (
	// The bulk writes of a batch take transferFactor times as long as an fsync alone, within these bounds.
	// That keeps the disk efficient, and bounds the time for which an interactive write waits behind them.
	transferFactor                   = 8
	minTransferTime, maxTransferTime = 16 * time.Millisecond, 64 * time.Millisecond
	minBulkBytes, maxBulkBytes       = 256 << 10, 16 << 20
	// bulkShareDivisor gives bulk writes a quarter of a disk that interactive writes saturate, or a seventh with large blocks.
	bulkShareDivisor = 3
	// The duration of a batch of up to smallBatchBytes is that of an fsync.
	smallBatchBytes = 64 << 10
	// After probeInterval larger batches, a probe with at most one bulk write measures the fsync, unless it exceeds maxProbeBytes.
	probeInterval, maxProbeBytes = 16, 2 << 20
	// maxGrowthFactor bounds the bulk limit in relation to recent batches, whose transfer time may be too short to measure.
	maxGrowthFactor = 4
	// batchWindow is the approximate number of recent batches that the means reflect.
	batchWindow = 8

	// idleBatchBytes is the size below which a batch admits background writes without delay.
	idleBatchBytes = 32 << 10
	// agingBytesPerSecond raises that size for a background write that waits.
	agingBytesPerSecond = 3 << 20
	// maxDeferral is the age at which a background write joins a batch of any size.
	maxDeferral = 250 * time.Millisecond
)

// QueuedWrite describes a write that waits for the disk.
type QueuedWrite struct {
	Size  int64
	Class workclass.Class
	Age   time.Duration
}

// WriteSelector is the policy of one disk's write queue. It has no clock, and is not safe for concurrent use.
// See journal/storage-credit.md.
type WriteSelector[Write any] struct {
	meanBytes, meanSeconds float64
	meanSyncDuration       time.Duration
	// unsampledCount is the number of batches since the last small batch or probe.
	unsampledCount int
	// wasBulkSkipped is set if the previous batch took none of the queued bulk writes.
	wasBulkSkipped bool
}

// RecordBatch reports that the disk wrote and synced byteCount bytes in duration.
func (s *WriteSelector[Write]) RecordBatch(byteCount int64, duration time.Duration) {
	s.meanBytes += (float64(byteCount) - s.meanBytes) / batchWindow
	s.meanSeconds += (duration.Seconds() - s.meanSeconds) / batchWindow
	switch {
	case s.isProbeDue():
		if s.unsampledCount = 0; byteCount <= maxProbeBytes {
			s.meanSyncDuration = min(duration, s.getMeanDuration())
		}
	case byteCount <= smallBatchBytes:
		s.unsampledCount = 0
		s.meanSyncDuration += (duration - s.meanSyncDuration) / batchWindow
	default:
		s.unsampledCount++
	}
}

func (s *WriteSelector[Write]) isProbeDue() bool { return s.unsampledCount >= probeInterval }

func (s *WriteSelector[Write]) getMeanDuration() time.Duration {
	return time.Duration(s.meanSeconds * float64(time.Second))
}

// EstimateBytes returns the bytes that the disk writes in duration with batches like the recent ones.
func (s *WriteSelector[Write]) EstimateBytes(duration time.Duration) int64 {
	return int64(s.meanBytes / max(s.meanSeconds, time.Microsecond.Seconds()) * duration.Seconds())
}

// Select appends to batch the writes of queue that share the next fsync, and returns the rest of queue.
//
//   - It takes every interactive write.
//   - Bulk writes follow in order, up to a size that the disk writes quickly. A larger one waits for
//     one batch, so that the interactive writes before it do not share its fsync.
//   - Background writes fill a batch up to a size that grows with their age, so they lengthen the short batches
//     and not the long ones. After maxDeferral they take as many bytes as the other classes do.
func (s *WriteSelector[Write]) Select(batch, queue []Write, describe func(Write) QueuedWrite) (selected, deferred []Write) {
	var takenBytes [workclass.Count]int64
	takeWrites := func(class workclass.Class, shouldTake func(QueuedWrite) bool) {
		queue = slices.DeleteFunc(queue, func(write Write) bool {
			queued := describe(write)
			isTaken := queued.Class == class && shouldTake(queued)
			if isTaken {
				batch, takenBytes[class] = append(batch, write), takenBytes[class]+queued.Size
			}
			return isTaken
		})
	}
	takeWrites(workclass.Interactive, func(QueuedWrite) bool { return true })

	bulkLimit := max(s.getBulkLimit(), takenBytes[workclass.Interactive]/bulkShareDivisor)
	isBulkDue, isBulkDeferred := s.wasBulkSkipped || takenBytes[workclass.Interactive] == 0, false
	takeWrites(workclass.Bulk, func(queued QueuedWrite) bool {
		if bulkBytes := takenBytes[workclass.Bulk]; bulkBytes > 0 {
			isBulkDeferred = isBulkDeferred || bulkBytes+queued.Size/2 > bulkLimit
		} else {
			isBulkDeferred = isBulkDeferred || queued.Size > bulkLimit && !isBulkDue
		}
		return !isBulkDeferred
	})
	s.wasBulkSkipped = isBulkDeferred && takenBytes[workclass.Bulk] == 0

	foregroundBytes := takenBytes[workclass.Interactive] + takenBytes[workclass.Bulk]
	takeWrites(workclass.Background, func(queued QueuedWrite) bool {
		backgroundBytes := takenBytes[workclass.Background]
		return foregroundBytes+backgroundBytes < idleBatchBytes+int64(queued.Age.Seconds()*agingBytesPerSecond) ||
			(queued.Age >= maxDeferral && (foregroundBytes == 0 || backgroundBytes < foregroundBytes))
	})
	return batch, queue
}

func (s *WriteSelector[Write]) getBulkLimit() int64 {
	if s.isProbeDue() {
		return 0
	}
	transferTime := min(max(transferFactor*s.meanSyncDuration, minTransferTime), maxTransferTime)
	meanDuration := max(s.getMeanDuration(), time.Microsecond)
	meanTransferTime := max(meanDuration-s.meanSyncDuration, min(meanDuration, transferTime/maxGrowthFactor))
	return min(max(int64(s.meanBytes*transferTime.Seconds()/meanTransferTime.Seconds()), minBulkBytes), maxBulkBytes)
}
