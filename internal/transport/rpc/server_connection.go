package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	handshakeTimeout      = 10 * time.Second
	progressChunkSize     = 64 << 10
	maxHelloSize          = 1024
	maxCallsPerConnection = 16384
)

// serverConnection is the accepting side of a connection.
type serverConnection struct {
	server          *Server
	ctx             context.Context
	cancel          context.CancelFunc
	queue           *sendQueue
	peerAddress     string
	peerCertificate *x509.Certificate
	goroutines      sync.WaitGroup
	// uncheckedBytes and pongTime belong to the reader. See noteProgress.
	uncheckedBytes int
	pongTime       time.Time
	// isDeferrable belongs to the reader. See Request.DeferConnection.
	isDeferrable bool

	mutex sync.Mutex
	calls map[uint64]*serverCall
}

// serverCall is a request whose handler runs on its own goroutine.
type serverCall struct {
	connection      *serverConnection
	callID          uint64
	ctx             context.Context
	cancel          context.CancelFunc
	unconsumedBytes atomic.Int64
	creditSignal    chan struct{}
}

func (s *Server) serveConnection(ctx context.Context, conn net.Conn) {
	connection := &serverConnection{server: s, queue: newSendQueue(), calls: map[uint64]*serverCall{}}
	connection.ctx, connection.cancel = context.WithCancel(context.WithValue(ctx, connectionKey{}, connection))
	defer connection.goroutines.Wait()
	defer connection.cancel()
	established := newTransport(connection.ctx, conn, s.loop.Load())

	timeout := time.AfterFunc(handshakeTimeout, connection.cancel)
	err := connection.runHandshake(established)
	timeout.Stop()
	if err != nil {
		if connection.ctx.Err() == nil && !errors.Is(err, io.EOF) {
			s.refusalLog.Do(func() {
				s.options.Logger.Warn("refused a peer connection", "remote_address", conn.RemoteAddr().String(), "error", err)
			})
		}
		return
	}
	// The client reports transport errors, so this side only closes the connection.
	startWriter := func() {
		connection.goroutines.Go(func() {
			defer connection.cancel()
			_ = connection.queue.runWriter(connection.ctx)
		})
	}
	_ = established.serve(connection.queue, startWriter, connection.readFrames)
}

// runHandshake authenticates the peer and checks its hello frame.
func (c *serverConnection) runHandshake(established *transport) error {
	if c.server.options.TLS != nil {
		stream := tls.Server(established.prepareTLS(), c.server.options.TLS)
		if err := stream.Handshake(); err != nil {
			return err
		}
		established.stream = stream
		if certificates := stream.ConnectionState().PeerCertificates; len(certificates) > 0 {
			c.peerCertificate = certificates[0]
		}
	}
	frame, size, err := readHeader(established.stream, new([headerSize]byte))
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return c.sendRefusal(established, refusal) // A client of another version reads only the version in its header.
	}
	if err != nil {
		return err
	}
	if frame.kind != kindHello || size > maxHelloSize {
		return fmt.Errorf("first frame has kind %d and %d bytes, expected a hello", frame.kind, size)
	}
	hello := make([]byte, size)
	if _, err := io.ReadFull(established.stream, hello); err != nil {
		return err
	}
	clusterID, peerAddress, _ := strings.Cut(string(hello), fieldSeparator)
	if clusterID != c.server.options.ClusterID {
		return c.sendRefusal(established, Errorf(PermissionDenied, "client is in cluster %q but server is in cluster %q", clusterID, c.server.options.ClusterID))
	}
	c.peerAddress, established.peerAddress = peerAddress, peerAddress
	return nil
}

// sendRefusal tells the client why its handshake fails, and returns refusal.
func (c *serverConnection) sendRefusal(established *transport, refusal error) error {
	err := c.queue.enqueue(header{kind: kindError}, encodeError(refusal))
	return errors.Join(refusal, err, established.writeChunks(&c.queue.chunks))
}

