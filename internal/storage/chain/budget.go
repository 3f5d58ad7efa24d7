package chain

import "sync/atomic"

// requestOverhead is the memory that a request holds besides its payload, including the stack of a goroutine that waits for the disk.
const requestOverhead = 8 << 10

// byteBudget bounds the memory of requests in progress without blocking.
type byteBudget struct {
	limit int64
	used  atomic.Int64
}

func (b *byteBudget) tryAcquire(size int) bool {
	if b.used.Add(int64(size)+requestOverhead) > b.limit {
		b.release(size)
		return false
	}
	return true
}

func (b *byteBudget) release(size int) { b.used.Add(-int64(size) - requestOverhead) }
