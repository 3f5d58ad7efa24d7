package readcache

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/workclass"
)

const (
	// A request ends with the chunk that reaches its target size. A range then stays in the interactive class.
	blockRequestSize, rangeRequestSize = 4 << 20, workclass.MaxInteractiveBytes
	// onDemand is the distance of a download for which a read waits.
	onDemand = 0
	// minPrefetchDistance makes package flow start any demand range before a prefetch, even if its window is full.
	minPrefetchDistance = 4 * rangeRequestSize
)

// download is one request for blocks or for adjacent pieces of one file. Cache.mutex guards it.
type download struct {
	file   *remoteFile
	chunks []*chunk
	size   int64
	cancel context.CancelCauseFunc
	// claims maps the context of each read or prediction that needs the download to the function that stops watching it.
	claims    map[context.Context]func() bool
	isEvicted bool
}

// isCancellable is false for a request that is sent at once and is too small to delay others.
func (d *download) isCancellable() bool { return d.size >= flow.MinScheduledSize }

// isAbandoned reports whether the download is about to be aborted.
func (d *download) isAbandoned() bool {
	for ctx := range d.claims {
		if ctx.Err() == nil {
			return false
		}
	}
	return d.isCancellable()
}

func (d *download) canAppend(next extent) bool {
	last := d.chunks[len(d.chunks)-1]
	if last.isBlock() {
		return next.isBlock() && d.size < blockRequestSize && len(d.chunks) < block.PageLength
	}
	return !next.isBlock() && d.size < rangeRequestSize && last.getEnd() == next.offset
}

// requestChunks starts to download the extents that are neither cached nor in flight, and claims all of their downloads
// until ctx ends. distance is the number of bytes that the reader consumes before it needs the first one.
// For onDemand, it returns a retained chunk for each extent, or nil where only the disk has it.
func (c *Cache) requestChunks(ctx context.Context, file *remoteFile, extents []extent, distance int64) (retained []*chunk, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil, ErrClosed
	} else if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var added []*download
	for _, requested := range extents {
		current := c.chunks[requested.key]
		if current == nil && !c.disk.touchChunk(requested.key) {
			if len(added) == 0 || !added[len(added)-1].canAppend(requested) {
				added = append(added, &download{file: file, claims: map[context.Context]func() bool{}})
			}
			last := added[len(added)-1]
			current = &chunk{extent: requested, ready: make(chan struct{}), download: last}
			c.chunks[requested.key], last.chunks, last.size = current, append(last.chunks, current), last.size+int64(requested.size)
		}
		if current != nil && current.download != nil {
			c.claimDownloadLocked(ctx, current.download)
		}
		if distance == onDemand {
			if retained = append(retained, current); current != nil {
				c.retainChunkLocked(current)
			}
		}
	}
	for _, started := range added {
		c.startDownloadLocked(started, distance)
		if distance != onDemand {
			distance += started.size
		}
	}
	return retained, nil
}

func (c *Cache) claimDownloadLocked(ctx context.Context, claimed *download) {
	if claimed.claims[ctx] != nil {
		return
	}
	claimed.claims[ctx] = context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// Cancelling a request closes its connection, so one that has delivered its last chunk is left to end.
		if delete(claimed.claims, ctx); claimed.isAbandoned() && claimed.chunks[len(claimed.chunks)-1].download != nil {
			c.abortDownloadLocked(claimed, context.Canceled)
		}
	})
}

// abortDownloadLocked fails the chunks that have not arrived, so that the next read of one starts another download.
func (c *Cache) abortDownloadLocked(aborted *download, err error) {
	aborted.cancel(err)
	for _, pending := range aborted.chunks {
		if pending.download != nil {
			pending.download, pending.err = nil, err
			c.removeChunkLocked(pending)
			close(pending.ready)
		}
	}
}

func (c *Cache) startDownloadLocked(started *download, distance int64) {
	var ctx context.Context
	if ctx, started.cancel = context.WithCancelCause(c.ctx); distance != onDemand {
		ctx = flow.WithPreemption(flow.WithTransferSize(ctx, minPrefetchDistance+distance))
	}
	c.downloads[started] = struct{}{}
	sample := c.link.startRequest(started.size, !started.chunks[0].isBlock())
	c.tasks.Go(func() {
		var err error
		if started.chunks[0].isBlock() {
			err = c.downloadBlocks(ctx, started)
		} else {
			err = c.downloadPieces(ctx, started)
		}
		c.link.finishRequest(sample, err == nil)
		c.evictIfRefused(started, err)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.abortDownloadLocked(started, err)
		for _, stop := range started.claims {
			stop()
		}
		delete(c.downloads, started)
	})
}

// evictIfRefused applies a purge or a revocation of which the server's answer is the first notice.
func (c *Cache) evictIfRefused(failed *download, err error) {
	code := api.GetCode(err)
	if code != api.CodePurged && code != api.CodeNamespaceNotFound {
		return
	}
	c.mutex.Lock()
	c.abortDownloadLocked(failed, err)
	c.mutex.Unlock()
	if code == api.CodePurged {
		c.EvictFile(failed.file.Namespace, failed.file.FileID)
	} else {
		c.EvictNamespace(failed.file.Namespace)
	}
}

func (c *Cache) downloadBlocks(ctx context.Context, active *download) error {
	refs := make(block.List, len(active.chunks))
	for index, requested := range active.chunks {
		refs[index] = requested.ref
	}
	return c.config.Server.FetchBlocks(ctx, active.file.Namespace, refs, func(index int, data []byte) error {
		if received := active.chunks[index]; c.publishChunk(received, data) {
			c.storeChunk(active, received)
		}
		return nil
	})
}

func (c *Cache) downloadPieces(ctx context.Context, active *download) error {
	buffer := bufferpool.Get(int(active.size))
	defer bufferpool.Put(buffer)
	start := active.chunks[0].offset
	if err := c.config.Server.ReadRange(ctx, active.file.Namespace, active.file.getFileInfo(), buffer, start); err != nil {
		return err
	}
	published := slices.DeleteFunc(slices.Clone(active.chunks), func(received *chunk) bool {
		return !c.publishChunk(received, buffer[received.offset-start:][:received.size])
	})
	for _, received := range published {
		c.storeChunk(active, received)
	}
	return nil
}

// publishChunk passes a copy of data to the readers, and retains the chunk for storeChunk. It reports false after an abort.
func (c *Cache) publishChunk(received *chunk, data []byte) bool {
	c.downloadedBytes.Add(int64(len(data)))
	data = allocateChunk(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if received.download == nil {
		bufferpool.Put(data)
		return false
	}
	received.download, received.data = nil, data
	c.retainChunkLocked(received)
	close(received.ready)
	c.memoryBytes += getMemorySize(data)
	c.trimMemoryLocked()
	return true
}

// storeChunk skips the write while unwritten chunks fill the memory, so a slow disk caches less and delays no reader.
func (c *Cache) storeChunk(active *download, received *chunk) {
	defer c.releaseChunk(received, 0)
	c.evictionMutex.RLock()
	defer c.evictionMutex.RUnlock()
	c.mutex.Lock()
	isSkipped := active.isEvicted || c.memoryBytes > c.config.MemorySize
	c.mutex.Unlock()
	if isSkipped || !c.disk.writeChunk(received.key, received.data) {
		return
	}
	if received.isBlock() {
		c.storeLayout(active.file)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	received.isStored = true
}
