// Package blockcache lets all readers of a block at one gateway share one fetch and one buffer.
// Blocks are immutable, so an entry never becomes stale. The cache does no authorization.
//
// A reader holds a Lease, whose memory the reader accounts for. An entry without leases is idle, and is in one of
// two least-recently-used queues. Only entries that were requested more than once may fill the capacity, so one large
// download neither grows the process nor evicts a file that many devices read. See journal/shared-fetches.md.
package blockcache

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/growstack"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// Key is the bytes that one fetch reads.
type Key struct {
	Ref  block.Ref
	Span chain.Span
}

// NewBlockKey returns the key of all of ref.
func NewBlockKey(ref block.Ref) Key { return Key{Ref: ref, Span: chain.Span{End: ref.Size}} }

func (k Key) isWholeBlock() bool { return k == NewBlockKey(k.Ref) }

// Source is the part of *chain.Client that a Cache uses. The cache owns the results, and may pass them to bufferpool.Put.
type Source interface {
	ReadSpan(ctx context.Context, ref block.Ref, span chain.Span) ([]byte, error)
	ReadUnhashed(ctx context.Context, ref block.Ref) ([]byte, error)
}

// ErrWrongHash means that a block which was fetched for AcquireUnhashed has failed its SHA-256. Acquire fetches it again.
var ErrWrongHash = fmt.Errorf("%w: a copy passed the checksums of its pieces, but not its hash", chain.ErrUnavailable)

// Cache is safe for concurrent use.
type Cache struct {
	source                            Source
	getCapacity                       func() int64
	hitCount, missCount, fetchedBytes atomic.Int64

	mu struct {
		sync.Mutex
		entries        map[Key]*entry
		single, shared idleQueue
		// evictedKeys remembers the last entries of single, so that a late second reader makes them shared.
		evictedKeys *simplelru.LRU[Key, struct{}]
		// expiryTimer runs while an entry is idle.
		expiryTimer *time.Timer
	}
}

// New returns an empty cache. getCapacity bounds the idle entries, and is read whenever one is added.
func New(source Source, getCapacity func() int64) *Cache {
	cache := &Cache{source: source, getCapacity: getCapacity}
	cache.mu.entries = make(map[Key]*entry)
	cache.mu.evictedKeys, _ = simplelru.NewLRU[Key, struct{}](maxQueueLength, nil) // Only a size below 1 fails.
	return cache
}

// Lease keeps the bytes of one key in memory until Release.
type Lease struct {
	cache     *Cache
	entry     *entry
	needsHash bool
}

// Acquire does not block. It returns a lease on key, or on its whole block if that is in memory, and starts a fetch unless
// one has run or is running. The fetch has the values of ctx, and is cancelled only when its last lease is released.
func (c *Cache) Acquire(ctx context.Context, key Key) Lease { return c.acquire(ctx, key, false) }

// AcquireUnhashed is Acquire for a whole block whose recipient verifies the SHA-256.
func (c *Cache) AcquireUnhashed(ctx context.Context, ref block.Ref) Lease {
	return c.acquire(ctx, NewBlockKey(ref), true)
}

func (c *Cache) acquire(ctx context.Context, key Key, isUnhashed bool) Lease {
	c.mu.Lock()
	defer c.mu.Unlock()
	leased := c.mu.entries[key]
	if whole := c.mu.entries[NewBlockKey(key.Ref)]; whole != nil && whole.isFetched {
		leased = whole
	}
	if leased == nil {
		c.missCount.Add(1)
		leased = &entry{key: key, isUnhashed: isUnhashed, done: make(chan struct{}), isShared: c.mu.evictedKeys.Remove(key)}
		ctx, leased.cancelFetch = context.WithCancel(context.WithoutCancel(ctx))
		c.mu.entries[key] = leased
		go c.runFetch(ctx, leased)
	} else {
		c.hitCount.Add(1)
		if leased.leaseCount == 0 {
			c.getQueueLocked(leased).remove(leased)
		}
		leased.isShared = true
	}
	leased.leaseCount++
	return Lease{cache: c, entry: leased, needsHash: leased.isUnhashed && !isUnhashed && key.isWholeBlock()}
}

func (c *Cache) runFetch(ctx context.Context, fetched *entry) {
	defer close(fetched.done)
	growstack.Grow()
	if fetched.isUnhashed {
		fetched.data, fetched.err = c.source.ReadUnhashed(ctx, fetched.key.Ref)
	} else {
		fetched.data, fetched.err = c.source.ReadSpan(ctx, fetched.key.Ref, fetched.key.Span)
	}
	c.fetchedBytes.Add(int64(len(fetched.data)))
	c.mu.Lock()
	defer c.mu.Unlock()
	fetched.cancelFetch()
	if fetched.isFetched, fetched.cancelFetch = fetched.err == nil, nil; !fetched.isFetched {
		c.forgetLocked(fetched)
	}
}

// forgetLocked makes the next reader fetch again.
func (c *Cache) forgetLocked(forgotten *entry) {
	if c.mu.entries[forgotten.key] == forgotten {
		delete(c.mu.entries, forgotten.key)
	}
}

// Wait returns span of the block, which lies within the acquired key. The bytes are read-only, and valid until Release.
func (l Lease) Wait(ctx context.Context, span chain.Span) ([]byte, error) {
	select {
	case <-l.entry.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l.entry.err != nil {
		return nil, l.entry.err
	}
	if l.needsHash && !l.entry.matchesHash() {
		l.cache.mu.Lock()
		defer l.cache.mu.Unlock()
		l.cache.forgetLocked(l.entry)
		return nil, ErrWrongHash
	}
	return l.entry.data[span.Start-l.entry.key.Span.Start:][:span.GetLength()], nil
}

// PreventReuse keeps the bytes valid after Release, for a reader that cannot tell when it stops using them.
func (l Lease) PreventReuse() { l.entry.isReusePrevented.Store(true) }

// Release ends the lease. It must be called once.
func (l Lease) Release() {
	c, released, capacity := l.cache, l.entry, l.cache.getCapacity()
	c.mu.Lock()
	defer c.mu.Unlock()
	if released.leaseCount--; released.leaseCount > 0 {
		return
	}
	if released.isFetched {
		c.getQueueLocked(released).push(released)
		c.trimLocked(capacity)
	} else if released.cancelFetch != nil {
		released.cancelFetch()
		c.forgetLocked(released)
	}
}

func (c *Cache) evictLocked(queue *idleQueue) {
	evicted := queue.getOldest()
	queue.remove(evicted)
	c.forgetLocked(evicted)
	if !evicted.isShared {
		c.mu.evictedKeys.Add(evicted.key, struct{}{})
	}
	if !evicted.isReusePrevented.Load() {
		bufferpool.Put(evicted.data)
	}
}

// GetHitCount returns the number of reads served from memory or by another reader's fetch.
func (c *Cache) GetHitCount() int64 { return c.hitCount.Load() }

// GetMissCount returns the number of fetches.
func (c *Cache) GetMissCount() int64 { return c.missCount.Load() }

// GetFetchedBytes returns the sum of the lengths of all fetches.
func (c *Cache) GetFetchedBytes() int64 { return c.fetchedBytes.Load() }

// GetIdleBytes returns the memory of the entries without a lease.
func (c *Cache) GetIdleBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.single.byteCount + c.mu.shared.byteCount
}
