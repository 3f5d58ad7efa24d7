package rpc

import (
	"bufio"
	"context"
	"net"
	"slices"

	"github.com/tessera-drive/tessera/internal/base/netio"
	"github.com/tessera-drive/tessera/internal/transport/eventloop"
)

const (
	readBufferSize = 4 << 10
	// maxNonBlockingWriteSize bounds the time that the event loop spends on one connection, and the backlog of a loopSocket.
	maxNonBlockingWriteSize = 512 << 10
)

// transport is the layers of one connection.
type transport struct {
	// stream is socket itself, or TLS above it.
	stream net.Conn
	socket net.Conn
	// records lies between TLS and socket. It is nil for plaintext.
	records *netio.Conn
	// loopSocket is socket, or nil if no event loop serves the connection.
	loopSocket  eventloop.Socket
	peerAddress string
}

// newTransport returns a plaintext transport that is closed when ctx ends. loop may be nil.
func newTransport(ctx context.Context, conn net.Conn, loop *eventloop.Loop) *transport {
	loopSocket := loop.NewSocket(conn)
	if loopSocket != nil {
		conn = loopSocket
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return &transport{stream: conn, socket: conn, loopSocket: loopSocket}
}

// prepareTLS returns the connection on which the caller builds the TLS stream.
func (t *transport) prepareTLS() net.Conn {
	t.records = netio.NewConn(t.socket)
	return t.records
}

// serve connects queue to the transport, calls startWriter and returns the result of readFrames.
func (t *transport) serve(queue *sendQueue, startWriter func(), readFrames func(*bufio.Reader) error) error {
	if t.loopSocket != nil {
		if err := t.loopSocket.Attach(); err != nil {
			return err
		}
	}
	queue.transport.Store(t)
	startWriter()
	reader := bufio.NewReaderSize(t.stream, readBufferSize)
	if t.loopSocket == nil {
		return readFrames(reader)
	}
	return t.loopSocket.Serve(func() error { return readFrames(reader) })
}

// setDeferrable is eventloop.Socket.SetDeferrable. It does nothing without an event loop.
func (t *transport) setDeferrable(isDeferrable bool) {
	if t.loopSocket != nil {
		t.loopSocket.SetDeferrable(isDeferrable)
	}
}

// writeChunks writes and recycles chunks. On an event loop it does not block, and may leave a backlog in loopSocket.
func (t *transport) writeChunks(chunks *chunkList) error {
	defer chunks.recycle()
	return t.writeBuffers(chunks.buffers)
}

// writeChunksAndWait is writeChunks, but returns only when the kernel has accepted every byte.
func (t *transport) writeChunksAndWait(chunks *chunkList) error {
	if t.loopSocket == nil {
		return t.writeChunks(chunks)
	}
	defer chunks.recycle()
	var group [][]byte
	groupSize := 0
	for _, chunk := range chunks.buffers {
		for part := range slices.Chunk(chunk, maxNonBlockingWriteSize) {
			if group, groupSize = append(group, part), groupSize+len(part); groupSize >= maxNonBlockingWriteSize {
				if err := t.writeBuffersAndDrain(group); err != nil {
					return err
				}
				group, groupSize = group[:0], 0
			}
		}
	}
	return t.writeBuffersAndDrain(group)
}

func (t *transport) writeBuffersAndDrain(buffers [][]byte) error {
	if err := t.writeBuffers(buffers); err != nil {
		return err
	}
	return t.loopSocket.DrainBacklog()
}

func (t *transport) writeBuffers(buffers [][]byte) error {
	if len(buffers) > 0 && t.loopSocket != nil && t.stream == t.socket {
		return t.loopSocket.WriteBuffers(buffers)
	}
	if t.records == nil {
		return t.writeToStream(buffers)
	}
	byteCount := 0
	for _, buffer := range buffers {
		byteCount += len(buffer)
	}
	return t.records.GatherRecords(byteCount, func() error { return t.writeToStream(buffers) })
}

func (t *transport) writeToStream(buffers [][]byte) error {
	for _, buffer := range buffers {
		if _, err := t.stream.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}