func (c *serverConnection) readFrames(reader *bufio.Reader) error {
	var scratch [headerSize]byte
	connection := c.queue.transport.Load()
	for {
		connection.setDeferrable(c.isDeferrable)
		frame, size, err := readHeader(reader, &scratch)
		if err != nil {
			return err
		}
		// A frame that exceeds the socket's buffer would otherwise take one window for each refill.
		connection.setDeferrable(false)
		if frame.kind == kindRequest {
			err = c.dispatchRequest(reader, frame, size)
		} else if _, err = reader.Discard(size); err == nil {
			err = c.handleControlFrame(frame)
		}
		if err != nil {
			return err
		}
	}
}

func (c *serverConnection) handleControlFrame(frame header) error {
	if frame.kind == kindPing {
		return c.queue.enqueue(header{kind: kindPong}, nil)
	}
	c.mutex.Lock()
	call := c.calls[frame.callID]
	c.mutex.Unlock()
	switch {
	case call == nil:
	case frame.kind == kindCancel:
		call.cancel()
	case frame.kind == kindCredit:
		call.unconsumedBytes.Add(-streamCreditSize)
		wait.SendSignal(call.creditSignal)
	}
	return nil
}

func (c *serverConnection) authorizeMethod(method Method) error {
	if authorize := c.server.options.Authorize; authorize != nil && c.peerCertificate != nil {
		return authorize(c.peerCertificate, method)
	}
	return nil
}

func (c *serverConnection) findRoute(method Method) (*route, error) {
	if err := c.authorizeMethod(method); err != nil {
		return nil, err
	}
	handlers, isRegistered := c.server.routes.Load(method)
	if !isRegistered {
		return nil, Errorf(Unavailable, "the node is starting, or its role does not serve method %d", method)
	}
	return handlers.(*route), nil
}

func (c *serverConnection) dispatchRequest(reader *bufio.Reader, frame header, size int) error {
	handlers, err := c.findRoute(frame.method)
	if err != nil {
		c.reply(frame.callID, nil, err)
		_, err = reader.Discard(size)
		return err
	}
	var body []byte
	if handlers.handleInline != nil {
		body = bufferpool.Get(size)
	} else {
		body = make([]byte, size)
	}
	for part := range slices.Chunk(body, progressChunkSize) {
		if _, err := io.ReadFull(reader, part); err != nil {
			return err
		}
		c.noteProgress(len(part))
	}
	if handlers.handleInline != nil {
		handlers.handleInline(&Request{Body: body, connection: c, callID: frame.callID})
	} else {
		c.startCall(handlers, frame.callID, body)
	}
	return nil
}

// noteProgress sends a pong in each livenessInterval while requests arrive, because the client's ping queues behind them.
func (c *serverConnection) noteProgress(byteCount int) {
	if c.uncheckedBytes += byteCount; c.uncheckedBytes < progressChunkSize {
		return
	}
	if c.uncheckedBytes = 0; time.Since(c.pongTime) >= livenessInterval {
		c.pongTime = time.Now()
		_ = c.queue.enqueue(header{kind: kindPong}, nil) // A full queue has other frames for the client.
	}
}

func (c *serverConnection) startCall(handlers *route, callID uint64, body []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls) >= maxCallsPerConnection {
		c.reply(callID, nil, Errorf(Overloaded, "connection has reached its limit of %d concurrent calls", maxCallsPerConnection))
		return
	}
	call := &serverCall{connection: c, callID: callID, creditSignal: make(chan struct{}, 1)}
	call.ctx, call.cancel = context.WithCancel(c.ctx)
	c.calls[callID] = call
	c.goroutines.Go(func() {
		response, err := handlers.handleCall(call, body)
		c.reply(callID, response, err)
		call.cancel()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.calls, callID)
	})
}

func (c *serverConnection) reply(callID uint64, response Marshaler, err error) {
	if callID == 0 || c.ctx.Err() != nil {
		return
	}
	if err == nil {
		err = c.queue.enqueue(header{kind: kindResponse, callID: callID}, response)
	}
	if err != nil && c.queue.enqueue(header{kind: kindError, callID: callID}, encodeError(err)) != nil {
		c.cancel()
	}
}
