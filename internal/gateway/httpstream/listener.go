// Package httpstream provides the connections beneath a gateway's HTTP server,
// and turns a response into a non-blocking sink for a long-lived event stream.
//
// An HTTP/1.1 connection is hijacked, so that an open stream holds no goroutine
// and no net/http buffer. Nothing reads from it: a closed peer is detected by the
// next write. Other responses (HTTP/2, HTTP/1.0) keep their handler goroutine.
package httpstream

import (
	"net"
	"sync/atomic"
	"syscall"

	"github.com/tessera-drive/tessera/internal/netio"
)

// Listener accepts TCP connections that Serve can hijack. It belongs beneath the TLS listener.
type Listener struct {
	net.Listener
	connectionLimit int64
	connectionCount atomic.Int64
}

// NewListener wraps inner. It closes each connection beyond connectionLimit at
// once, so that the device tries another gateway.
func NewListener(inner net.Listener, connectionLimit int64) *Listener {
	return &Listener{Listener: inner, connectionLimit: connectionLimit}
}

// GetConnectionCount returns the number of open connections.
func (l *Listener) GetConnectionCount() int64 { return l.connectionCount.Load() }

// IsNearLimit reports whether fewer than 3% of the connections are free.
func (l *Listener) IsNearLimit() bool {
	return l.connectionCount.Load() > l.connectionLimit-l.connectionLimit/32
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		socket, isTCP := accepted.(*net.TCPConn)
		if !isTCP {
			return accepted, err
		}
		if raw, err := socket.SyscallConn(); err == nil && l.connectionCount.Load() < l.connectionLimit {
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
}

func (c *connection) Write(data []byte) (int, error) {
	if c.capture == nil {
		return c.Conn.Write(data)
	}
	*c.capture = append(*c.capture, data...)
	return len(data), nil
}

// CloseWrite lets net/http deliver a refusal before it closes a connection with unread input.
func (c *connection) CloseWrite() error { return c.socket.CloseWrite() }

func (c *connection) Close() error {
	if !c.isClosed.Swap(true) {
		c.listener.connectionCount.Add(-1)
	}
	return c.socket.Close()
}
