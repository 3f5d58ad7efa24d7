// Package nameindex finds the entries of a namespace by parts of their names.
//
// The index is a cache in the memory of the replica that answers. A search reads the segments that it lacks from its
// snapshot, and applies the journal to the others, so commits do no work for it and nothing of it is stored. It only
// proposes candidates, which the search verifies in the snapshot. journal/name-search.md has the measurements.
package nameindex

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// StartID is the endID of the first step of a search.
const StartID = math.MaxUint64

// indexOverheadBytes approximates the memory of an index without segments.
const indexOverheadBytes = 512

// Key identifies one journal. The same seq names other entries in another history.
type Key struct {
	HistoryID string
	Namespace uint64
}

// Cache holds the indexes of the most recently searched namespaces. It is safe for concurrent use.
type Cache struct {
	capacityBytes int64

	mutex     sync.Mutex
	entries   *simplelru.LRU[Key, *cacheEntry]
	sizeBytes int64
}

type cacheEntry struct {
	index index
	// chargedBytes is this entry's part of Cache.sizeBytes, and is guarded by Cache.mutex.
	chargedBytes int64
}

// NewCache returns a cache that holds at most capacityBytes between steps. A smaller one gives the same results more slowly.
func NewCache(capacityBytes int64) *Cache {
	entries, _ := simplelru.NewLRU[Key, *cacheEntry](math.MaxInt, nil) // It fails only for a size below 1.
	return &Cache{capacityBytes: capacityBytes, entries: entries}
}

// GetSize returns the memory of the cached indexes in bytes.
func (c *Cache) GetSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes
}

// Search runs one step of bounded cost. It passes up to limit matches with file IDs below endID to source.AddMatch, in
// descending order, and returns the endID of the next step, or 0 if the search is complete. The result is valid only
// if source.Err is nil afterwards.
func (c *Cache) Search(key Key, source Source, pattern Pattern, endID uint64, limit int) uint64 {
	entry := c.getEntry(key)
	entry.index.mutex.Lock()
	defer entry.index.mutex.Unlock()
	defer c.updateSize(key, entry)
	current := step{index: &entry.index, source: source, pattern: pattern, capacityBytes: c.capacityBytes - indexOverheadBytes}
	if !current.applyJournal() {
		return endID
	}
	return current.findMatches(source.FindEndID(endID), limit)
}

func (c *Cache) getEntry(key Key) *cacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isCached := c.entries.Get(key)
	if !isCached {
		entry = &cacheEntry{index: index{segments: map[uint64]*segment{}}}
		c.entries.Add(key, entry)
	}
	return entry
}

// updateSize requires the mutex of entry.index. It evicts the least recently searched namespaces.
func (c *Cache) updateSize(key Key, entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, _ := c.entries.Get(key); cached != entry {
		return
	}
	sizeBytes := indexOverheadBytes + entry.index.sizeBytes
	c.sizeBytes, entry.chargedBytes = c.sizeBytes+sizeBytes-entry.chargedBytes, sizeBytes
	for c.sizeBytes > c.capacityBytes {
		_, evicted, _ := c.entries.RemoveOldest()
		c.sizeBytes -= evicted.chargedBytes
	}
}
