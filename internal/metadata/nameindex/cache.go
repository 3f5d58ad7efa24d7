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

const (
	// indexOverheadBytes approximates the memory of an index without segments.
	indexOverheadBytes = 512
	// An index of fewer than minLargeSegmentCount segments is rebuilt in less than 100 ms.
	minLargeSegmentCount = 16
)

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
	c.runStep(key, c.getEntry(key), source, func(current *step) { endID = current.findMatches(pattern, source.FindEndID(endID), limit) })
	return endID
}

// Refresh runs one step that prepares a cached index for the next search: it applies the journal, and reads the absent
// segments below endID while the cache has spare capacity. It returns the endID of the next step, or 0 after the last.
// isLarge reports that the index is cached, and that a search could not rebuild it quickly.
func (c *Cache) Refresh(key Key, source Source, endID uint64) (nextEndID uint64, isLarge bool) {
	c.mutex.Lock()
	entry, isCached := c.entries.Peek(key)
	hasSpareCapacity := c.sizeBytes < c.capacityBytes-c.capacityBytes/8
	c.mutex.Unlock()
	if !isCached {
		return 0, false
	}
	c.runStep(key, entry, source, func(current *step) {
		if !hasSpareCapacity {
			endID = 0
		}
		for endID = source.FindEndID(endID); endID > 0 && current.hasBudget(); {
			endID = current.loadSegment(getFirstID(endID - 1)).nextEndID
		}
		isLarge = len(current.segments) >= minLargeSegmentCount
	})
	return endID, isLarge
}

// runStep calls run unless the step ends before the index has reached the seq of source.
func (c *Cache) runStep(key Key, entry *cacheEntry, source Source, run func(*step)) {
	entry.index.mutex.Lock()
	defer entry.index.mutex.Unlock()
	defer c.updateSize(key, entry)
	if current := (step{index: &entry.index, source: source, capacityBytes: c.capacityBytes - indexOverheadBytes}); current.applyJournal() {
		run(&current)
	}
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
	if cached, _ := c.entries.Peek(key); cached != entry {
		return
	}
	sizeBytes := indexOverheadBytes + entry.index.sizeBytes
	c.sizeBytes, entry.chargedBytes = c.sizeBytes+sizeBytes-entry.chargedBytes, sizeBytes
	for c.sizeBytes > c.capacityBytes {
		_, evicted, _ := c.entries.RemoveOldest()
		c.sizeBytes -= evicted.chargedBytes
	}
}
