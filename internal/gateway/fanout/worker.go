package fanout

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// heartbeatInterval is the age at which a stream's heartbeat is due. Together
	// with heartbeatTick it leaves 225 ms of slack below the promised second.
	heartbeatInterval = 750 * time.Millisecond
	heartbeatTick     = 25 * time.Millisecond
	// heartbeatCheckCount is the number of queued flushes between two checks for
	// due heartbeats, so that a long queue cannot delay them.
	heartbeatCheckCount = 64
	// maxHeartbeatLag is within that slack, so load is held back before a heartbeat misses its second.
	maxHeartbeatLag = 150 * time.Millisecond
	maxFlushLag     = 300 * time.Millisecond
)

// worker is the goroutine that writes to a subset of the streams. It never
// blocks: sinks are non-blocking and journal reads run in other goroutines.
type worker struct {
	signal chan struct{}
	// dueTime is when the next heartbeat is due, as a time.Duration since startTime.
	dueTime   atomic.Int64
	startTime time.Time
	// queueTime and batchTime are when the oldest stream of the queue and of the current batch was woken, or 0.
	queueTime, batchTime atomic.Int64

	mu struct {
		sync.Mutex
		queue []*Stream // holds each stream at most once
	}

	// Owned by the worker's goroutine.
	heartbeatOrder list.List // of *Stream, oldest heartbeat first
	buffer         []byte
}

func newWorker() *worker {
	created := &worker{signal: make(chan struct{}, 1), startTime: time.Now()}
	created.setOldestHeartbeat(created.startTime)
	return created
}

func (w *worker) setOldestHeartbeat(heartbeatTime time.Time) {
	w.dueTime.Store(int64(heartbeatTime.Sub(w.startTime) + heartbeatInterval))
}

// isLate reports whether a heartbeat or a flush is overdue. Any goroutine may call it.
func (w *worker) isLate() bool {
	now, wakeTime := time.Since(w.startTime), time.Duration(cmp.Or(w.batchTime.Load(), w.queueTime.Load()))
	return now-time.Duration(w.dueTime.Load()) > maxHeartbeatLag || wakeTime != 0 && now-wakeTime > maxFlushLag
}

func (w *worker) enqueue(stream *Stream) {
	w.mu.Lock()
	w.mu.queue = append(w.mu.queue, stream)
	wasEmpty := len(w.mu.queue) == 1
	if wasEmpty {
		w.queueTime.Store(int64(time.Since(w.startTime)))
	}
	w.mu.Unlock()
	if wasEmpty {
		wait.SendSignal(w.signal)
	}
}

func (w *worker) run(ctx context.Context) {
	timer := time.NewTimer(heartbeatInterval)
	defer timer.Stop()
	var batch []*Stream
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(max(w.sendDueHeartbeats(), heartbeatTick))
		case <-w.signal:
			w.mu.Lock()
			batch, w.mu.queue = w.mu.queue, batch[:0]
			w.batchTime.Store(w.queueTime.Swap(0))
			w.mu.Unlock()
			w.flushBatch(batch)
			w.batchTime.Store(0)
			clear(batch)
		}
	}
}

func (w *worker) flushBatch(batch []*Stream) {
	now := time.Now()
	for index, stream := range batch {
		if (index+1)%heartbeatCheckCount == 0 {
			w.sendDueHeartbeats()
			now = time.Now()
		}
		stream.isQueued.Store(false)
		stream.flush(now)
	}
}

// sendDueHeartbeats returns the time until the next heartbeat is due.
func (w *worker) sendDueHeartbeats() time.Duration {
	now := time.Now()
	for element := w.heartbeatOrder.Front(); element != nil; element = w.heartbeatOrder.Front() {
		stream := element.Value.(*Stream)
		w.setOldestHeartbeat(stream.heartbeatTime)
		if remaining := heartbeatInterval - now.Sub(stream.heartbeatTime); remaining > 0 {
			return remaining
		}
		stream.flush(now)
	}
	w.setOldestHeartbeat(now)
	return heartbeatInterval
}

// recordHeartbeat moves stream to the end of the heartbeat order.
func (w *worker) recordHeartbeat(stream *Stream, now time.Time) {
	stream.heartbeatTime = now
	if stream.heartbeatElement == nil {
		stream.heartbeatElement = w.heartbeatOrder.PushBack(stream)
	} else {
		w.heartbeatOrder.MoveToBack(stream.heartbeatElement)
	}
}
