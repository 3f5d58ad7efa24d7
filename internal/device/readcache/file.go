package readcache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

const (
	// maxFileCount is the number of closed or prefetched files whose block lists stay in memory.
	maxFileCount = 512
	// A file below minSampledSize is little more than its edges, so it is fetched whole, as one range.
	minSampledSize = 512 << 10
)

// fileKey includes the revision, because the server may have purged another one with the same content.
type fileKey struct {
	layoutKey chunkKey
	namespace api.NamespaceID
	fileID    api.FileID
	revision  api.Seq
}

// remoteFile is a Content with its block list, which all of its readers share.
type remoteFile struct {
	Content
	layoutKey chunkKey
	// layout is nil until it was found on the disk or requested.
	layout   atomic.Pointer[layout]
	loadOnce sync.Once
	// isStoringLayout serializes the writes of the layout.
	isStoringLayout atomic.Bool

	mutex sync.Mutex
	// layoutWaiters is not empty while the block list is in flight.
	layoutWaiters []func(*layout)
}

// layout is a block list with the end offset of each block.
type layout struct {
	refs block.List
	ends []int64
}

func (c *Cache) getFile(content Content) *remoteFile {
	file := &remoteFile{Content: content, layoutKey: content.deriveKey("layout", 0)}
	key := fileKey{file.layoutKey, content.Namespace, content.FileID, content.Revision}
	if existing, isFound, _ := c.files.PeekOrAdd(key, file); isFound && existing.Size == content.Size {
		return existing
	}
	return file
}

// setLayout ignores refs unless they are the file's block list.
func (f *remoteFile) setLayout(refs block.List) {
	if len(refs) == 0 || refs.Size() != f.Size || refs.ContentID() != f.ContentID {
		return
	}
	ends, end := make([]int64, len(refs)), int64(0)
	for index, ref := range refs {
		end += int64(ref.Size)
		ends[index] = end
	}
	f.layout.Store(&layout{refs, ends})
}

// findLayout returns nil if the block list needs a request.
func (c *Cache) findLayout(file *remoteFile) *layout {
	file.loadOnce.Do(func() {
		if file.setLayout(file.Blocks); file.layout.Load() == nil {
			refs, _ := block.UnpackList(c.disk.readWholeChunk(file.layoutKey)) // An invalid list counts as absent.
			file.setLayout(refs)
		}
	})
	return file.layout.Load()
}

// storeLayout follows each write of a block, so that the disk evicts the blocks before the list that locates them.
func (c *Cache) storeLayout(file *remoteFile) {
	if !c.disk.touchChunk(file.layoutKey) && file.isStoringLayout.CompareAndSwap(false, true) {
		defer file.isStoringLayout.Store(false)
		data := allocateChunk(file.layout.Load().refs.Pack())
		defer bufferpool.Put(data)
		c.disk.writeChunk(file.layoutKey, data)
	}
}

// callWithLayout calls use at once if the block list is known, and otherwise after its request, unless that fails.
// No read waits for the list: without it, a read fetches pieces, and reports its own error.
func (c *Cache) callWithLayout(file *remoteFile, use func(*layout)) {
	if blocks := c.findLayout(file); blocks != nil {
		use(blocks)
		return
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.layoutWaiters = append(file.layoutWaiters, use); len(file.layoutWaiters) > 1 {
		return
	}
	c.startTask(func() {
		if file.layout.Load() == nil {
			if refs, err := c.config.Server.GetBlockList(c.ctx, file.Namespace, file.getFileInfo()); err == nil {
				file.setLayout(refs)
			}
		}
		file.mutex.Lock()
		waiters := file.layoutWaiters
		file.layoutWaiters = nil
		file.mutex.Unlock()
		if blocks := file.layout.Load(); blocks != nil {
			for _, waiter := range waiters {
				waiter(blocks)
			}
		}
	})
}

// findBlock returns the block that contains offset.
func (f *remoteFile) findBlock(blocks *layout, offset int64) extent {
	index, _ := slices.BinarySearch(blocks.ends, offset+1)
	ref := blocks.refs[index]
	return extent{key: newChunkKey(f.Namespace, f.FileID, ref.Hash), offset: blocks.ends[index] - int64(ref.Size), size: int(ref.Size), ref: ref}
}

// selectExtents returns adjacent extents that cover selected. It uses the blocks that are cached or in flight,
// and for the rest blocks if prefersBlocks, or else pieces. blocks may be nil.
func (c *Cache) selectExtents(file *remoteFile, blocks *layout, selected span, prefersBlocks bool) (extents []extent) {
	for offset := max(0, selected.start); offset < min(selected.end, file.Size); offset = extents[len(extents)-1].getEnd() {
		if blocks != nil {
			if found := file.findBlock(blocks, offset); prefersBlocks || c.hasChunk(found.key) {
				extents = append(extents, found)
				continue
			}
		}
		extents = append(extents, file.findPiece(offset))
	}
	return extents
}

// prefetchBlocks requests the blocks of selected until ctx ends. See requestChunks for distance.
func (c *Cache) prefetchBlocks(ctx context.Context, file *remoteFile, selected span, distance int64) {
	if file.Size < minSampledSize {
		c.prefetchPieces(ctx, file, selected, distance)
		return
	}
	c.callWithLayout(file, func(blocks *layout) {
		_, _ = c.requestChunks(ctx, file, c.selectExtents(file, blocks, selected, true), distance+1) // It fails only after a cancellation.
	})
}

// prefetchPieces is prefetchBlocks without the rest of the blocks, and without a request for their list.
func (c *Cache) prefetchPieces(ctx context.Context, file *remoteFile, selected span, distance int64) {
	_, _ = c.requestChunks(ctx, file, c.selectExtents(file, c.findLayout(file), selected, false), distance+1) // It fails only after a cancellation.
}

// prefetchEdges requests what a parser of the container reads.
func (c *Cache) prefetchEdges(ctx context.Context, file *remoteFile, expected edges) {
	if file.Size < minSampledSize {
		c.prefetchPieces(ctx, file, span{0, file.Size}, 0)
		return
	}
	c.prefetchPieces(ctx, file, span{0, expected.headSize}, 0)
	c.prefetchPieces(ctx, file, span{file.Size - expected.tailSize, file.Size}, 0)
}
