package httpstream

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

const (
	parkingDelay = 250 * time.Millisecond
	// net/http leaves the idle state once it has buffered this many bytes of a request.
	requestPrefixSize = 4
)

// http1Connection is one period in which net/http serves an HTTP/1 connection.
//
// It shortens the idle deadline to parkingDelay. When that expires, net/http closes
// the connection and frees its goroutine and buffers, but Close keeps the socket
// open. A goroutine with a minimal stack waits for the next request's first byte,
// and then passes the socket to net/http as a new connection.
type http1Connection struct {
	net.Conn // accepted, or the TLS connection above it
	accepted *connection

	firstByte    [1]byte
	hasFirstByte bool
	// hadShortRead reports that net/http may hold an incomplete request prefix.
	hadShortRead bool
	isIdle       atomic.Bool // until net/http sets the idle deadline
	isParkable   atomic.Bool // while the shortened deadline is in force
	shouldPark   atomic.Bool
}

// secureHTTP1Connection lets net/http fill in Request.TLS.
type secureHTTP1Connection struct{ *http1Connection }

func (c secureHTTP1Connection) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// observeState reports whether net/http has released a connection that stays open.
func (c *http1Connection) observeState(state http.ConnState) (isParked bool) {
	c.isIdle.Store(state == http.StateIdle)
	return state == http.StateClosed && c.shouldPark.Load()
}

func (c *http1Connection) SetReadDeadline(deadline time.Time) error {
	isIdleDeadline := c.isIdle.Swap(false)
	if c.isParkable.Store(isIdleDeadline); isIdleDeadline {
		deadline = time.Now().Add(parkingDelay)
	}
	return c.Conn.SetReadDeadline(deadline)
}

func (c *http1Connection) Read(buffer []byte) (int, error) {
	if c.hasFirstByte && len(buffer) > 0 {
		c.hasFirstByte = false
		return copy(buffer, c.firstByte[:]), nil
	}
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.hadShortRead = count < requestPrefixSize
	}
	if count > 0 || !c.isParkable.Load() || !errors.Is(err, os.ErrDeadlineExceeded) {
		return count, err
	}
	if c.hadShortRead && c.SetReadDeadline(time.Now().Add(idleTimeout)) == nil {
		return c.Read(buffer)
	}
	c.shouldPark.Store(true)
	return 0, err
}

func (c *http1Connection) Close() error {
	if c.shouldPark.Load() {
		return nil
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal before it closes a connection with unread input.
func (c *http1Connection) CloseWrite() error {
	if secured, isTLS := c.Conn.(*tls.Conn); isTLS {
		return secured.CloseWrite()
	}
	return c.accepted.socket.CloseWrite()
}

func (l *Listener) waitForRequest(parked *http1Connection) {
	next := &http1Connection{Conn: parked.Conn, accepted: parked.accepted, hasFirstByte: true}
	stopCloser := context.AfterFunc(l.ctx, func() { _ = next.accepted.Close() })
	_ = next.Conn.SetReadDeadline(time.Now().Add(idleTimeout)) // Read reports a closed socket.
	count, _ := next.Conn.Read(next.firstByte[:])
	stopCloser()
	l.setIdle(next.accepted, false)
	if count == 0 {
		_ = next.Close()
		return
	}
	l.submitHTTP1Connection(next)
}

func (l *Listener) submitHTTP1Connection(ready *http1Connection) {
	if l.tlsConfig == nil {
		l.submitConnection(ready)
	} else {
		l.submitConnection(secureHTTP1Connection{ready})
	}
}

// unwrapConnection returns the layers of a connection from Listener.Accept. http1 is nil for HTTP/2.
func unwrapConnection(served net.Conn) (accepted *connection, http1 *http1Connection) {
	switch served := served.(type) {
	case *http1Connection:
		return served.accepted, served
	case secureHTTP1Connection:
		return served.accepted, served.http1Connection
	default:
		return served.(*tls.Conn).NetConn().(*connection), nil
	}
}
