package journal

import (
	"bytes"
	"hash/maphash"

	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

const (
	// A shard's cache grows with its working set, from 16 KiB to 16 MiB.
	minCacheSetCount  = 1 << 3
	maxCacheSetCount  = 1 << 13
	cacheGrowthFactor = 4
	cacheWayCount     = 8
	cacheSlotSize     = 256
)

// cacheSlot holds one key followed by its value.
type cacheSlot struct {
	keySize, valueSize uint8
	data               [cacheSlotSize - 2]byte
}

func (s *cacheSlot) getKey() []byte { return s.data[:s.keySize] }

func (s *cacheSlot) getValue() []byte { return s.data[s.keySize:][:s.valueSize] }

// cacheSet indexes the slots that a key may occupy. It fills one CPU cache line.
type cacheSet struct {
	// tags holds hash bits of each slot's key, or 0 for an empty slot.
	tags     [cacheWayCount]uint32
	lastUses [cacheWayCount]uint32
}

// cachedState is a write-through cache of the current records that most commits
// read. It is set-associative and has no pointers, so it adds no work for the
// garbage collector. journal/namespace-apply-cost.md has the measurements.
type cachedState struct {
	kv.ReadWriter
	seed          maphash.Seed
	useCount      uint32
	evictionCount int
	sets          []cacheSet
	slots         [][cacheWayCount]cacheSlot
}

func newCachedState() *cachedState {
	cache := &cachedState{seed: maphash.MakeSeed()}
	cache.resizeCache(minCacheSetCount)
	return cache
}

// resizeCache keeps the cached records. setCount is a power of two that is at least the current count.
func (c *cachedState) resizeCache(setCount int) {
	oldSets, oldSlots := c.sets, c.slots
	c.sets, c.slots, c.evictionCount = make([]cacheSet, setCount), make([][cacheWayCount]cacheSlot, setCount), 0
	for setIndex := range oldSets {
		for way, tag := range oldSets[setIndex].tags {
			if slot := &oldSlots[setIndex][way]; tag != 0 {
				c.updateSlot(slot.getKey(), slot.getValue(), true)
			}
		}
	}
}

// isCacheable excludes every key that DeleteRange is used on.
func isCacheable(key []byte) bool {
	return key[0] == prefixHead || key[0] == prefixMember || key[0] == prefixNode || key[0] == prefixLink
}

// findWay returns the way whose tag matches key or, if isMatch is false, the least recently used one.
func (c *cachedState) findWay(key []byte) (setIndex, way int, tag uint32, isMatch bool) {
	hash := maphash.Bytes(c.seed, key)
	setIndex, tag = int(hash)&(len(c.sets)-1), uint32(hash>>32)|1
	set := &c.sets[setIndex]
	c.useCount++
	for candidate, candidateTag := range set.tags {
		if candidateTag == tag {
			set.lastUses[candidate] = c.useCount
			return setIndex, candidate, tag, true
		}
		if set.tags[way] != 0 && (candidateTag == 0 || c.useCount-set.lastUses[candidate] > c.useCount-set.lastUses[way]) {
			way = candidate
		}
	}
	return setIndex, way, tag, false
}

// Get implements kv.Reader.
func (c *cachedState) Get(key []byte) ([]byte, bool) {
	if !isCacheable(key) {
		return c.ReadWriter.Get(key)
	}
	if setIndex, way, _, isMatch := c.findWay(key); isMatch {
		if slot := &c.slots[setIndex][way]; bytes.Equal(slot.getKey(), key) {
			return bytes.Clone(slot.getValue()), true
		}
	}
	value, found := c.ReadWriter.Get(key)
	if found {
		c.updateSlot(key, value, true)
	}
	return value, found
}

// Set implements kv.Writer.
func (c *cachedState) Set(key, value []byte) {
	c.ReadWriter.Set(key, value)
	c.updateSlot(key, value, true)
}

// Delete implements kv.Writer.
func (c *cachedState) Delete(key []byte) {
	c.ReadWriter.Delete(key)
	c.updateSlot(key, nil, false)
}

func (c *cachedState) updateSlot(key, value []byte, isPresent bool) {
	if !isCacheable(key) {
		return
	}
	if len(c.sets) < maxCacheSetCount && c.evictionCount > len(c.sets)/2 {
		c.resizeCache(cacheGrowthFactor * len(c.sets))
	}
	setIndex, way, tag, isMatch := c.findWay(key)
	set, slot := &c.sets[setIndex], &c.slots[setIndex][way]
	if isPresent && len(key)+len(value) <= len(slot.data) {
		if !isMatch && set.tags[way] != 0 {
			c.evictionCount++
		}
		set.tags[way], set.lastUses[way] = tag, c.useCount
		slot.keySize = uint8(copy(slot.data[:], key))
		slot.valueSize = uint8(copy(slot.data[len(key):], value))
	} else if isMatch {
		set.tags[way] = 0
	}
}
