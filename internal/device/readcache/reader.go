package readcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// maxStepSize bounds the chunks that one read retains.
const maxStepSize = 8 << 20

// Reader is one open file. It follows the pattern of its reads, and is safe for concurrent use.
type Reader struct {
	cache *Cache
	file  *remoteFile
	// ctx ends at Close, and so cancels the reader's prefetches.
	ctx       context.Context
	cancel    context.CancelFunc
	directory atomic.Pointer[directory]
	readSize  atomic.Int64

	mutex   sync.Mutex
	pattern readPattern
	// readEdges is what the reader has read, and expectedEdges what that of the last clip in its directory did.
	readEdges, expectedEdges edges
}

// NewReader does no I/O. The caller must call Close.
func (c *Cache) NewReader(content Content) *Reader {
	reader := &Reader{cache: c, file: c.getFile(content), expectedEdges: defaultEdges}
	reader.ctx, reader.cancel = context.WithCancel(c.ctx)
	return reader
}

// Close cancels the reader's prefetches. Reads in progress continue.
func (r *Reader) Close() {
	r.cancel()
	if parent, readSize := r.directory.Load(), r.readSize.Load(); parent != nil && readSize > 0 && readSize < r.file.Size/2 {
		parent.recordCoverage(r.file.Size, false)
	}
}

