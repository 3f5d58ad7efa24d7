package rpc

import (
	"context"
	"net"
	"runtime"
	"sync"

	"github.com/tessera-drive/tessera/internal/bufferpool"
	"github.com/tessera-drive/tessera/internal/fault"
	"github.com/tessera-drive/tessera/internal/netio"
)

const (
	// Small frames share a chunk of this size, which is one TLS record.
	chunkSize = 16 << 10
	// A larger frame has its own chunk and is marshaled outside the lock.
	maxSharedFrameSize = 8 << 10
	queueByteLimit     = 64 << 20
)

// transport is an established connection: stream is socket itself, or TLS above it.
type transport struct {
	socket *netio.Conn
	stream net.Conn
}

// sendQueue holds the frames that a connection has not yet written. Enqueuing never blocks on the network.
type sendQueue struct {
	signal chan struct{}

	mutex     sync.Mutex
	chunks    [][]byte
	byteCount int
}

func newSendQueue() *sendQueue {
	return &sendQueue{signal: make(chan struct{}, 1)}
}

// enqueue marshals one frame. message may be nil. At queueByteLimit it refuses requests
// with Overloaded. Other frames cannot be refused without closing the connection, so they have headroom.
func (q *sendQueue) enqueue(frame header, message Marshaler) error {
	size := headerSize
	if message != nil {
		size += message.SizeVT()
	}
	if size-headerSize > MaxMessageSize {
		return newTooLargeError(int64(size - headerSize))
	}
	var ownChunk []byte
	if size > maxSharedFrameSize {
		ownChunk = bufferpool.Get(size)
		if err := encodeFrame(ownChunk, frame, message); err != nil {
			return err
		}
	}

	q.mutex.Lock()
	previousCount := q.byteCount
	var err error
	switch {
	case previousCount >= queueByteLimit && (frame.kind == kindRequest || previousCount >= queueByteLimit+2*MaxMessageSize):
		err = Errorf(Overloaded, "send queue holds %d bytes, the limit is %d", previousCount, queueByteLimit)
	case ownChunk != nil:
		q.chunks = append(q.chunks, ownChunk)
	default:
		err = q.appendToSharedChunkLocked(frame, message, size)
	}
	if err == nil {
		q.byteCount += size
	}
	q.mutex.Unlock()

	if previousCount == 0 {
		notify(q.signal)
	}
	return err
}

func (q *sendQueue) appendToSharedChunkLocked(frame header, message Marshaler, size int) error {
	last := len(q.chunks) - 1
	if last < 0 || len(q.chunks[last])+size > cap(q.chunks[last]) {
		q.chunks = append(q.chunks, bufferpool.Get(chunkSize)[:0])
		last++
	}
	offset := len(q.chunks[last])
	extended := q.chunks[last][:offset+size]
	if err := encodeFrame(extended[offset:], frame, message); err != nil {
		return err
	}
	q.chunks[last] = extended
	return nil
}

// writeTo writes queued frames until ctx ends or a write fails.
func (q *sendQueue) writeTo(ctx context.Context, connection transport, peerAddress string) error {
	var chunks [][]byte
	for {
		select {
		case <-q.signal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		// Runnable goroutines enqueue first and share the system call. An idle process returns at once.
		runtime.Gosched()
		if err := fault.WaitUntilReachable(ctx, peerAddress); err != nil {
			return err
		}
		q.mutex.Lock()
		chunks, q.chunks, q.byteCount = q.chunks, chunks[:0], 0
		q.mutex.Unlock()
		if err := connection.writeChunks(chunks); err != nil {
			return err
		}
		clear(chunks)
	}
}

func (t transport) writeChunks(chunks [][]byte) error {
	if len(chunks) > 1 || len(chunks) == 1 && len(chunks[0]) > chunkSize && t.stream != t.socket {
		t.socket.Cork()
	}
	for _, chunk := range chunks {
		if _, err := t.stream.Write(chunk); err != nil {
			return err
		}
		bufferpool.Put(chunk)
	}
	return t.socket.Uncork()
}

// notify makes a channel of capacity 1 readable, without blocking.
func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
