// Package httpstream provides the connections beneath a gateway's HTTP server,
// and turns a response into a non-blocking sink for a long-lived event stream.
//
// An HTTP/1.1 connection is hijacked, so that an open stream holds no goroutine
// and no net/http buffer. Nothing reads from it: a closed peer is detected by the
// next write. Other responses (HTTP/2, HTTP/1.0) keep their handler goroutine.
package httpstream

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tessera-drive/tessera/internal/netio"
)

// Listener accepts TCP connections that Serve can hijack. It belongs beneath the TLS listener.
type Listener struct {
	net.Listener
	connectionLimit int64
	connectionCount atomic.Int64

	mu              sync.Mutex
	idleConnections list.List // of *connection, longest idle first
}

// NewListener wraps inner. At connectionLimit a new connection replaces the one
// that has been idle longest. If none is idle, the new one is closed at once, so
// that the device tries another gateway.
func NewListener(inner net.Listener, connectionLimit int64) *Listener {
	return &Listener{Listener: inner, connectionLimit: connectionLimit}
}

// GetConnectionCount returns the number of open connections.
func (l *Listener) GetConnectionCount() int64 { return l.connectionCount.Load() }

// TrackState is the http.Server.ConnState that tells the listener which connections are idle.
func (l *Listener) TrackState(served net.Conn, state http.ConnState) {
	tracked := unwrapConnection(served)
	if tracked == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if tracked.idleElement != nil {
		l.idleConnections.Remove(tracked.idleElement)
		tracked.idleElement = nil
	}
	if state == http.StateIdle {
		tracked.idleElement = l.idleConnections.PushBack(tracked)
	}
}

// closeOldestIdle reports whether there was an idle connection to close.
func (l *Listener) closeOldestIdle() bool {
	l.mu.Lock()
	oldest := l.idleConnections.Front()
	if oldest != nil {
		l.idleConnections.Remove(oldest)
	}
	l.mu.Unlock()
	if oldest != nil {
		// Close waits for the connection's reader to run, which must not delay Accept.
		evicted := oldest.Value.(*connection)
		evicted.recordClose()
		go evicted.Close()
	}
	return oldest != nil
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		socket, isTCP := accepted.(*net.TCPConn)
		if !isTCP {
			return accepted, err
		}
		if raw, err := socket.SyscallConn(); err == nil && (l.connectionCount.Load() < l.connectionLimit || l.closeOldestIdle()) {
			l.connectionCount.Add(1)
			return &connection{Conn: netio.NewConn(socket), socket: socket, raw: raw, listener: l}, nil
		}
		_ = socket.Close()
	}
}

// connection can divert writes to memory. crypto/tls cannot resume a partial
// write, so a sink lets it encrypt into a buffer and sends that buffer itself.
type connection struct {
	*netio.Conn
	socket   *net.TCPConn
	raw      syscall.RawConn
	listener *Listener
	capture  *[]byte
	isClosed atomic.Bool
	heldGate atomic.Pointer[handshakeGate]

	idleElement *list.Element // guarded by listener.mu
}

func (c *connection) Write(data []byte) (int, error) {
	if c.capture == nil {
		c.releaseHandshakeSlot()
		return c.Conn.Write(data)
	}
	*c.capture = append(*c.capture, data...)
	return len(data), nil
}

// CloseWrite lets net/http deliver a refusal before it closes a connection with unread input.
func (c *connection) CloseWrite() error { return c.socket.CloseWrite() }

func (c *connection) Close() error {
	c.releaseHandshakeSlot()
	c.recordClose()
	return c.socket.Close()
}

func (c *connection) recordClose() {
	if !c.isClosed.Swap(true) {
		c.listener.connectionCount.Add(-1)
	}
}
