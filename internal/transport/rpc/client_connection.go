package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/transport/eventloop"
)

type pendingCall struct {
	finish      func(body []byte, err error)
	receiveItem func(body []byte) // Set for streams only.
}

// clientConnection is the dialing side of a connection. It accepts frames while it is still dialing.
type clientConnection struct {
	address string
	ctx     context.Context
	fail    context.CancelCauseFunc
	queue   *sendQueue
	// established is closed after the TLS handshake has set peerNodeID.
	established chan struct{}
	peerNodeID  string

	hasSentSinceReceive atomic.Bool
	silentTickCount     atomic.Int32
	// incomingCallID is that of the frame whose body is being read, or 0.
	incomingCallID atomic.Uint64
	// transferTime is that of the pool.
	transferTime *atomic.Pointer[time.Time]

	mutex      sync.Mutex
	calls      map[uint64]pendingCall
	lastCallID uint64
}

func newClientConnection(ctx context.Context, address string, options PoolOptions) *clientConnection {
	connection := &clientConnection{address: address, queue: newSendQueue(), established: make(chan struct{}), calls: map[uint64]pendingCall{}}
	connection.ctx, connection.fail = context.WithCancelCause(ctx)
	connection.sendControl(header{kind: kindHello}, Bytes(options.ClusterID+fieldSeparator+options.Address))
	return connection
}

func (c *clientConnection) getFailure() error {
	return Errorf(Unavailable, "connection to %s failed: %v", c.address, context.Cause(c.ctx))
}

func (c *clientConnection) send(frame header, message Marshaler) error {
	if c.ctx.Err() != nil {
		return c.getFailure()
	}
	c.hasSentSinceReceive.Store(true)
	return c.queue.enqueue(frame, message)
}

// sendControl sends a frame whose loss would stall the connection or leak a handler.
func (c *clientConnection) sendControl(frame header, message Marshaler) {
	if err := c.send(frame, message); err != nil {
		c.fail(err)
	}
}

// startCall either returns an error or guarantees one invocation of call.finish, unless the call is canceled.
func (c *clientConnection) startCall(method Method, request Marshaler, call pendingCall) (uint64, error) {
	c.mutex.Lock()
	c.lastCallID++
	callID := c.lastCallID
	c.calls[callID] = call
	c.mutex.Unlock()
	if err := c.send(header{kind: kindRequest, method: method, callID: callID}, request); err != nil {
		if _, isPending := c.findCall(callID, true); isPending {
			return 0, err
		}
	}
	return callID, nil
}

func (c *clientConnection) findCall(callID uint64, shouldRemove bool) (pendingCall, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call, isPending := c.calls[callID]
	if shouldRemove {
		delete(c.calls, callID)
	}
	return call, isPending
}

func (c *clientConnection) cancelCall(callID uint64) {
	if _, isPending := c.findCall(callID, true); isPending {
		c.sendControl(header{kind: kindCancel, callID: callID}, nil)
	}
}

func (c *clientConnection) checkLiveness() {
	c.mutex.Lock()
	isAwaitingData := len(c.calls) > 0 || c.hasSentSinceReceive.Load()
	c.mutex.Unlock()
	if !isAwaitingData {
		return
	}
	switch c.silentTickCount.Add(1) {
	case pingTickCount:
		c.sendControl(header{kind: kindPing}, nil)
	case closeTickCount:
		c.fail(fmt.Errorf("no data received for %s", closeTickCount*livenessInterval))
	}
}

// run serves the connection until it fails, and then fails its pending calls.
func (c *clientConnection) run(options PoolOptions, loop *eventloop.Loop) {
	var writer sync.WaitGroup
	defer writer.Wait()
	connection, err := c.dial(options, loop)
	if err == nil {
		err = connection.serve(c.queue, func() { writer.Go(func() { c.fail(c.queue.runWriter(c.ctx)) }) }, c.readFrames)
	}
	c.fail(err)

	c.mutex.Lock()
	calls := c.calls
	c.calls = map[uint64]pendingCall{}
	c.mutex.Unlock()
	for _, call := range calls {
		call.finish(nil, c.getFailure())
	}
}

func (c *clientConnection) dial(options PoolOptions, loop *eventloop.Loop) (*transport, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	var timer sync.WaitGroup
	defer timer.Wait()
	defer cancel()
	timer.Go(func() { c.enforceDialTimeout(ctx) })
	conn, err := options.Dial(ctx, c.address)
	if err != nil {
		return nil, err
	}
	connection := newTransport(c.ctx, conn, loop)
	connection.peerAddress = c.address
	if options.TLS == nil {
		return connection, nil
	}
	stream := tls.Client(connection.prepareTLS(), scopeSessions(options.TLS, c.address))
	connection.stream = stream
	if err = stream.HandshakeContext(ctx); err == nil {
		c.peerNodeID = stream.ConnectionState().PeerCertificates[0].Subject.CommonName // A client always has the server's certificate.
		close(c.established)
	}
	return connection, err
}

// checkPeer waits for the TLS handshake, and returns an error unless the peer's certificate names nodeID.
func (c *clientConnection) checkPeer(ctx context.Context, nodeID string) error {
	select {
	case <-c.established:
	case <-c.ctx.Done():
		return c.getFailure()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.peerNodeID != nodeID {
		return Errorf(Unavailable, "node %q answers at %s, expected node %q", c.peerNodeID, c.address, nodeID)
	}
	return nil
}

// enforceDialTimeout fails the connection after dialTimeout, unless ctx ends first.
func (c *clientConnection) enforceDialTimeout(ctx context.Context) {
	for range dialStepCount {
		if wait.Sleep(ctx, dialTimeout/dialStepCount) != nil {
			return
		}
	}
	c.fail(fmt.Errorf("not established within %s", dialTimeout))
}

// allocateBody lets the receiver of a large reply recycle it. A smaller one may be retained, and so gets no spare capacity.
func allocateBody(size int) []byte {
	const minPooledBodySize = 64 << 10
	if size >= minPooledBodySize {
		return bufferpool.Get(size)
	}
	return make([]byte, size)
}

func (c *clientConnection) readFrames(reader *bufio.Reader) error {
	var scratch [headerSize]byte
	for {
		frame, size, err := readHeader(reader, &scratch)
		if err != nil {
			return err
		}
		c.silentTickCount.Store(0)
		c.hasSentSinceReceive.Store(false)
		c.incomingCallID.Store(frame.callID)
		body := allocateBody(size)
		for part := range slices.Chunk(body, livenessChunkSize) {
			if _, err := io.ReadFull(reader, part); err != nil {
				return err
			}
			if c.silentTickCount.Store(0); len(part) == livenessChunkSize {
				c.transferTime.Store(new(time.Now()))
			}
		}
		c.incomingCallID.Store(0)
		if frame.kind == kindError && frame.callID == 0 {
			return decodeError(body)
		}
		call, isPending := c.findCall(frame.callID, frame.kind != kindStreamItem)
		switch {
		case !isPending:
		case frame.kind == kindResponse:
			call.finish(body, nil)
		case frame.kind != kindStreamItem:
			call.finish(nil, decodeError(body))
		case call.receiveItem != nil:
			call.receiveItem(body)
		}
	}
}
