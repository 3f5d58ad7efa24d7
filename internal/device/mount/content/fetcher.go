// Package content holds the bytes of a mount's files: revisions on the server, read through the
// block cache, and the local writes on top of them.
package content

import (
	"bytes"
	"context"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/device/mount/blockcache"
	"github.com/tessera-drive/tessera/internal/device/mount/listings"
)

const (
	fetchBatchSize = 4 << 20
	// A block up to minRangeBlockSize costs about as much as a range of it.
	minRangeBlockSize = 256 << 10
	layoutCacheLength = 256
	// unstoredBlockCount is the number of blocks kept in memory when the disk cache cannot hold them.
	unstoredBlockCount = 8
)

// Downloader is the part of *client.Client that a Fetcher uses.
type Downloader interface {
	GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error)
	FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(index int, data []byte) error) error
	ReadRange(ctx context.Context, namespace api.NamespaceID, file api.FileInfo, buffer []byte, offset int64) error
}

// Source is one revision of a file on the server. The zero value is empty.
type Source struct {
	Namespace api.NamespaceID `json:"namespace,omitzero"`
	FileID    api.FileID      `json:"file_id,omitzero"`
	Revision  api.Seq         `json:"revision,omitempty"`
	Size      int64           `json:"size,omitempty"`
	ContentID block.Hash      `json:"content_id,omitzero"`
	Blocks    block.List      `json:"blocks,omitempty"`
}

// NewSource returns the content of entry.
func NewSource(namespace api.NamespaceID, entry listings.Entry) Source {
	return Source{Namespace: namespace, FileID: entry.FileID, Revision: entry.Revision, Size: entry.Size, ContentID: entry.ContentID, Blocks: entry.Blocks}
}

func (s Source) getFileInfo() api.FileInfo {
	return api.FileInfo{Revision: s.Revision, FileState: api.FileState{FileID: s.FileID, Kind: api.KindFile, Size: s.Size, ContentID: s.ContentID}}
}

// layout is a block list with the end offset of each block.
type layout struct {
	refs block.List
	ends []int64
}

func newLayout(refs block.List) *layout {
	ends, end := make([]int64, len(refs)), int64(0)
	for index, ref := range refs {
		end += int64(ref.Size)
		ends[index] = end
	}
	return &layout{refs, ends}
}

func (l *layout) findIndex(offset int64) int {
	return sort.Search(len(l.ends), func(index int) bool { return l.ends[index] > offset })
}

func (l *layout) selectRefs(start, end int64) block.List {
	if start >= end {
		return nil
	}
	return l.refs[l.findIndex(start):min(l.findIndex(end-1)+1, len(l.refs))]
}

type download struct {
	done chan struct{}
	err  error
}

// Fetcher reads revisions through the block cache. It is safe for concurrent use.
type Fetcher struct {
	// DownloadedBytes counts received block data, and QueuedBytes the requested data that has not arrived.
	DownloadedBytes, QueuedBytes atomic.Int64

	ctx            context.Context
	startTask      func(func()) bool
	server         Downloader
	cache          *blockcache.Cache
	lists          *listings.Store
	layouts        *lru.Cache[block.Hash, *layout]
	layoutRequests singleflight.Group
	unstored       *lru.Cache[block.Hash, []byte]
	preloaded      *lru.Cache[block.Hash, *preloadedBlock]
	// rangeReadBlocks are the blocks of which a range was requested recently.
	rangeReadBlocks *lru.Cache[block.Hash, bool]

	mutex     sync.Mutex
	downloads map[block.Hash]*download
}

// NewFetcher returns a fetcher whose requests end with ctx. startTask runs a function on a new goroutine, unless ctx has ended.
func NewFetcher(ctx context.Context, startTask func(func()) bool, server Downloader, cache *blockcache.Cache, lists *listings.Store) *Fetcher {
	fetcher := &Fetcher{ctx: ctx, startTask: startTask, server: server, cache: cache, lists: lists, downloads: map[block.Hash]*download{}}
	fetcher.layouts, _ = lru.New[block.Hash, *layout](layoutCacheLength) // New fails only for a size below 1.
	fetcher.unstored, _ = lru.New[block.Hash, []byte](unstoredBlockCount)
	fetcher.preloaded, _ = lru.NewWithEvict(maxPreloadCount, releasePreloaded)
	fetcher.rangeReadBlocks, _ = lru.New[block.Hash, bool](layoutCacheLength)
	return fetcher
}

