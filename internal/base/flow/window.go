// Package flow schedules the bulk requests that share one direction of a device's link.
//
// More requests than the link needs only delay each other: none completes until
// nearly all do, and an interruption loses them all. A Window therefore admits
// about targetDuration of data at the measured rate, least remaining work first.
package flow

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// MinScheduledSize is the smallest request that waits for a Window.
	MinScheduledSize = 256 << 10

	targetDuration = 2 * time.Second
	// With minRequestCount requests, the link does not idle between two, and one stalled request does not stop the others.
	minRequestCount = 2
	// A request waits at most one second for each ageingRate bytes by which its transfer is larger than a later one.
	ageingRate = 1 << 20
	// A transfer that is overtakingFactor times smaller than all in flight starts even if the window is full.
	// The larger ones then get 1/overtakingFactor of the window.
	overtakingFactor = 4
)

type transferSizeKey struct{}

// WithTransferSize marks the requests made with the returned context as part of a transfer that has size bytes left at its start.
// If ctx belongs to a larger transfer, that size stays.
func WithTransferSize(ctx context.Context, size int64) context.Context {
	return context.WithValue(ctx, transferSizeKey{}, max(size, GetTransferSize(ctx)))
}

// GetTransferSize returns the size that WithTransferSize has set, or 0.
func GetTransferSize(ctx context.Context) int64 {
	size, _ := ctx.Value(transferSizeKey{}).(int64)
	return size
}

// Window limits the bytes in flight. The zero value is ready, and it is safe for concurrent use.
type Window struct {
	mutex          sync.Mutex
	limit          int64
	bytesPerSecond float64
	deliveredBytes int64
	transit        transit
	inFlight       []*Request
	waiting        []*Request // Ordered by dueTime.
}

// Request is one call of Window.Run. It is nil for one that is too small to be scheduled.
type Request struct {
	window *Window
	// transitTimer is set while the bytes that have not arrived count as in transit.
	transitTimer        *time.Timer
	arrivedBytes        int64
	size, remainingSize int64
	dueTime             time.Time
	admitted, finished  chan struct{}
	isPreemptible       bool

	startTime           time.Time
	startDeliveredBytes int64
}

// Run calls transmit, which moves size bytes, once the window admits it.
func (w *Window) Run(ctx context.Context, size int64, transmit func(*Request) error) (err error) {
	if size < MinScheduledSize {
		return transmit(nil)
	}
	current := w.enqueueRequest(ctx, size)
	select {
	case <-current.admitted:
		err = transmit(current)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	w.finishRequest(current, err == nil)
	return err
}

func (w *Window) enqueueRequest(ctx context.Context, size int64) *Request {
	added := &Request{window: w, size: size, remainingSize: max(size, GetTransferSize(ctx)), admitted: make(chan struct{}), finished: make(chan struct{})}
	added.isPreemptible = ctx.Value(preemptionKey{}) != nil
	added.dueTime = time.Now().Add(time.Duration(added.remainingSize) * (time.Second / ageingRate))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(w.waiting, added.dueTime, func(other *Request, dueTime time.Time) int { return other.dueTime.Compare(dueTime) })
	w.waiting = slices.Insert(w.waiting, index, added)
	w.admitRequestsLocked()
	return added
}

func (w *Window) finishRequest(finished *Request, isDelivered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if close(finished.finished); finished.transitTimer != nil {
		finished.transitTimer.Stop()
	}
	isFinished := func(other *Request) bool { return other == finished }
	w.inFlight, w.waiting = slices.DeleteFunc(w.inFlight, isFinished), slices.DeleteFunc(w.waiting, isFinished)
	if isDelivered {
		w.recordArrivalLocked(finished, max(0, finished.size-finished.arrivedBytes))
		w.deliveredBytes += finished.size
		duration := max(time.Since(finished.startTime), time.Millisecond)
		w.bytesPerSecond = float64(w.deliveredBytes-finished.startDeliveredBytes) / duration.Seconds()
		w.limit = int64(w.bytesPerSecond * targetDuration.Seconds())
	}
	w.admitRequestsLocked()
}

func (w *Window) admitRequestsLocked() {
	w.waiting = slices.DeleteFunc(w.waiting, func(next *Request) bool {
		if !w.hasRoomLocked(next) {
			return false
		}
		next.startTime, next.startDeliveredBytes = time.Now(), w.deliveredBytes
		w.inFlight = append(w.inFlight, next)
		w.startTransitLocked(next)
		close(next.admitted)
		return true
	})
}

func (w *Window) hasRoomLocked(next *Request) bool {
	var inFlightBytes int64
	requestCount, mayOvertake, limit := 0, true, w.limit
	for _, other := range w.inFlight {
		if w.isPreemptedLocked(other, next) {
			continue
		}
		requestCount, inFlightBytes = requestCount+1, inFlightBytes+other.size
		mayOvertake = mayOvertake && next.remainingSize <= other.remainingSize/overtakingFactor
		if other.remainingSize <= next.remainingSize/overtakingFactor {
			limit = w.limit / overtakingFactor
		}
	}
	return requestCount < w.getMinRequestCountLocked() || inFlightBytes < limit && w.hasTransitRoomLocked(next) || mayOvertake
}
