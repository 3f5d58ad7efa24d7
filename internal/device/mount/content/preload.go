package content

import (
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

// maxPreloadCount is the number of blocks in memory: the current and the next one of each stream.
const maxPreloadCount = 2 * streamCount

// preloadedBlock is a block that was read from the disk cache, and verified, while its reader consumed the one before.
type preloadedBlock struct {
	// mutex is locked during the load. data is nil after a failure and after release.
	mutex sync.RWMutex
	data  []byte
}

func releasePreloaded(_ block.Hash, loaded *preloadedBlock) {
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	bufferpool.Put(loaded.data)
	loaded.data = nil
}

// preloadNextBlock starts to load the block after the one at offset, if that is large and stored.
func (f *Fetcher) preloadNextBlock(source Source, offset int64) {
	blocks := f.findLayout(source)
	if blocks == nil {
		return
	}
	index := blocks.findIndex(offset) + 1
	if index >= len(blocks.refs) {
		return
	}
	ref, loaded := blocks.refs[index], &preloadedBlock{}
	if ref.Size <= minRangeBlockSize || f.preloaded.Contains(ref.Hash) || !f.cache.Contains(ref.Hash) {
		return
	}
	loaded.mutex.Lock()
	if !f.startTask(func() {
		defer loaded.mutex.Unlock()
		if data := bufferpool.Get(int(ref.Size)); f.cache.Read(ref, data, 0) {
			loaded.data = data
		}
	}) {
		return
	}
	f.preloaded.Add(ref.Hash, loaded)
}

// readPreloaded reports false unless the block is preloaded. A read of its end releases it.
func (f *Fetcher) readPreloaded(ref block.Ref, buffer []byte, offset int) bool {
	loaded, isFound := f.preloaded.Get(ref.Hash)
	if !isFound {
		return false
	}
	loaded.mutex.RLock()
	if isFound = loaded.data != nil; isFound {
		copy(buffer, loaded.data[offset:])
	}
	loaded.mutex.RUnlock()
	if !isFound || offset+len(buffer) == int(ref.Size) {
		f.preloaded.Remove(ref.Hash)
	}
	return isFound
}
