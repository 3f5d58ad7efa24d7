package files

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

const (
	// The bytes in progress are limited to those completed within writeLimitInterval, which holds their latency near it.
	writeLimitInterval = 500 * time.Millisecond
	// writeLimitHistory intervals are averaged, because a saturated disk completes writes in bursts.
	writeLimitHistory = 4
	minWriteLimit     = 8 << 20
	writeWaitTimeout  = time.Second
)

// writeLimiter keeps the backlog of saturated disks in the gateway, where a save can still be deferred. In the queue of
// a storage node it would be written after its device has stopped waiting. See journal/save-cpu.md.
type writeLimiter struct {
	budget *admission.Budget

	mutex       sync.Mutex
	intervalEnd time.Time
	// completedBytes is indexed by age in intervals. The first interval is in progress.
	completedBytes [1 + writeLimitHistory]int64
}

func newWriteLimiter() *writeLimiter {
	limiter := &writeLimiter{}
	limiter.budget = admission.NewBudget(func() int64 { return limiter.addCompletedBytes(0) })
	return limiter
}

// addCompletedBytes returns the current limit.
func (l *writeLimiter) addCompletedBytes(byteCount int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.intervalEnd) > writeLimitHistory*writeLimitInterval {
		clear(l.completedBytes[:])
		l.intervalEnd = now
	}
	for ; !now.Before(l.intervalEnd); l.intervalEnd = l.intervalEnd.Add(writeLimitInterval) {
		copy(l.completedBytes[1:], l.completedBytes[:])
		l.completedBytes[0] = 0
	}
	l.completedBytes[0] += byteCount
	var totalBytes int64
	for _, intervalBytes := range l.completedBytes {
		totalBytes += intervalBytes
	}
	return max(minWriteLimit, totalBytes/int64(len(l.completedBytes)))
}

// runWrite calls write, which stores size bytes for user, or returns admission.ErrOverloaded.
func (l *writeLimiter) runWrite(ctx context.Context, user string, size int64, write func() error) error {
	if !l.budget.Acquire(ctx, user, size, writeWaitTimeout) {
		return admission.ErrOverloaded
	}
	defer l.budget.Release(user, size)
	err := write()
	if err == nil {
		l.addCompletedBytes(size)
	}
	return err
}
