package throttle

import (
	"slices"
	"time"
)

const (
	// idleBatchBytes is the size below which a batch admits background writes without delay.
	idleBatchBytes = 32 << 10
	// agingBytesPerSecond raises that size for a background write that waits.
	agingBytesPerSecond = 3 << 20
	// maxDeferral is the age at which a background write joins a batch of any size.
	maxDeferral = 250 * time.Millisecond
)

// QueuedWrite describes a write that waits for the disk.
type QueuedWrite struct {
	Size         int64
	IsBackground bool
	Age          time.Duration
}

// SelectWrites appends to batch the writes of queue that share the next fsync, and returns the rest
// of queue. It selects every foreground write. Background writes fill a batch up to a size that
// grows with their age, so they lengthen the short batches and not the long ones. After maxDeferral
// they take as many bytes as the foreground does. The rate limit bounds their average, and this
// ordering keeps them out of the latency tail.
func SelectWrites[Write any](batch, queue []Write, describe func(Write) QueuedWrite) (selected, deferred []Write) {
	var foregroundBytes, backgroundBytes int64
	queue = slices.DeleteFunc(queue, func(write Write) bool {
		queued := describe(write)
		if !queued.IsBackground {
			batch, foregroundBytes = append(batch, write), foregroundBytes+queued.Size
		}
		return !queued.IsBackground
	})
	queue = slices.DeleteFunc(queue, func(write Write) bool {
		queued := describe(write)
		isSelected := foregroundBytes+backgroundBytes < idleBatchBytes+int64(queued.Age.Seconds()*agingBytesPerSecond) ||
			(queued.Age >= maxDeferral && (foregroundBytes == 0 || backgroundBytes < foregroundBytes))
		if isSelected {
			batch, backgroundBytes = append(batch, write), backgroundBytes+queued.Size
		}
		return isSelected
	})
	return batch, queue
}
