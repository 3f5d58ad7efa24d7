package rpc

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// Small frames share a chunk of this size, which is one TLS record.
	chunkSize = 16 << 10
	// A larger frame has its own chunk and is marshaled outside the lock.
	maxSharedFrameSize = 8 << 10
	queueByteLimit     = 64 << 20
)

// sendQueue holds the frames that a connection has not yet written. Enqueuing never blocks on the network.
type sendQueue struct {
	signal chan struct{}
	// transport is nil until the connection is established.
	transport atomic.Pointer[transport]
	// loopTask is writeWithoutBlocking, bound once so that scheduling it does not allocate.
	loopTask func()
	link     fault.Link

	// writeMutex is held by whichever of runWriter and the event loop is writing. It is taken before mutex.
	writeMutex    sync.Mutex
	writtenChunks chunkList
	writeError    error

	mutex     sync.Mutex
	chunks    chunkList
	byteCount int
}

func newSendQueue() *sendQueue {
	queue := &sendQueue{signal: make(chan struct{}, 1)}
	queue.loopTask = queue.writeWithoutBlocking
	return queue
}

// enqueue marshals one frame. message may be nil. At queueByteLimit it refuses requests
// with Overloaded. Other frames cannot be refused without closing the connection, so they have headroom.
func (q *sendQueue) enqueue(frame header, message Marshaler) error {
	if !fault.IsAvailable {
		return q.appendFrame(frame, message)
	}
	connection := q.transport.Load()
	if connection == nil || !q.link.IsImpaired(connection.peerAddress) {
		return q.appendFrame(frame, message)
	}
	var body Bytes
	if message != nil {
		body = make(Bytes, message.SizeVT())
		if _, err := message.MarshalToSizedBufferVT(body); err != nil {
			return err
		}
	}
	q.link.Send(connection.peerAddress, headerSize+len(body), func() {
		if q.appendFrame(frame, body) != nil {
			connection.socket.Close() // The sender can no longer be told.
		}
	})
	return nil
}

func (q *sendQueue) appendFrame(frame header, message Marshaler) error {
	size := headerSize
	if message != nil {
		size += message.SizeVT()
	}
	if size-headerSize > MaxMessageSize {
		return newTooLargeError(int64(size - headerSize))
	}
	var ownChunk []byte
	forwarded, isForwarded := message.(*forwardedMessage)
	pooled, isPooled := message.(*PooledBytes)
	if size > maxSharedFrameSize {
		var err error
		switch {
		case isForwarded:
			ownChunk, err = forwarded.encodeWithoutBody(frame)
		case isPooled:
			ownChunk = make([]byte, headerSize)
			encodeHeader(ownChunk, frame, size-headerSize)
		default:
			ownChunk = bufferpool.Get(size)
			err = encodeFrame(ownChunk, frame, message)
		}
		if err != nil {
			return err
		}
	}

	q.mutex.Lock()
	previousCount := q.byteCount
	var err error
	switch {
	case previousCount >= queueByteLimit && (frame.kind == kindRequest || previousCount >= queueByteLimit+2*MaxMessageSize):
		err = Errorf(Overloaded, "send queue holds %d bytes, the limit is %d", previousCount, queueByteLimit)
	case ownChunk == nil:
		err = q.chunks.appendSmallFrame(frame, message, size)
		if isPooled {
			bufferpool.Put(pooled.Buffer)
		}
	case isForwarded:
		q.chunks.appendForwarded(ownChunk, forwarded.request)
	case isPooled:
		q.chunks.appendPooled(ownChunk, pooled)
	default:
		q.chunks.appendChunk(ownChunk, nil)
	}
	if err == nil {
		q.byteCount += size
	}
	q.mutex.Unlock()

	if previousCount == 0 {
		q.scheduleWrite()
	}
	return err
}

// scheduleWrite arranges for the queued frames to be written, by the event loop if that is awake.
func (q *sendQueue) scheduleWrite() {
	if connection := q.transport.Load(); connection == nil || connection.loopSocket == nil || !connection.loopSocket.TrySchedule(q.loopTask) {
		wait.SendSignal(q.signal)
	}
}

// writeWithoutBlocking runs on the event loop. It leaves large writes, waiting and failures to runWriter.
func (q *sendQueue) writeWithoutBlocking() {
	connection, isFinished := q.transport.Load(), false
	if fault.IsReachable(connection.peerAddress) && q.writeMutex.TryLock() {
		if q.writeError == nil && !connection.loopSocket.HasBacklog() && q.takeChunksLocked(maxNonBlockingWriteSize) {
			q.writeError = connection.writeChunks(&q.writtenChunks)
			isFinished = q.writeError == nil && !connection.loopSocket.HasBacklog()
		}
		q.writeMutex.Unlock()
	}
	if !isFinished {
		wait.SendSignal(q.signal)
	}
}

// takeChunksLocked moves the queued frames to writtenChunks, unless they exceed maxByteCount. It requires writeMutex.
func (q *sendQueue) takeChunksLocked(maxByteCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount > maxByteCount {
		return false
	}
	q.writtenChunks, q.chunks, q.byteCount = q.chunks, q.writtenChunks, 0
	return true
}

// runWriter writes queued frames to q.transport until ctx ends or a write fails.
func (q *sendQueue) runWriter(ctx context.Context) error {
	connection := q.transport.Load()
	for {
		select {
		case <-q.signal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// Runnable goroutines enqueue first and share the system call. An idle process returns at once.
		runtime.Gosched()
		if err := fault.WaitUntilReachable(ctx, connection.peerAddress); err != nil {
			return err
		}
		if err := q.writeAndWait(connection); err != nil {
			return err
		}
	}
}

func (q *sendQueue) writeAndWait(connection *transport) error {
	q.writeMutex.Lock()
	defer q.writeMutex.Unlock()
	if q.writeError == nil {
		q.takeChunksLocked(math.MaxInt)
		q.writeError = connection.writeChunksAndWait(&q.writtenChunks)
	}
	return q.writeError
}