// findLayout returns nil if the block list needs a request.
func (f *Fetcher) findLayout(source Source) *layout {
	if source.Size == source.Blocks.Size() {
		return newLayout(source.Blocks)
	}
	found, _ := f.layouts.Get(source.ContentID)
	if found == nil {
		if refs := f.lists.GetBlockList(source.ContentID); refs != nil {
			found = newLayout(refs)
			f.layouts.Add(source.ContentID, found)
		}
	}
	return found
}

func (f *Fetcher) loadLayout(source Source) (*layout, error) {
	if found := f.findLayout(source); found != nil {
		return found, nil
	}
	loaded, err, _ := f.layoutRequests.Do(string(source.ContentID[:]), func() (any, error) {
		refs, err := f.server.GetBlockList(f.ctx, source.Namespace, source.getFileInfo())
		if err == nil {
			f.lists.PutBlockList(source.ContentID, refs)
		}
		return newLayout(refs), err
	})
	return loaded.(*layout), err
}

// GetBlockList returns the blocks of source.
func (f *Fetcher) GetBlockList(source Source) (block.List, error) {
	loaded, err := f.loadLayout(source)
	return loaded.refs, err
}

// readSource fills buffer from offset. A random read does not wait for the block list or for a whole large block.
func (f *Fetcher) readSource(source Source, buffer []byte, offset int64, isRandom bool) (err error) {
	blocks := f.findLayout(source)
	if blocks == nil && isRandom {
		if f.readPieces(source, buffer, offset) {
			return nil
		}
		f.startTask(func() { _, _ = f.loadLayout(source) }) // The next read repeats a failed request.
		return f.readRange(source, buffer, offset)
	} else if blocks == nil {
		if blocks, err = f.loadLayout(source); err != nil {
			return err
		}
	}
	if refs := blocks.selectRefs(offset, offset+int64(len(buffer))); len(refs) > 1 && (!isRandom || refs[0].Size <= minRangeBlockSize) {
		f.startDownloads(source.Namespace, refs, 0)
	}
	for index := blocks.findIndex(offset); len(buffer) > 0 && err == nil; index++ {
		ref := blocks.refs[index]
		part := buffer[:min(int64(len(buffer)), blocks.ends[index]-offset)]
		blockOffset := int(offset - blocks.ends[index] + int64(ref.Size))
		switch {
		case f.readStored(ref, part, blockOffset):
		case isRandom && f.readPieces(source, part, offset):
		case isRandom && ref.Size > minRangeBlockSize:
			// A second short read in a block predicts more, unless it is a parser's.
			if wasRead, _ := f.rangeReadBlocks.ContainsOrAdd(ref.Hash, true); wasRead && len(part) < minSequentialSize && offset >= edgeSize && offset < source.Size-edgeSize {
				f.startDownloads(source.Namespace, block.List{ref}, 0)
			}
			err = f.readRange(source, part, offset)
		default:
			err = f.readBlock(source.Namespace, ref, part, blockOffset)
		}
		buffer, offset = buffer[len(part):], offset+int64(len(part))
	}
	return err
}

func (f *Fetcher) readStored(ref block.Ref, buffer []byte, offset int) bool {
	if data, isFound := f.unstored.Get(ref.Hash); isFound {
		copy(buffer, data[offset:])
		return true
	}
	return f.readPreloaded(ref, buffer, offset) || f.cache.Read(ref, buffer, offset)
}

func (f *Fetcher) readBlock(namespace api.NamespaceID, ref block.Ref, buffer []byte, offset int) error {
	for _, started := range f.startDownloads(namespace, block.List{ref}, 0) {
		// An error of a batch may be that of another block.
		if <-started.done; started.err != nil && api.GetCode(started.err) == "" {
			return started.err
		}
	}
	if f.readStored(ref, buffer, offset) {
		return nil
	}
	return f.server.FetchBlocks(f.ctx, namespace, block.List{ref}, func(_ int, data []byte) error {
		copy(buffer, data[offset:])
		f.DownloadedBytes.Add(int64(len(data)))
		f.unstored.Add(ref.Hash, bytes.Clone(data))
		return nil
	})
}

