package blockcache

import (
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/pagecache"
)

// Most large blocks are read once. Their pages are written back at once and freed after that read,
// so that a stream reuses the same memory instead of displacing everything else. A second read is cached as usual.
const (
	minStreamedSize = 512 << 10
	// maxUnreadCount bounds the stored blocks that wait for their first read.
	maxUnreadCount = 1024
	// maxEvictionCount bounds the evictions in progress. Further ones are skipped, so a slow disk delays no reader.
	maxEvictionCount = 8
)

// startPageEviction starts the writeback of a block's dirty pages, and frees its clean ones.
func (c *Cache) startPageEviction(hash block.Hash) {
	if !c.evictionSlots.TryAcquire(1) {
		return
	}
	go func() {
		defer c.evictionSlots.Release(1)
		if file, err := c.filesystem.Open(c.getPath(hash)); err == nil { // The block may be gone.
			pagecache.EvictRange(file, 0, 0)
			_ = file.Close() // Nothing was written.
		}
	}()
}

func (c *Cache) recordWrite(hash block.Hash, size int) {
	if size >= minStreamedSize {
		c.unreadSizes.Add(hash, size)
		c.startPageEviction(hash)
	}
}

// recordRead may lose a concurrent update, which only leaves the pages to the kernel.
func (c *Cache) recordRead(hash block.Hash, size int) {
	if unreadSize, isUnread := c.unreadSizes.Peek(hash); isUnread && unreadSize > size {
		c.unreadSizes.Add(hash, unreadSize-size)
	} else if isUnread {
		c.unreadSizes.Remove(hash)
		c.startPageEviction(hash)
	}
}
