package diskhealth

import (
	"slices"
	"sync"
	"time"
)

// callTracker records the start times of system calls in progress.
type callTracker struct {
	creationTime time.Time

	mutex sync.Mutex
	// startOffsets are relative to creationTime. There is at most one per thread.
	startOffsets []time.Duration
}

func (t *callTracker) startCall() time.Duration {
	offset := time.Since(t.creationTime)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startOffsets = append(t.startOffsets, offset)
	return offset
}

func (t *callTracker) finishCall(offset time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.startOffsets, offset)
	t.startOffsets = slices.Delete(t.startOffsets, index, index+1)
}

// getOldestCallAge returns 0 if no call is in progress.
func (t *callTracker) getOldestCallAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.startOffsets) == 0 {
		return 0
	}
	return time.Since(t.creationTime) - slices.Min(t.startOffsets)
}
