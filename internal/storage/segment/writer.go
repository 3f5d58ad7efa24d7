package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/storage/index"
	"github.com/tessera-drive/tessera/internal/storage/throttle"
)

// BusyWriteRate is the number of writes per second from which a node batches them for the longest time.
const BusyWriteRate = 1500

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
	meter     *pacing.Meter
	lastError atomic.Pointer[error]
	// bytesPerSecond is the estimate of selector. batchDuration is that of the latest batch, in nanoseconds.
	bytesPerSecond, batchDuration atomic.Int64
	syncCount                     atomic.Int64

	mutex       sync.Mutex
	queue       []*writeRequest
	queuedBytes int64
	isClosed    bool
	// isGathering is set during gatherRequests. isDue is set while queue holds its requests afterwards.
	isGathering, isDue bool

	// These fields belong to the goroutine.
	selector      throttle.WriteSelector[*writeRequest]
	lastSegmentID uint32
	active        *segmentFile // Nil until the next write creates a segment.
	appender      appender
	directPolicy  directPolicy
	trimmer       *cacheTrimmer
	entries       summary
	// batchRecords is reused between batches.
	batchRecords []record
}

func startWriter(store *Store, lastSegmentID uint32) *writer {
	w := &writer{store: store, meter: pacing.NewMeter(BusyWriteRate), lastSegmentID: lastSegmentID, signal: make(chan struct{}, 1), stopped: make(chan struct{})}
	w.trimmer = startCacheTrimmer(store.options.WriteCacheSize, func(evicted writtenRange) {
		store.files.evictPages(evicted.segmentID, evicted.startOffset, evicted.getSize())
	})
	go w.run()
	return w
}

func (w *writer) enqueue(request *writeRequest) {
	// Repair must not lengthen the sync interval: that would delay saves, and so lower its own rate.
	if request.isForeground() {
		w.meter.RecordEvent()
	}
	w.mutex.Lock()
	if w.isClosed {
		w.mutex.Unlock()
		request.finish(ErrClosed)
		return
	}
	previousBytes := w.queuedBytes
	w.queue, w.queuedBytes = append(w.queue, request), previousBytes+request.getDiskSize()
	shouldWake := len(w.queue) == 1 && !w.isGathering || previousBytes < sufficientBatchSize && w.queuedBytes >= sufficientBatchSize
	w.mutex.Unlock()
	if shouldWake {
		w.wake()
	}
}

