package journal

import (
	"bytes"
	"hash/maphash"
	"math"

	"github.com/tessera-drive/tessera/internal/raft/kv"
)

const (
	// A shard's cache grows with its keys, up to 16 MiB and 65,536 records.
	cachePageSize  = 32 << 10
	cachePageCount = 512
	cacheSetCount  = 1 << 13
	cacheWayCount  = 8
	// maxCacheAge is the distance from the end of the log up to which a record's page is retained.
	maxCacheAge = (cachePageCount - 1) * cachePageSize
	// A record is its key size (1), value size (1), value capacity (1), key and value.
	cacheHeaderSize = 3
	// cacheSpareBytes lets a value grow a little without moving.
	cacheSpareBytes = 8
)

// cacheSet locates the records whose keys hash to it. It fills one CPU cache line.
type cacheSet struct {
	// tags holds hash bits of each record's key, or 0 for an empty way.
	tags    [cacheWayCount]uint32
	offsets [cacheWayCount]uint32
}

// cachedState is a write-through cache of the current records that most commits read.
// It appends new records to a circular log, so it grows one page at a time and
// never rehashes. journal/metadata-cpu.md has the measurements.
type cachedState struct {
	kv.ReadWriter
	seed      maphash.Seed
	sets      []cacheSet
	pages     [cachePageCount]*[cachePageSize]byte
	endOffset uint32
	links     linkFilter
}

func newCachedState() *cachedState {
	return &cachedState{seed: maphash.MakeSeed(), sets: make([]cacheSet, cacheSetCount)}
}

// discardRecords must follow any write to a cacheable key that bypasses c.
func (c *cachedState) discardRecords() {
	clear(c.sets)
	c.links = linkFilter{}
}

// isCacheable excludes every key that DeleteRange or Merge is used on, except by a split.
func isCacheable(key []byte) bool {
	return key[0] == prefixHead || key[0] == prefixMember || key[0] == prefixUserNamespace || key[0] == prefixNode || key[0] == prefixLink || key[0] == prefixChildCounts ||
		key[0] == prefixGroupIDs
}

// findWay returns the way whose tag matches key, or else an empty or the oldest one.
func (c *cachedState) findWay(key []byte) (set *cacheSet, way int, tag uint32) {
	hash := maphash.Bytes(c.seed, key)
	set, tag = &c.sets[hash%cacheSetCount], uint32(hash>>32)|1
	for candidate, candidateTag := range set.tags {
		if candidateTag == tag {
			return set, candidate, tag
		}
		if set.offsets[candidate] < set.offsets[way] {
			way = candidate
		}
	}
	return set, way, tag
}

func (c *cachedState) getBytes(offset uint32) []byte {
	return c.pages[offset/cachePageSize%cachePageCount][offset%cachePageSize:]
}

// findRecord returns the header and the value's capacity, or nil if the way does not hold key.
func (c *cachedState) findRecord(set *cacheSet, way int, tag uint32, key []byte) (header, capacity []byte) {
	if set.tags[way] != tag || c.endOffset-set.offsets[way] > maxCacheAge {
		return nil, nil
	}
	record := c.getBytes(set.offsets[way])
	if keySize, data := record[0], record[cacheHeaderSize:]; bytes.Equal(data[:keySize], key) {
		return record[:cacheHeaderSize], data[keySize:][:record[2]]
	}
	return nil, nil
}

// Get implements kv.Reader, except that the value is valid only until the next call of any method.
func (c *cachedState) Get(key []byte) ([]byte, bool) {
	if !isCacheable(key) {
		return c.ReadWriter.Get(key)
	}
	set, way, tag := c.findWay(key)
	if header, capacity := c.findRecord(set, way, tag, key); header != nil {
		value := capacity[:header[1]]
		if c.endOffset-set.offsets[way] > maxCacheAge/2 {
			value, set.tags[way], set.offsets[way] = bytes.Clone(value), 0, 0
			c.updateRecord(key, value, true)
		}
		return value, true
	}
	if key[0] == prefixLink && !c.mayHaveLink(key) {
		return nil, false
	}
	value, found := c.ReadWriter.Get(key)
	if found {
		c.updateRecord(key, value, true)
	}
	return value, found
}

// Set implements kv.Writer.
func (c *cachedState) Set(key, value []byte) {
	c.ReadWriter.Set(key, value)
	if key[0] == prefixLink {
		c.addLinkToFilter(key)
	}
	c.updateRecord(key, value, true)
}

// Delete implements kv.Writer.
func (c *cachedState) Delete(key []byte) {
	c.ReadWriter.Delete(key)
	c.updateRecord(key, nil, false)
}

func (c *cachedState) updateRecord(key, value []byte, isPresent bool) {
	if !isCacheable(key) {
		return
	}
	if c.endOffset > math.MaxUint32-2*cachePageSize {
		clear(c.sets)
		c.endOffset = 0
	}
	set, way, tag := c.findWay(key)
	if header, capacity := c.findRecord(set, way, tag, key); isPresent && header != nil && len(value) <= len(capacity) {
		header[1] = byte(copy(capacity, value))
	} else if isPresent && max(len(key), len(value)) <= math.MaxUint8 {
		set.tags[way], set.offsets[way] = tag, c.appendRecord(key, value)
	} else if set.tags[way] == tag {
		set.tags[way], set.offsets[way] = 0, 0
	}
}

func (c *cachedState) appendRecord(key, value []byte) (offset uint32) {
	capacity := min(len(value)+cacheSpareBytes, math.MaxUint8)
	size := uint32(cacheHeaderSize + len(key) + capacity)
	if freeBytes := -c.endOffset % cachePageSize; freeBytes < size {
		c.endOffset += freeBytes
		if page := &c.pages[c.endOffset/cachePageSize%cachePageCount]; *page == nil {
			*page = new([cachePageSize]byte)
		}
	}
	record := c.getBytes(c.endOffset)
	record[0], record[1], record[2] = byte(len(key)), byte(len(value)), byte(capacity)
	copy(record[cacheHeaderSize:], key)
	copy(record[cacheHeaderSize+len(key):], value)
	c.endOffset += size
	return c.endOffset - size
}
