package segment

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/internal/atomicfile"
	"github.com/tessera-drive/tessera/internal/throttle"
)

const (
	// maxBatchSize bounds the bytes that share one fsync, and so the latency of the first of them.
	maxBatchSize = 16 << 20
	// sufficientBatchSize queued bytes are written without waiting for the sync interval.
	sufficientBatchSize = 1 << 20
	// maxSegmentRecords bounds the summary that the writer holds in memory, to 5 MiB.
	maxSegmentRecords = 128 << 10
)

// writer appends to the active segment from one goroutine. The requests that arrive during one
// fsync form the next batch.
type writer struct {
	store     *Store
	signal    chan struct{}
	stopped   chan struct{}
	lastError atomic.Pointer[error]

	mutex       sync.Mutex
	queue       []*writeRequest
	queuedBytes int64
	isClosed    bool

	// These fields belong to the goroutine.
	lastSegmentID uint32
	active        *segmentFile // Nil until the next write creates a segment.
	appender      appender
	directPolicy  directPolicy
	trimmer       *cacheTrimmer
	entries       summary
}

func startWriter(store *Store, lastSegmentID uint32) *writer {
	w := &writer{store: store, lastSegmentID: lastSegmentID, signal: make(chan struct{}, 1), stopped: make(chan struct{})}
	w.trimmer = startCacheTrimmer(store.options.GetWriteCacheSize, func(evicted writtenRange) {
		store.files.evictPages(evicted.segmentID, evicted.startOffset, evicted.getSize())
	})
	go w.run()
	return w
}

func (w *writer) enqueue(request *writeRequest) {
	w.mutex.Lock()
	if w.isClosed {
		w.mutex.Unlock()
		request.finish(ErrClosed)
		return
	}
	previousBytes := w.queuedBytes
	w.queue, w.queuedBytes = append(w.queue, request), previousBytes+request.getDiskSize()
	shouldWake := len(w.queue) == 1 || previousBytes < sufficientBatchSize && w.queuedBytes >= sufficientBatchSize
	w.mutex.Unlock()
	if shouldWake {
		w.wake()
	}
}

func (w *writer) enqueueAndWait(request *writeRequest) error {
	result := make(chan error, 1)
	request.finish = func(err error) { result <- err }
	w.enqueue(request)
	return <-result
}

func (w *writer) wake() {
	select {
	case w.signal <- struct{}{}:
	default:
	}
}

func (w *writer) stop() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.wake()
	<-w.stopped
}

func (w *writer) run() {
	defer close(w.stopped)
	defer w.trimmer.stop()
	defer w.sealSegment()
	var requests, deferred, batch []*writeRequest
	var batchTime time.Time
	for isClosed := false; !isClosed || len(deferred) > 0; {
		if len(deferred) == 0 {
			<-w.signal
			if getInterval := w.store.options.GetSyncInterval; getInterval != nil && len(requests) > 1 {
				w.waitForBatch(getInterval() - time.Since(batchTime))
			}
		}
		batchTime = time.Now()
		w.mutex.Lock()
		deferred = append(deferred, w.queue...)
		clear(w.queue)
		w.queue, w.queuedBytes, isClosed = w.queue[:0], 0, w.isClosed
		w.mutex.Unlock()
		requests, deferred = throttle.SelectWrites(requests[:0], deferred, func(request *writeRequest) throttle.QueuedWrite {
			return request.describe(batchTime)
		})
		for remaining := requests; len(remaining) > 0; {
			batch, remaining = w.admitBatch(batch[:0], remaining)
			w.processBatch(batch)
			clear(batch)
		}
		clear(requests)
	}
}

// waitForBatch returns after timeout, or as soon as the queue is worth an fsync.
func (w *writer) waitForBatch(timeout time.Duration) {
	w.mutex.Lock()
	isReady := w.queuedBytes >= sufficientBatchSize || w.isClosed
	w.mutex.Unlock()
	if !isReady && timeout > 0 {
		select {
		case <-w.signal:
		case <-time.After(timeout):
		}
	}
}

