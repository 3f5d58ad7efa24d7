package readcache

import (
	"container/list"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

// chunk is an extent that is in flight or in memory. Cache.mutex guards it; data and err are final once ready is closed.
type chunk struct {
	extent
	ready chan struct{}
	data  []byte
	err   error
	// download is nil once ready is closed.
	download *download
	// referenceCount counts the reads that use the chunk, and its write to the disk.
	referenceCount int
	idleElement    *list.Element
	readSize       int
	isStored       bool
}

func (c *Cache) retainChunkLocked(retained *chunk) {
	if retained.referenceCount++; retained.idleElement != nil {
		c.idleChunks.Remove(retained.idleElement)
		retained.idleElement = nil
	}
}

// releaseChunk ends a reference that has copied readSize bytes. Most chunks are read once, so one that has been read
// leaves the memory at once if the disk has it, and otherwise before those that wait for their reader.
// A stored piece always leaves, because most are previews.
func (c *Cache) releaseChunk(released *chunk, readSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	released.readSize += readSize
	if released.referenceCount--; released.referenceCount > 0 || released.data == nil {
		return
	}
	switch isConsumed := released.readSize >= released.size; {
	case c.chunks[released.key] != released || released.isStored && (isConsumed || !released.isBlock()):
		c.removeChunkLocked(released)
	case isConsumed:
		released.idleElement = c.idleChunks.PushFront(released)
	default:
		released.idleElement = c.idleChunks.PushBack(released)
	}
	c.trimMemoryLocked()
}

// removeChunkLocked hides removed from later reads, and frees it unless it has a reference.
func (c *Cache) removeChunkLocked(removed *chunk) {
	if c.chunks[removed.key] == removed {
		delete(c.chunks, removed.key)
	}
	if removed.idleElement != nil {
		c.idleChunks.Remove(removed.idleElement)
		removed.idleElement = nil
	}
	if removed.referenceCount == 0 && removed.data != nil {
		c.memoryBytes -= getMemorySize(removed.data)
		bufferpool.Put(removed.data)
		removed.data = nil
	}
}

// getMemorySize includes an estimate of the chunk's bookkeeping, which dominates for tiny files.
func getMemorySize(data []byte) int64 { return int64(cap(data)) + 512 }

func (c *Cache) trimMemoryLocked() {
	for c.memoryBytes > c.config.MemorySize && c.idleChunks.Len() > 0 {
		c.removeChunkLocked(c.idleChunks.Front().Value.(*chunk))
	}
}

// retainReceivedChunk returns nil unless source is in memory.
func (c *Cache) retainReceivedChunk(source extent) *chunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.chunks[source.key]
	if cached == nil || len(cached.data) != source.size {
		return nil
	}
	c.retainChunkLocked(cached)
	return cached
}

// readCached fills buffer from offset in the chunk of source. It reports false unless memory or the disk has that.
func (c *Cache) readCached(source extent, buffer []byte, offset int) bool {
	cached := c.retainReceivedChunk(source)
	if cached == nil {
		return c.disk.readChunk(source.key, source.size, buffer, offset)
	}
	c.releaseChunk(cached, copy(buffer, cached.data[offset:]))
	return true
}

// hasChunk reports whether key is in memory, on the disk, or in a download that will continue.
func (c *Cache) hasChunk(key chunkKey) bool {
	c.mutex.Lock()
	found := c.chunks[key]
	isKnown := found != nil && (found.download == nil || !found.download.isAbandoned())
	c.mutex.Unlock()
	return isKnown || c.disk.touchChunk(key)
}
