// Package httpstream provides the connections beneath a gateway's HTTP server. It limits
// connections and TLS handshakes, and gives long-lived streams sockets that never block.
//
// An HTTP/1.1 connection with an event stream is hijacked, and nothing reads from it: the next
// write detects a closed peer. Other event streams (HTTP/2, HTTP/1.0) keep their handler goroutine.
package httpstream

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/internal/base/netio"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

const (
	headerTimeout = 20 * time.Second
	idleTimeout   = 2 * time.Minute
)

// Listener accepts devices for an HTTP server.
type Listener struct {
	net.Listener
	// Admission admits the TLS handshakes, if it is set before RunServer.
	Admission *admission.Controller
	// FullHandshakeCount and ResumedHandshakeCount count the completed TLS handshakes.
	FullHandshakeCount, ResumedHandshakeCount atomic.Int64

	ctx       context.Context // ends on Close
	cancel    context.CancelFunc
	tlsConfig *tls.Config
	storm     stormDetector

	readyConnections chan net.Conn
	acceptErrors     chan error
	connectionLimit  int64
	connectionCount  atomic.Int64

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
		storm:            stormDetector{limiter: rate.NewLimiter(stormRate, stormPendingCount)},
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
	var acceptor sync.WaitGroup
	defer acceptor.Wait()
	acceptor.Go(l.acceptSockets)
	return server.Serve(l)
}

// GetConnectionCount returns the number of open connections.
func (l *Listener) GetConnectionCount() int64 { return l.connectionCount.Load() }

// Accept returns a new connection after its handshake.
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

// Close also ends handshakes.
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
	accepted := &connection{Conn: netio.NewConn(socket), socket: socket, raw: raw, listener: l}
	if l.tlsConfig == nil {
		l.submitConnection(accepted)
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

// trackState is the http.Server.ConnState that maintains idleConnections.
func (l *Listener) trackState(served net.Conn, state http.ConnState) {
	accepted := unwrapConnection(served)
	accepted.probe.observeState(state)
	l.mu.Lock()
	defer l.mu.Unlock()
	if accepted.idleElement != nil {
		l.idleConnections.Remove(accepted.idleElement)
		accepted.idleElement = nil
	}
	if state == http.StateIdle || state == http.StateNew {
		accepted.idleElement = l.idleConnections.PushBack(accepted)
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