// admitBatch moves a prefix of requests to batch, and fails those for which the disk has no space.
func (w *writer) admitBatch(batch, requests []*writeRequest) (admitted, remaining []*writeRequest) {
	sizeLimit := min(maxBatchSize, w.store.options.SegmentSize)
	for batchSize := int64(0); len(requests) > 0 && batchSize < sizeLimit; requests = requests[1:] {
		request, size := requests[0], requests[0].getDiskSize()
		if size > 0 && request.sources == nil {
			if err := w.store.space.admit(size, batchSize); err != nil {
				request.finish(err)
				continue
			}
		}
		batch = append(batch, request)
		batchSize += size
	}
	return batch, requests
}

func (w *writer) processBatch(batch []*writeRequest) {
	var err error
	if slices.ContainsFunc(batch, func(request *writeRequest) bool { return len(request.blocks) > 0 }) {
		if err = w.writeBatch(batch); err == nil {
			w.indexBatch(batch)
		} else if errors.Is(err, syscall.ENOSPC) {
			err = fmt.Errorf("%w: %w", ErrFull, err)
		}
		w.lastError.Store(new(err))
	}
	// After a failed fsync the kernel may have discarded the dirty pages, and a second fsync would
	// succeed without writing them. Sealing leaves them out of the summary.
	if err != nil || w.isSegmentFull() || slices.ContainsFunc(batch, func(request *writeRequest) bool { return request.shouldSeal }) {
		if err != nil && w.active != nil {
			w.store.options.Logger.Error("segment write failed", "segment", w.active.id, "error", err)
		}
		w.sealSegment()
	}
	if index := slices.IndexFunc(batch, func(request *writeRequest) bool { return !request.startTime.IsZero() }); index >= 0 && err == nil {
		w.store.options.OnFlush(time.Since(batch[index].startTime))
	}
	for _, request := range batch {
		request.finish(err)
	}
}

func (w *writer) isSegmentFull() bool {
	return w.active != nil && (w.active.size.Load() >= w.store.options.SegmentSize || w.entries.countRecords() >= maxSegmentRecords)
}

// writeBatch is the durability point: it returns nil only after an fsync of every record of batch.
func (w *writer) writeBatch(batch []*writeRequest) error {
	if w.active == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	allowsDirect := w.store.options.AllowsDirectWrites
	isDirect := w.directPolicy.observeBatch(batch) && allowsDirect != nil && allowsDirect()
	if isDirect {
		w.active.hasDirectWrites.Store(true)
	}
	w.appender.setAligned(isDirect)
	for _, request := range batch {
		for _, appended := range request.blocks {
			if err := w.appender.appendRecord(appended); err != nil {
				return err
			}
		}
	}
	return w.appender.sync()
}

func (w *writer) indexBatch(batch []*writeRequest) {
	offset := w.active.size.Load()
	for _, request := range batch {
		for index, written := range request.blocks {
			stored := record{Ref: written.Ref(), location: location{segmentID: w.active.id, offset: uint32(offset)}}
			offset += stored.getDiskSize()
			w.trimmer.addRecord(stored)
			if request.sources == nil {
				w.store.insertRecord(w.active, stored, request.epoch)
			} else if !w.store.moveRecord(request.sources[index], w.active, stored.location) {
				continue
			}
			w.entries = w.entries.add(stored.Ref, stored.offset)
		}
	}
	w.active.size.Store(offset)
}

func (w *writer) createSegment() error {
	filesystem, directory := w.store.options.FS, w.store.options.Directory
	// After a failure the next attempt replaces the empty file.
	if err := w.appender.open(filesystem, w.store.files.getPath(w.lastSegmentID+1, segmentSuffix)); err != nil {
		return err
	}
	if err := errors.Join(atomicfile.SyncDirectoryOn(filesystem, directory), atomicfile.SyncDirectoryOn(filesystem, filesystem.PathDir(directory))); err != nil {
		w.appender.close()
		return err
	}
	w.lastSegmentID++
	w.active = w.store.files.add(w.lastSegmentID, true)
	return nil
}

func (w *writer) sealSegment() {
	if w.active == nil {
		return
	}
	w.active.size.Store(w.appender.close())
	// A disk that fails every write would otherwise gain one empty segment for each attempt.
	if len(w.entries) > 0 || w.store.files.remove(w.active) != nil {
		w.store.saveSummary(w.active.id, w.entries)
	}
	w.active.isActive.Store(false)
	w.active, w.entries = nil, nil
}