// startDownloads requests the refs that are neither stored nor in flight, and returns the downloads of all that
// are not stored. distance is the number of bytes that the reader consumes before it needs the first; it sets the priority.
func (f *Fetcher) startDownloads(namespace api.NamespaceID, refs block.List, distance int64) []*download {
	missing, downloads := f.registerDownloads(refs)
	for batch := range missing.SplitBySize(fetchBatchSize) {
		distance += batch.Size()
		ctx := flow.WithTransferSize(f.ctx, distance)
		if !f.startTask(func() { f.downloadBatch(ctx, namespace, batch) }) {
			f.finishDownloads(batch, context.Canceled)
		}
	}
	return downloads
}

func waitForDownloads(downloads []*download) error {
	for _, started := range downloads {
		if <-started.done; started.err != nil {
			return started.err
		}
	}
	return nil
}

// registerDownloads returns the refs that the caller must download and pass to finishDownloads, and the downloads of all that are not stored.
func (f *Fetcher) registerDownloads(refs block.List) (missing block.List, downloads []*download) {
	f.mutex.Lock()
	for _, ref := range refs {
		if f.downloads[ref.Hash] == nil {
			if f.cache.Contains(ref.Hash) || f.unstored.Contains(ref.Hash) {
				continue
			}
			f.downloads[ref.Hash], missing = &download{done: make(chan struct{})}, append(missing, ref)
		}
		downloads = append(downloads, f.downloads[ref.Hash])
	}
	f.mutex.Unlock()
	f.QueuedBytes.Add(missing.Size())
	return missing, downloads
}

func (f *Fetcher) storeBlock(hash block.Hash, data []byte) {
	if f.cache.Put(hash, data) != nil || !f.cache.Contains(hash) {
		f.unstored.Add(hash, bytes.Clone(data))
	}
}

func (f *Fetcher) downloadBatch(ctx context.Context, namespace api.NamespaceID, batch block.List) {
	receivedCount := 0
	err := f.server.FetchBlocks(ctx, namespace, batch, func(index int, data []byte) error {
		f.storeBlock(batch[index].Hash, data)
		f.DownloadedBytes.Add(int64(len(data)))
		f.finishDownloads(batch[index:index+1], nil)
		receivedCount++
		return nil
	})
	f.finishDownloads(batch[receivedCount:], err)
}

func (f *Fetcher) finishDownloads(refs block.List, err error) {
	f.QueuedBytes.Add(-refs.Size())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, ref := range refs {
		f.downloads[ref.Hash].err = err
		close(f.downloads[ref.Hash].done)
		delete(f.downloads, ref.Hash)
	}
}

// Prefetch starts to download the bytes of source from start to end. See startDownloads for distance.
func (f *Fetcher) Prefetch(source Source, start, end, distance int64) {
	if blocks := f.findLayout(source); blocks != nil {
		f.startDownloads(source.Namespace, blocks.selectRefs(start, end), distance)
		return
	}
	f.startTask(func() {
		if blocks, err := f.loadLayout(source); err == nil { // A read reports the error.
			f.startDownloads(source.Namespace, blocks.selectRefs(start, end), distance)
		}
	})
}

// StoreBlocks returns once refs are in the disk cache. See startDownloads for distance.
func (f *Fetcher) StoreBlocks(namespace api.NamespaceID, refs block.List, distance int64) error {
	for _, ref := range refs {
		f.unstored.Remove(ref.Hash)
	}
	if err := waitForDownloads(f.startDownloads(namespace, refs, distance)); err != nil {
		return err
	}
	for _, ref := range refs {
		if !f.cache.Contains(ref.Hash) {
			return fmt.Errorf("block %s cannot be stored in the cache directory", ref.Hash)
		}
	}
	return nil
}
