package journal

import (
	"bytes"
	"hash/maphash"

	"github.com/tessera-drive/tessera/internal/multiraft/kv"
)

const (
	// A shard's cache has cacheSetCount*cacheWayCount slots of cacheSlotSize bytes: 16 MiB.
	cacheSetCount = 1 << 13
	cacheWayCount = 8
	cacheSlotSize = 256
)

// cacheSlot holds one key followed by its value.
type cacheSlot struct {
	keySize, valueSize uint8
	data               [cacheSlotSize - 2]byte
}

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
	seed     maphash.Seed
	useCount uint32
	sets     *[cacheSetCount]cacheSet
	// slots is indexed by way first, so that a small working set touches few memory pages.
	slots *[cacheWayCount][cacheSetCount]cacheSlot
}

func newCachedState() *cachedState {
	return &cachedState{seed: maphash.MakeSeed(), sets: new([cacheSetCount]cacheSet), slots: new([cacheWayCount][cacheSetCount]cacheSlot)}
}

// isCacheable excludes every key that DeleteRange is used on.
func isCacheable(key []byte) bool {
	return key[0] == prefixHead || key[0] == prefixMember || key[0] == prefixNode || key[0] == prefixLink
}

// findWay returns the way whose tag matches key or, if isMatch is false, the least recently used one.
func (c *cachedState) findWay(key []byte) (setIndex, way int, tag uint32, isMatch bool) {
	hash := maphash.Bytes(c.seed, key)
	setIndex, tag = int(hash%cacheSetCount), uint32(hash>>32)|1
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
		if slot := &c.slots[way][setIndex]; bytes.Equal(slot.data[:slot.keySize], key) {
			return bytes.Clone(slot.data[slot.keySize:][:slot.valueSize]), true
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
	setIndex, way, tag, isMatch := c.findWay(key)
	set, slot := &c.sets[setIndex], &c.slots[way][setIndex]
	if isPresent && len(key)+len(value) <= len(slot.data) {
		set.tags[way], set.lastUses[way] = tag, c.useCount
		slot.keySize = uint8(copy(slot.data[:], key))
		slot.valueSize = uint8(copy(slot.data[len(key):], value))
	} else if isMatch {
		set.tags[way] = 0
	}
}
