package chain

import (
	"sync"
	"time"
)

const (
	// Duplicates of reads up to maxFreeHedgeSize are not limited.
	maxFreeHedgeSize   = 256 << 10
	maxHedgedReadBytes = 20 << 20
	// minOverdueReadAge is the delay that readHedgeLimiter adds at most while other reads are fast.
	minOverdueReadAge = time.Second
)

// readHedgeLimiter keeps the duplicates of large reads from filling the client's own link, which delays all reads alike.
type readHedgeLimiter struct {
	budget byteBudget

	mutex sync.Mutex
	// peakLatency is the highest recent latency, observed at peakTime. The queues of the connections differ in length.
	peakLatency time.Duration
	peakTime    time.Time
}

func (l *readHedgeLimiter) recordLatency(size uint32, latency time.Duration) {
	if size <= maxFreeHedgeSize {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if latency > l.peakLatency || time.Since(l.peakTime) > minOverdueReadAge {
		l.peakLatency, l.peakTime = latency, time.Now()
	}
}

func (l *readHedgeLimiter) getOverdueAge() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(minOverdueReadAge, 2*l.peakLatency)
}

// admitHedge reports whether a read of size bytes that has waited for age may ask another holder. It always may
// in the second half of its timeout. The caller passes reservedBytes to finishHedge when that holder replies.
func (l *readHedgeLimiter) admitHedge(size uint32, age, remainingTime time.Duration) (reservedBytes int, isAdmitted bool) {
	switch {
	case size <= maxFreeHedgeSize || age >= min(l.getOverdueAge(), remainingTime):
		return 0, true
	case l.budget.tryAcquire(int(size)):
		return int(size), true
	}
	return 0, false
}

func (l *readHedgeLimiter) finishHedge(reservedBytes int) {
	if reservedBytes > 0 {
		l.budget.release(reservedBytes)
	}
}
