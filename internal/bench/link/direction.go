package link

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// A segment holds the bytes of 1/segmentsPerSecond seconds, within these bounds.
	segmentsPerSecond = 8000
	minSegmentSize    = 1460
	maxSegmentSize    = 64 << 10
	// queueTime is how long before the end of a segment's transmission its connection may add
	// the next. A goroutine that wakes late by less than this does not leave the link idle.
	queueTime = 4 * time.Millisecond
	// maxUnreadBytes may have arrived for one connection before its sender has to wait for the receiver.
	maxUnreadBytes = 256 << 10
	// unlimitedBytesPerSecond sizes the buffers of a link without a rate.
	unlimitedBytesPerSecond = 1_250_000_000
)

// direction is one half of a Link.
type direction struct {
	delay          time.Duration
	bytesPerSecond int64
	segmentSize    int
	// maxQueuedBytes bounds what one connection has sent and its receiver has not read.
	maxQueuedBytes int
	byteCount      atomic.Int64

	mutex     sync.Mutex
	busyUntil time.Time
}

func newDirection(delay time.Duration, bytesPerSecond int64) *direction {
	rate := float64(bytesPerSecond)
	if bytesPerSecond == 0 {
		rate = unlimitedBytesPerSecond
	}
	return &direction{
		delay: delay, bytesPerSecond: bytesPerSecond,
		segmentSize:    int(min(max(rate/segmentsPerSecond, minSegmentSize), maxSegmentSize)),
		maxQueuedBytes: int(rate*(delay+2*queueTime).Seconds()) + maxUnreadBytes,
	}
}

// reserveTransmission returns the time at which the last of byteCount further bytes enters the link.
func (d *direction) reserveTransmission(byteCount int) time.Time {
	d.byteCount.Add(int64(byteCount))
	now := time.Now()
	if d.bytesPerSecond == 0 {
		return now
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	d.busyUntil = d.busyUntil.Add(time.Duration(byteCount) * time.Second / time.Duration(d.bytesPerSecond))
	return d.busyUntil
}

// forwardStream copies source to destination, and closes destination one delay after source has ended, or when ctx ends.
func (d *direction) forwardStream(ctx context.Context, destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	defer context.AfterFunc(ctx, func() { destination.Close() })()
	queue := newSegmentQueue(d.maxQueuedBytes)
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { d.sendSegments(ctx, queue, source) })
	for {
		next := queue.popSegment()
		if wait.SleepUntil(ctx, next.arrivalTime); next.data == nil {
			return
		}
		_, _ = destination.Write(next.data) // The opposite direction reads the failure and closes source.
		bufferpool.Put(next.data)
	}
}

func (d *direction) sendSegments(ctx context.Context, queue *segmentQueue, source io.Reader) {
	buffer := make([]byte, d.segmentSize)
	for {
		byteCount, err := source.Read(buffer)
		if byteCount > 0 {
			transmissionEnd := d.reserveTransmission(byteCount)
			queue.pushSegment(segment{append(bufferpool.Get(byteCount)[:0], buffer[:byteCount]...), transmissionEnd.Add(d.delay)})
			wait.SleepUntil(ctx, transmissionEnd.Add(-queueTime))
		}
		if err != nil || ctx.Err() != nil {
			queue.pushSegment(segment{arrivalTime: time.Now().Add(d.delay)})
			return
		}
	}
}

// segment is data in transit. One with nil data ends the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// segmentQueue is a FIFO with a bound in bytes, for one producer and one consumer.
type segmentQueue struct {
	mutex               sync.Mutex
	changed             *sync.Cond
	segments            []segment
	byteCount, maxBytes int
}

func newSegmentQueue(maxBytes int) *segmentQueue {
	queue := &segmentQueue{maxBytes: maxBytes}
	queue.changed = sync.NewCond(&queue.mutex)
	return queue
}

// pushSegment adds next, and then waits until there is room for more.
func (q *segmentQueue) pushSegment(next segment) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.segments, q.byteCount = append(q.segments, next), q.byteCount+len(next.data)
	q.changed.Signal()
	for q.byteCount > q.maxBytes {
		q.changed.Wait()
	}
}

func (q *segmentQueue) popSegment() segment {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.segments) == 0 {
		q.changed.Wait()
	}
	first := q.segments[0]
	q.segments[0], q.segments, q.byteCount = segment{}, q.segments[1:], q.byteCount-len(first.data)
	q.changed.Signal()
	return first
}
