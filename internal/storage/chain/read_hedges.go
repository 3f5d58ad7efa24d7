package chain

import (
	"time"

	"github.com/tessera-drive/tessera/internal/transport/rpc"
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
}

// isReadOverdue reports whether a node, and not the link, delays a large read that was sent on pool at startTime.
func isReadOverdue(queue *creditQueue, pool *rpc.Pool, startTime time.Time) bool {
	return queue.isOvertaken(startTime) || time.Since(startTime) >= minOverdueReadAge && !pool.IsReceiving(minOverdueReadAge)
}

// admitHedge reports whether a read of size bytes may ask another holder. The budget is not used while reads wait in queue for the link.
// The caller passes reservedBytes to finishHedge when that holder replies.
func (l *readHedgeLimiter) admitHedge(size uint32, isOverdue bool, queue *creditQueue) (reservedBytes int, isAdmitted bool) {
	switch {
	case size <= maxFreeHedgeSize || isOverdue:
		return 0, true
	case !queue.hasWaiters() && l.budget.tryAcquire(int(size)):
		return int(size), true
	}
	return 0, false
}

func (l *readHedgeLimiter) finishHedge(reservedBytes int) {
	if reservedBytes > 0 {
		l.budget.release(reservedBytes)
	}
}