// gatherRequests keeps the first request of enqueueRequests from starting a batch of its own.
func (w *writer) gatherRequests(enqueueRequests func()) {
	w.mutex.Lock()
	w.isGathering = true
	w.mutex.Unlock()
	enqueueRequests()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isGathering, w.isDue = false, len(w.queue) > 0; w.isDue {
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
	wait.SendSignal(w.signal)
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
			if len(requests) > 1 {
				w.waitForBatch(w.meter.GetInterval(w.store.options.BusySyncInterval) - time.Since(batchTime))
			}
		}
		previousDuration := time.Since(batchTime)
		batchTime = time.Now()
		w.mutex.Lock()
		deferred = append(deferred, w.queue...)
		clear(w.queue)
		w.queue, w.queuedBytes, w.isDue, isClosed = w.queue[:0], 0, false, w.isClosed
		w.mutex.Unlock()
		deferred = discardExpired(deferred, batchTime, previousDuration)
		requests, deferred = w.selector.Select(requests[:0], deferred, func(request *writeRequest) throttle.QueuedWrite {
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

// discardExpired fails the requests whose senders have stopped waiting, after the disk has finished nothing for stallDuration.
func discardExpired(requests []*writeRequest, now time.Time, stallDuration time.Duration) []*writeRequest {
	return slices.DeleteFunc(requests, func(request *writeRequest) bool {
		isExpired := request.schedule.Timeout > 0 && min(stallDuration, now.Sub(request.startTime)) > request.schedule.Timeout
		if isExpired {
			request.finish(ErrExpired)
		}
		return isExpired
	})
}

// waitForBatch returns after timeout, or as soon as the queue is worth an fsync.
func (w *writer) waitForBatch(timeout time.Duration) {
	w.mutex.Lock()
	isReady := w.queuedBytes >= sufficientBatchSize || w.isDue || w.isClosed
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
			err = w.indexBatch(batch)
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
	if first := slices.IndexFunc(batch, (*writeRequest).isForeground); first >= 0 && err == nil {
		w.store.options.OnFlush(time.Since(batch[first].startTime))
	}
	for _, request := range batch {
		request.finish(err)
	}
}

func (w *writer) isSegmentFull() bool {
	return w.active != nil && (w.active.syncedSize.Load() >= w.store.options.SegmentSize || w.entries.countRecords() >= maxSegmentRecords)
}

// writeBatch is the durability point: it returns nil only after an fsync of every record of batch.
func (w *writer) writeBatch(batch []*writeRequest) error {
	if w.active != nil && !w.store.verifyFile(w.active) {
		w.sealSegment()
	}
	if w.active == nil {
		if err := w.createSegment(); err != nil {
			return err
		}
	}
	allowsDirect := w.store.options.AllowsDirectWrites
	isDirect := w.directPolicy.observeBatch(batch) && allowsDirect != nil && allowsDirect()
	w.appender.setAligned(isDirect)
	startTime, startSize := time.Now(), w.appender.getSize()
	defer func() {
		duration := time.Since(startTime)
		w.selector.RecordBatch(w.appender.getSize()-startSize, duration)
		w.batchDuration.Store(int64(duration))
		w.bytesPerSecond.Store(w.selector.EstimateBytes(time.Second))
	}()
	for _, request := range batch {
		for _, appended := range request.blocks {
			if err := w.appender.appendRecord(appended); err != nil {
				return err
			}
		}
	}
	w.syncCount.Add(1)
	return w.appender.sync()
}

func (w *writer) indexBatch(batch []*writeRequest) error {
	offset, records := w.active.syncedSize.Load(), w.batchRecords[:0]
	w.active.syncedSize.Store(w.appender.getSize())
	w.active.writeTime.Store(int64(time.Since(processStart)))
	// A flush in the middle of the batch then records how far its entries may reach.
	w.store.index.UpdateSegment(w.active.id, func(state *index.Segment) { state.Size = w.appender.getSize() })
	for _, request := range batch {
		for position, written := range request.blocks {
			stored := written.getHeader().locate(location{segmentID: w.active.id, offset: uint32(offset)})
			offset, records = stored.getEnd(), append(records, stored)
			w.trimmer.addRecord(stored)
			w.entries = w.entries.add(stored)
			if request.sources != nil {
				w.store.moveRecord(request.sources[position], stored.location)
			} else if err := w.store.insertRecord(stored, request.epoch); err != nil {
				return err
			}
		}
	}
	w.batchRecords = records
	w.store.index.UpdateSegment(w.active.id, func(state *index.Segment) { noteIndexedRecords(state, records) })
	return nil
}

func (w *writer) createSegment() error {
	filesystem, directory := w.store.options.FS, w.store.options.Directory
	if err := w.store.checkDirectory(); err != nil {
		return err
	}
	path, err := w.findUnusedPath()
	if err == nil {
		err = filesystem.MkdirAll(directory, 0o700) // An operator may have deleted it.
	}
	if err == nil {
		err = errors.Join(w.store.removeMarkFile(emptyMarkName), w.store.removeMarkFile(closedMarkName))
	}
	if err == nil {
		err = w.appender.open(filesystem, path)
	}
	if err != nil {
		return err
	}
	info, err := w.appender.file.Stat()
	if err := errors.Join(err, atomicfile.SyncDirectoryOn(filesystem, directory), atomicfile.SyncDirectoryOn(filesystem, filesystem.PathDir(directory))); err != nil {
		w.appender.close()
		return err
	}
	w.lastSegmentID++
	w.active = &segmentFile{id: w.lastSegmentID}
	w.active.matchInode(info)
	w.active.isActive.Store(true)
	w.active.isIdentified.Store(true)
	w.store.files.add(w.active)
	return nil
}

// findUnusedPath skips the IDs of segments that have appeared since Open, and returns the path of
// lastSegmentID+1. An empty file, which a failed createSegment leaves, counts as unused.
func (w *writer) findUnusedPath() (string, error) {
	for ; ; w.lastSegmentID++ {
		path := w.store.files.getPath(w.lastSegmentID+1, segmentSuffix)
		switch info, err := w.store.options.FS.Stat(path); {
		case errors.Is(err, fs.ErrNotExist), err == nil && info.Size() == 0:
			return path, nil
		case err != nil:
			return "", err
		}
	}
}

func (w *writer) sealSegment() {
	if w.active == nil {
		return
	}
	isIntact := w.store.verifyFile(w.active)
	size := w.appender.close()
	// A disk that fails every write would otherwise gain one empty segment for each attempt.
	if (len(w.entries) > 0 || w.store.files.remove(w.active) != nil) && isIntact {
		w.store.saveSummary(w.active.id, w.entries)
		w.store.index.UpdateSegment(w.active.id, func(state *index.Segment) { state.Size, state.IsComplete = size, true })
	}
	w.active.isActive.Store(false)
	w.active, w.entries = nil, nil
}
