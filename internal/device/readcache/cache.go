// Package readcache reads files whose content is on the server, through a disposable cache in memory and on disk.
//
// The unit of both is a chunk: a whole block, or an aligned piece of a file. Read-ahead fetches blocks, which the SDK
// hashes and an office cache can serve. A random read fetches pieces, which the gateway verifies, in one round trip.
//
// Invariants:
//  1. A reader receives only bytes from the server, or bytes from the disk whose checksum matches their key and offset.
//  2. A chunk has at most one download, which is cancelled only when no read or prediction claims it.
//  3. A failure of the disk fails no read that the server can answer.
//
// See journal/read-cache.md.
package readcache

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const defaultMemorySize = 256 << 20

var (
	// ErrClosed is returned by a read after Cache.Close.
	ErrClosed = errors.New("the read cache is closed")
	// ErrEvicted is returned by a read whose download was in flight during EvictFile or EvictNamespace.
	ErrEvicted = errors.New("the file was purged, or access to it was revoked")
)

// Server is the part of *client.Client that a Cache uses.
type Server interface {
	GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error)
	FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(index int, data []byte) error) error
	ReadRange(ctx context.Context, namespace api.NamespaceID, file api.FileInfo, buffer []byte, offset int64) error
}

// Config configures a Cache.
type Config struct {
	// Directory is empty, or was the Directory of an earlier Cache.
	Directory string
	// Size bounds the bytes in Directory together with those of SetHydratedSize.
	Size   int64
	Server Server
	// MemorySize bounds the chunks in memory, apart from those that a read is copying. The default is 256 MiB.
	MemorySize int64
}

// Content is one revision of a file on the server.
type Content struct {
	Namespace api.NamespaceID
	FileID    api.FileID
	Revision  api.Seq
	ContentID block.Hash
	Size      int64
	// Blocks is optional. If it is the whole block list, it saves one request.
	Blocks block.List
}

func (c Content) getFileInfo() api.FileInfo {
	return api.FileInfo{Revision: c.Revision, FileState: api.FileState{FileID: c.FileID, Kind: api.KindFile, Size: c.Size, ContentID: c.ContentID}}
}

// Statistics describes a Cache.
type Statistics struct {
	DiskBytes, MemoryBytes int64
	// DownloadedBytes and CorruptChunkCount are totals since Open.
	DownloadedBytes, CorruptChunkCount int64
}

// Cache is safe for concurrent use.
type Cache struct {
	config Config
	disk   *diskCache
	link   linkEstimator
	burst  openBurst
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	files           *lru.Cache[fileKey, *remoteFile]
	directories     *lru.Cache[string, *directory]
	downloadedBytes atomic.Int64
	// evictionMutex is read-locked from the check of download.isEvicted until the end of the write to the disk.
	evictionMutex sync.RWMutex

	mutex     sync.Mutex
	chunks    map[chunkKey]*chunk
	downloads map[*download]struct{}
	// idleChunks holds each received *chunk that has no reference, the next to be dropped first.
	idleChunks  list.List
	memoryBytes int64
}

// Open creates or opens the cache in config.Directory. It makes no request.
func Open(config Config) (*Cache, error) {
	disk, err := openDiskCache(config.Directory, config.Size)
	if err != nil {
		return nil, err
	}
	if config.MemorySize == 0 {
		config.MemorySize = defaultMemorySize
	}
	c := &Cache{config: config, disk: disk, chunks: map[chunkKey]*chunk{}, downloads: map[*download]struct{}{}}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.files, _ = lru.New[fileKey, *remoteFile](maxFileCount) // New fails only for a size below 1.
	c.directories, _ = lru.NewWithEvict(maxDirectoryCount, func(_ string, evicted *directory) { evicted.cancel() })
	return c, nil
}

// Close cancels all downloads and releases the directory.
func (c *Cache) Close() error {
	c.mutex.Lock()
	c.cancel(ErrClosed)
	c.mutex.Unlock()
	c.tasks.Wait()
	return c.disk.store.Close()
}

// startTask runs task on a goroutine for which Close waits. After Close it does nothing.
func (c *Cache) startTask(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil {
		c.tasks.Go(task)
	}
}

// SetHydratedSize shrinks the cache to Config.Size minus size, the bytes of the complete files that share that limit.
// It also returns space to a volume that other files have filled.
func (c *Cache) SetHydratedSize(size int64) {
	c.disk.sizeLimit.Store(max(0, c.config.Size-size))
	c.disk.updateCapacity()
}

// GetStatistics returns the current values.
func (c *Cache) GetStatistics() Statistics {
	_, diskBytes := c.disk.store.GetUsage()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{DiskBytes: diskBytes, MemoryBytes: c.memoryBytes, DownloadedBytes: c.downloadedBytes.Load(), CorruptChunkCount: c.disk.corruptCount.Load()}
}

// FindCachedBlockList returns the block list of file if a read has stored it. It makes no request.
func (c *Cache) FindCachedBlockList(namespace api.NamespaceID, file api.FileInfo) (list block.List, isFound bool) {
	content := Content{Namespace: namespace, FileID: file.FileID, Revision: file.Revision, ContentID: file.ContentID, Size: file.Size}
	if blocks := c.findLayout(c.getFile(content)); blocks != nil {
		return slices.Clone(blocks.refs), true
	}
	return nil, false
}

// ReadCachedBlock fills buffer, which has ref.Size bytes, with a block that was read from any revision of the file.
// It makes no request, and reports false unless the block is cached and has its hash.
func (c *Cache) ReadCachedBlock(namespace api.NamespaceID, fileID api.FileID, ref block.Ref, buffer []byte) bool {
	cached := extent{key: newChunkKey(namespace, fileID, ref.Hash), size: int(ref.Size)}
	return len(buffer) == cached.size && c.readCached(cached, buffer, 0) && block.Sum(buffer) == ref.Hash
}

// EvictFile deletes what is cached of all revisions of a file, and cancels its downloads.
func (c *Cache) EvictFile(namespace api.NamespaceID, fileID api.FileID) {
	c.evictMatching(newChunkKey(namespace, fileID, block.Hash{}).hasSameFile)
}

// EvictNamespace is EvictFile for every file of namespace.
func (c *Cache) EvictNamespace(namespace api.NamespaceID) {
	c.evictMatching(newChunkKey(namespace, 0, block.Hash{}).hasSameNamespace)
}

func (c *Cache) evictMatching(isMatch func(chunkKey) bool) {
	c.evictionMutex.Lock()
	c.mutex.Lock()
	for active := range c.downloads {
		if isMatch(active.chunks[0].key) {
			active.isEvicted = true
			c.abortDownloadLocked(active, ErrEvicted)
		}
	}
	for key, cached := range c.chunks {
		if isMatch(key) {
			c.removeChunkLocked(cached)
		}
	}
	c.mutex.Unlock()
	c.evictionMutex.Unlock()
	c.disk.store.DiscardMatching(func(id block.Hash) bool { return isMatch(chunkKey(id)) })
}
