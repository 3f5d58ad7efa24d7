// Package blockcache keeps recently read blocks in memory and lets concurrent
// readers of one block share one fetch. Blocks are immutable, so an entry never
// becomes stale. The cache does no authorization.
package blockcache

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/block"
)

const (
	// entryOverheadBytes approximates the memory of an entry apart from its data.
	entryOverheadBytes = 320
	// maxEntryCount keeps small blocks from filling the capacity. Collaborators read
	// them within a second of the commit, so older ones are rarely hit.
	maxEntryCount = 2048
)

// FetchFunc reads a verified block from storage.
type FetchFunc func(ctx context.Context, ref block.Ref) ([]byte, error)

type entry struct {
	ref     block.Ref
	done    chan struct{} // closed once data and err are set
	data    []byte
	err     error
	element *list.Element // nil during the fetch
	// isAbandoned reports that the fetching reader was cancelled, so a waiting one takes over.
	isAbandoned bool
}

// Cache is a least-recently-used cache with a capacity in bytes.
type Cache struct {
	fetch               FetchFunc
	getCapacity         func() int64
	hitCount, missCount atomic.Int64

	mu struct {
		sync.Mutex
		entries   map[block.Ref]*entry
		order     list.List // of *entry, least recently used first
		usedBytes int64
	}
}

// New returns an empty cache. getCapacity is read at each insertion.
func New(fetch FetchFunc, getCapacity func() int64) *Cache {
	cache := &Cache{fetch: fetch, getCapacity: getCapacity}
	cache.mu.entries = make(map[block.Ref]*entry)
	return cache
}

// Read returns the block's bytes, which the caller must not modify.
func (c *Cache) Read(ctx context.Context, ref block.Ref) ([]byte, error) {
	for {
		cached, isNew := c.findOrInsert(ref)
		if isNew {
			c.missCount.Add(1)
			cached.data, cached.err = c.fetch(ctx, ref)
			cached.isAbandoned = cached.err != nil && ctx.Err() != nil
			c.completeFetch(cached)
			return cached.data, cached.err
		}
		select {
		case <-cached.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !cached.isAbandoned {
			c.hitCount.Add(1)
			return cached.data, cached.err
		}
	}
}

// Find returns the block's bytes if they are in memory, and otherwise nil.
func (c *Cache) Find(ref block.Ref) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.mu.entries[ref]
	if cached == nil || cached.element == nil {
		return nil
	}
	c.hitCount.Add(1)
	c.mu.order.MoveToBack(cached.element)
	return cached.data
}

// GetHitCount returns the number of reads served from memory or by another reader's fetch.
func (c *Cache) GetHitCount() int64 { return c.hitCount.Load() }

// GetMissCount returns the number of fetches.
func (c *Cache) GetMissCount() int64 { return c.missCount.Load() }

func (c *Cache) findOrInsert(ref block.Ref) (cached *entry, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached = c.mu.entries[ref]; cached == nil {
		cached = &entry{ref: ref, done: make(chan struct{})}
		c.mu.entries[ref] = cached
		return cached, true
	}
	if cached.element != nil {
		c.mu.order.MoveToBack(cached.element)
	}
	return cached, false
}

func (c *Cache) completeFetch(fetched *entry) {
	defer close(fetched.done)
	capacity := c.getCapacity()
	c.mu.Lock()
	defer c.mu.Unlock()
	if fetched.err != nil {
		delete(c.mu.entries, fetched.ref)
		return
	}
	fetched.element = c.mu.order.PushBack(fetched)
	c.mu.usedBytes += int64(fetched.ref.Size) + entryOverheadBytes
	for c.mu.usedBytes > max(capacity, 0) || c.mu.order.Len() > maxEntryCount {
		evicted := c.mu.order.Remove(c.mu.order.Front()).(*entry)
		delete(c.mu.entries, evicted.ref)
		c.mu.usedBytes -= int64(evicted.ref.Size) + entryOverheadBytes
	}
}