// ReadAt is io.ReaderAt's method with a context. It returns an error for bytes that neither the cache nor the server supplies.
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, fmt.Errorf("offset is %d, expected at least 0", offset)
	}
	size := int(min(int64(len(buffer)), max(0, r.file.Size-offset)))
	for count < size {
		step := buffer[count:min(size, count+maxStepSize)]
		if err := r.readStep(ctx, step, offset+int64(count)); err != nil {
			return count, fmt.Errorf("read %d bytes at offset %d of file %v, revision %d: %w", len(step), offset+int64(count), r.file.FileID, r.file.Revision, err)
		}
		count += len(step)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// BorrowRange is ReadAt without a copy, for size bytes that one chunk in memory holds. Otherwise data is nil, and the call has no effect.
// The caller does not change data, and calls release once.
func (r *Reader) BorrowRange(offset int64, size int) (data []byte, release func()) {
	blocks := r.file.layout.Load()
	if blocks == nil || offset < 0 || offset >= r.file.Size {
		return nil, nil
	}
	source := r.file.findBlock(blocks, offset)
	if offset+int64(size) > source.getEnd() {
		return nil, nil
	}
	cached := r.cache.retainReceivedChunk(source)
	if cached == nil {
		return nil, nil
	}
	_, startPrefetches := r.recordRead(span{offset, offset + int64(size)})
	startPrefetches()
	return cached.data[offset-source.offset:][:size], func() { r.cache.releaseChunk(cached, size) }
}

// recordRead updates the predictions. startPrefetches has an effect only at its first call.
func (r *Reader) recordRead(read span) (plan readPlan, startPrefetches func()) {
	c, file, size := r.cache, r.file, read.end-read.start
	if parent, readSize := r.directory.Load(), r.readSize.Add(size); parent != nil && readSize >= file.Size/2 && readSize-size < file.Size/2 {
		parent.recordCoverage(file.Size, true)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	plan = r.pattern.recordRead(r.ctx, read, time.Now(), c.newWindowFunction(file.Size))
	r.readEdges.recordRead(read, file.Size)
	expectedEdges := r.expectedEdges
	return plan, sync.OnceFunc(func() { r.startPrefetches(plan, expectedEdges) })
}

func (r *Reader) readStep(ctx context.Context, buffer []byte, offset int64) error {
	c, file := r.cache, r.file
	plan, startPrefetches := r.recordRead(span{offset, offset + int64(len(buffer))})
	defer startPrefetches()
	for hasRetried := false; ; {
		blocks := c.findLayout(file)
		missing := r.copyCached(blocks, buffer, offset)
		if len(missing) == 0 {
			return nil
		}
		var extents []extent
		for _, selected := range missing {
			extents = append(extents, c.selectExtents(file, blocks, selected, plan.prefersBlocks && file.Size >= minSampledSize)...)
		}
		isComplete, err := r.copyDownloads(ctx, extents, buffer, offset, startPrefetches)
		if isSharedFailure(err) && !hasRetried {
			hasRetried = true
		} else if isComplete || err != nil {
			return err
		}
	}
}

// isSharedFailure reports whether err may concern another block of the same request.
func isSharedFailure(err error) bool {
	return api.GetCode(err) == api.CodeBlockLost || api.GetCode(err) == api.CodeNotFound
}

func (r *Reader) startPrefetches(plan readPlan, expectedEdges edges) {
	if plan.needsEdges {
		r.cache.prefetchEdges(r.ctx, r.file, expectedEdges)
	}
	if plan.frame.start < plan.frame.end {
		r.cache.prefetchPieces(plan.ctx, r.file, plan.frame, 0)
	}
	for _, next := range plan.prefetches {
		r.cache.prefetchBlocks(next.ctx, r.file, next.span, next.distance)
	}
}

// selectOverlap returns the part of buffer, which starts at offset in the file, that source holds, and its offset in source.
func selectOverlap(buffer []byte, offset int64, source extent) (part []byte, sourceOffset int) {
	start := max(offset, source.offset)
	return buffer[start-offset : min(int64(len(buffer)), source.getEnd()-offset)], int(start - source.offset)
}

// copyCached fills the parts of buffer that need no request, and returns the others.
func (r *Reader) copyCached(blocks *layout, buffer []byte, offset int64) (missing []span) {
	if blocks != nil {
		r.cache.disk.touchChunk(r.file.layoutKey)
	}
	copyFrom := func(source extent) bool {
		part, sourceOffset := selectOverlap(buffer, offset, source)
		if !r.cache.readCached(source, part, sourceOffset) {
			return false
		}
		buffer, offset = buffer[len(part):], offset+int64(len(part))
		return true
	}
	for len(buffer) > 0 {
		end := offset + int64(len(buffer))
		if blocks != nil {
			found := r.file.findBlock(blocks, offset)
			if end = min(end, found.getEnd()); copyFrom(found) {
				continue
			}
		}
		piece := r.file.findPiece(offset)
		if end = min(end, piece.getEnd()); copyFrom(piece) {
			continue
		}
		if len(missing) == 0 || missing[len(missing)-1].end != offset {
			missing = append(missing, span{start: offset})
		}
		missing[len(missing)-1].end = end
		buffer, offset = buffer[end-offset:], end
	}
	return missing
}

// copyDownloads waits for extents and copies them. It calls onRequested before it waits, so that prefetches follow its requests.
// isComplete is false if the disk has lost a chunk since its lookup.
func (r *Reader) copyDownloads(ctx context.Context, extents []extent, buffer []byte, offset int64, onRequested func()) (isComplete bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks, err := r.cache.requestChunks(ctx, r.file, extents, onDemand)
	if err != nil {
		return false, err
	}
	onRequested()
	isComplete = true
	for index, pending := range chunks {
		part, sourceOffset := selectOverlap(buffer, offset, extents[index])
		if pending == nil {
			isComplete = r.cache.readCached(extents[index], part, sourceOffset) && isComplete
			continue
		}
		if err == nil {
			err = waitForChunk(ctx, pending, extents[index].size)
		}
		copiedSize := 0
		if err == nil {
			copiedSize = copy(part, pending.data[sourceOffset:])
		}
		r.cache.releaseChunk(pending, copiedSize)
	}
	return isComplete && err == nil, err
}

func waitForChunk(ctx context.Context, pending *chunk, expectedSize int) error {
	select {
	case <-pending.ready:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if pending.err == nil && len(pending.data) != expectedSize {
		return errors.New("the server's answer lacks a chunk, or has one of another size")
	}
	return pending.err
}
