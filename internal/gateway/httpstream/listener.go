// Package httpstream provides the connections beneath a gateway's HTTP server,
// and turns a response into a non-blocking sink for a long-lived event stream.
//
// net/http holds a goroutine and two buffers for each connection, which is most of
// a device's cost. So an HTTP/1.1 connection stays with net/http only while it is
// in use. Between requests it is parked (see http1Connection). For an event stream
// it is hijacked, and nothing reads from it: the next write detects a closed peer.
// Other event streams (HTTP/2, HTTP/1.0) keep their handler goroutine.
//
// A parked connection serves the SDK's commits and block fetches itself, with the
// same handler; see parseDirectRequest.
package httpstream

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/netio"
)

const (
	headerTimeout = 20 * time.Second
	idleTimeout   = 2 * time.Minute
)

// Listener accepts devices for an HTTP server.
type Listener struct {
	net.Listener
	// BeforeRequestHandshake, if set before RunServer, may block. It precedes each key exchange except that of a watch stream.
	BeforeRequestHandshake func()

	ctx        context.Context // ends on Close
	cancel     context.CancelFunc
	tlsConfig  *tls.Config
	handshakes handshakeGate
	handler    http.Handler

	readyConnections chan net.Conn
	acceptErrors     chan error
	connectionLimit  int64
	connectionCount  atomic.Int64
	acceptedCount    atomic.Uint64
	directCount      atomic.Int64 // direct requests in progress

	mu              sync.Mutex
	idleConnections list.List // of *connection, longest idle first
}

// NewListener wraps the TCP listener inner. tlsConfig is nil for plaintext. At
// connectionLimit a new connection replaces the one that has been idle longest. If
// none is idle, the new one is closed at once, so that the device tries another gateway.
func NewListener(inner net.Listener, tlsConfig *tls.Config, connectionLimit int64) *Listener {
	listener := &Listener{
		Listener:         inner,
		tlsConfig:        tlsConfig.Clone(),
		handshakes:       handshakeGate{freeSlots: max(1, runtime.GOMAXPROCS(0)/2)},
		readyConnections: make(chan net.Conn),
		acceptErrors:     make(chan error),
		connectionLimit:  connectionLimit,
	}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	if tlsConfig != nil {
		listener.tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		listener.tlsConfig.DynamicRecordSizingDisabled = true
		listener.tlsConfig.GetConfigForClient = admitHandshake
	}
	return listener
}

// RunServer sets the connection hooks and timeouts of server and runs it on the listener.
func (l *Listener) RunServer(server *http.Server) error {
	server.ConnContext, server.ConnState = attachConnection, l.trackState
	server.ReadHeaderTimeout, server.IdleTimeout = headerTimeout, idleTimeout
	l.handler = server.Handler
	var acceptor sync.WaitGroup
	defer acceptor.Wait()
	acceptor.Go(l.acceptSockets)
	return server.Serve(l)
}

// Drain waits for the direct requests in progress, which http.Server.Shutdown does not know, or until ctx ends.
func (l *Listener) Drain(ctx context.Context) {
	for ctx.Err() == nil && l.directCount.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// GetConnectionCount returns the number of open connections.
func (l *Listener) GetConnectionCount() int64 { return l.connectionCount.Load() }

// GetAcceptedCount returns the number of connections since the start.
func (l *Listener) GetAcceptedCount() uint64 { return l.acceptedCount.Load() }

// Accept returns a new connection after its handshake, or a parked one with a new request.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case ready := <-l.readyConnections:
		return ready, nil
	case err := <-l.acceptErrors:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close also ends handshakes and closes parked connections.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *Listener) acceptSockets() {
	for l.ctx.Err() == nil {
		socket, err := l.Listener.Accept()
		if err == nil {
			l.admitSocket(socket.(*net.TCPConn))
			continue
		}
		select {
		case l.acceptErrors <- err: // net/http backs off or stops
		case <-l.ctx.Done():
		}
	}
}

func (l *Listener) admitSocket(socket *net.TCPConn) {
	raw, err := socket.SyscallConn()
	if err != nil || l.connectionCount.Load() >= l.connectionLimit && !l.closeOldestIdle() {
		_ = socket.Close()
		return
	}
	l.connectionCount.Add(1)
	l.acceptedCount.Add(1)
	accepted := &connection{Conn: netio.NewConn(socket), socket: socket, raw: raw, listener: l}
	if l.tlsConfig == nil {
		go l.serveParked(&http1Connection{Conn: accepted, accepted: accepted})
	} else {
		go l.runHandshake(accepted)
	}
}

func (l *Listener) submitConnection(ready net.Conn) {
	select {
	case l.readyConnections <- ready:
	case <-l.ctx.Done():
		_ = ready.Close()
	}
}

// trackState is the http.Server.ConnState that maintains idleConnections and parks connections.
func (l *Listener) trackState(served net.Conn, state http.ConnState) {
	accepted, http1 := unwrapConnection(served)
	isParked := http1 != nil && http1.observeState(state)
	l.setIdle(accepted, state == http.StateIdle)
	if isParked {
		go l.serveParked(&http1Connection{Conn: http1.Conn, accepted: accepted, unread: http1.unread})
	}
}

func (l *Listener) setIdle(accepted *connection, isIdle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if accepted.idleElement != nil {
		l.idleConnections.Remove(accepted.idleElement)
		accepted.idleElement = nil
	}
	if isIdle {
		accepted.idleElement = l.idleConnections.PushBack(accepted)
	}
}

func (l *Listener) closeIfIdle(accepted *connection) {
	l.mu.Lock()
	isIdle := accepted.idleElement != nil
	l.mu.Unlock()
	if isIdle {
		_ = accepted.Close()
	}
}

// closeOldestIdle reports whether there was an idle connection to close.
func (l *Listener) closeOldestIdle() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.idleConnections.Front()
	if oldest != nil {
		// Close waits for the connection's reader to run, which must not delay accepting.
		evicted := l.idleConnections.Remove(oldest).(*connection)
		evicted.recordClose()
		go evicted.Close()
	}
	return oldest != nil
}
