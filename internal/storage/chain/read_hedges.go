package chain

import (
	"sync/atomic"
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
	budget      byteBudget
	lastLatency atomic.Int64
}

func (l *readHedgeLimiter) recordLatency(size uint32, latency time.Duration) {
	if size > maxFreeHedgeSize {
		l.lastLatency.Store(int64(latency))
	}
}

// admitHedge reports whether a read of size bytes that has waited for age may ask another holder.
// The caller passes reservedBytes to finishHedge when that holder replies.
func (l *readHedgeLimiter) admitHedge(size uint32, age time.Duration) (reservedBytes int, isAdmitted bool) {
	switch {
	case size <= maxFreeHedgeSize || age >= max(minOverdueReadAge, 2*time.Duration(l.lastLatency.Load())):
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
