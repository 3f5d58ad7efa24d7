package blockcache

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/block"
)

const (
	// entryOverheadBytes approximates the memory of an entry apart from its data.
	entryOverheadBytes = 400
	// maxQueueLength keeps small blocks from filling the capacity. Collaborators read
	// them within a second of the commit, so older ones are rarely hit.
	maxQueueLength = 2048
	// maxSingleBytes bounds the idle entries that had one reader.
	maxSingleBytes = 128 << 20
	// maxIdleTime returns the memory of a burst, and bounds how long purged bytes stay in it.
	maxIdleTime = time.Minute
)

type entry struct {
	key              Key
	done             chan struct{} // closed once data and err are set
	data             []byte
	err              error
	isReusePrevented atomic.Bool
	// isUnhashed tells that data comes from ReadUnhashed. hashOnce sets hasRightHash.
	isUnhashed, hasRightHash bool
	hashOnce                 sync.Once

	// These fields are guarded by Cache.mu. cancelFetch is nil after the fetch.
	cancelFetch         context.CancelFunc
	leaseCount          int
	isFetched, isShared bool
	// element and releaseTime are set while the entry is idle.
	element     *list.Element
	releaseTime time.Time
}

func (e *entry) matchesHash() bool {
	e.hashOnce.Do(func() { e.hasRightHash = block.Sum(e.data) == e.key.Ref.Hash })
	return e.hasRightHash
}

func (e *entry) getMemorySize() int64 { return int64(cap(e.data)) + entryOverheadBytes }

// idleQueue holds entries in the order of their release.
type idleQueue struct {
	entries   list.List // of *entry
	byteCount int64
}

func (q *idleQueue) push(idle *entry) {
	idle.element, idle.releaseTime = q.entries.PushBack(idle), time.Now()
	q.byteCount += idle.getMemorySize()
}

func (q *idleQueue) remove(idle *entry) {
	q.entries.Remove(idle.element)
	q.byteCount -= idle.getMemorySize()
}

func (q *idleQueue) getOldest() *entry { return q.entries.Front().Value.(*entry) }

func (c *Cache) getQueueLocked(idle *entry) *idleQueue {
	if idle.isShared {
		return &c.mu.shared
	}
	return &c.mu.single
}

// findOldestQueueLocked returns the queue of the entry that has been idle for longest, or nil.
func (c *Cache) findOldestQueueLocked() *idleQueue {
	single, shared := &c.mu.single, &c.mu.shared
	switch {
	case single.entries.Len() == 0 && shared.entries.Len() == 0:
		return nil
	case single.entries.Len() == 0 || shared.entries.Len() > 0 && shared.getOldest().releaseTime.Before(single.getOldest().releaseTime):
		return shared
	}
	return single
}

// trimLocked evicts until every bound holds.
func (c *Cache) trimLocked(capacity int64) {
	single, shared := &c.mu.single, &c.mu.shared
	for single.byteCount > maxSingleBytes || single.entries.Len() > maxQueueLength {
		c.evictLocked(single)
	}
	for shared.entries.Len() > maxQueueLength {
		c.evictLocked(shared)
	}
	for single.byteCount+shared.byteCount > max(capacity, 0) {
		c.evictLocked(c.findOldestQueueLocked())
	}
	if c.mu.expiryTimer == nil && single.byteCount+shared.byteCount > 0 {
		c.mu.expiryTimer = time.AfterFunc(maxIdleTime, c.evictExpired)
	}
}

func (c *Cache) evictExpired() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for queue := c.findOldestQueueLocked(); queue != nil; queue = c.findOldestQueueLocked() {
		if remainingTime := maxIdleTime - time.Since(queue.getOldest().releaseTime); remainingTime > 0 {
			c.mu.expiryTimer.Reset(max(remainingTime, time.Second))
			return
		}
		c.evictLocked(queue)
	}
	c.mu.expiryTimer = nil
}
