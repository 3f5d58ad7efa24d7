package journal

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

const (
	// A filter takes 1 MiB, and about 1 in 200 absent names passes it when it is full.
	linkFilterWordCount = 1 << 17
	maxFilteredLinks    = 4 * linkFilterWordCount
	// maxFilteredNamespaces bounds linkFilter.lastOldIDs.
	maxFilteredNamespaces = 1 << 14
)

// linkFilter is a Bloom filter of every link in the recently created directories, which
// receive most new files. It spares those a lookup in each level of the storage engine.
// journal/apply-on-large-state.md has the measurements.
type linkFilter struct {
	// lastOldIDs holds the last file ID of each namespace from before the filter covered it.
	lastOldIDs map[uint64]uint64
	words      []uint64
	linkCount  int
}

func parseLinkKey(key []byte) (namespace, directoryID uint64) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[1+integerSize:])
}

func (c *cachedState) selectFilterBits(key []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(c.seed, key)
	return &c.links.words[hash%linkFilterWordCount], 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

// mayHaveLink is false only if the link with key is absent.
func (c *cachedState) mayHaveLink(key []byte) bool {
	namespace, directoryID := parseLinkKey(key)
	lastOldID, isCovered := c.links.lastOldIDs[namespace]
	if !isCovered {
		c.coverNamespace(namespace)
	}
	if !isCovered || directoryID <= lastOldID {
		return true
	}
	word, mask := c.selectFilterBits(key)
	return *word&mask == mask
}

func (c *cachedState) coverNamespace(namespace uint64) {
	encodedHead, found := c.Get(newKey(prefixHead, namespace))
	if !found {
		return
	}
	if c.links.words == nil || len(c.links.lastOldIDs) == maxFilteredNamespaces {
		c.resetLinkFilter()
	}
	c.links.lastOldIDs[namespace] = decodeRecord[journalpb.Head](encodedHead).LastFileId
}

func (c *cachedState) resetLinkFilter() {
	c.links = linkFilter{lastOldIDs: map[uint64]uint64{}, words: make([]uint64, linkFilterWordCount)}
}

func (c *cachedState) addLinkToFilter(key []byte) {
	namespace, directoryID := parseLinkKey(key)
	if lastOldID, isCovered := c.links.lastOldIDs[namespace]; !isCovered || directoryID <= lastOldID {
		return
	}
	word, mask := c.selectFilterBits(key)
	*word |= mask
	if c.links.linkCount++; c.links.linkCount == maxFilteredLinks {
		c.resetLinkFilter()
	}
}
