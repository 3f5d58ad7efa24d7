package httpstream

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/bufferpool"
)

const (
	parkingDelay = 250 * time.Millisecond
	// net/http leaves the idle state once it has buffered this many bytes of a request.
	requestPrefixSize = 4
	requestStartSize  = 1 << 10
)

// http1Connection is one period in which net/http serves an HTTP/1 connection.
//
// The period ends after parkingDelay without a request, or at a direct request. A
// read error then makes net/http close the connection and free its goroutine and
// buffers, but Close keeps the socket open for Listener.serveParked.
type http1Connection struct {
	net.Conn // accepted, or the TLS connection above it
	accepted *connection

	firstByte [1]byte
	// unread was received in the previous period, or is left for the next.
	unread []byte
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
	if len(c.unread) > 0 {
		count := copy(buffer, c.unread)
		c.unread = c.unread[count:]
		return count, nil
	}
	count, err := c.Conn.Read(buffer)
	if c.isParkable.Load() && hasDirectRequestLine(buffer[:count]) {
		c.unread = bytes.Clone(buffer[:count])
		c.shouldPark.Store(true)
		return 0, io.EOF
	}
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

// serveParked waits for requests and serves the direct ones. It passes the
// connection to net/http at the first other request.
func (l *Listener) serveParked(parked *http1Connection) {
	stopCloser := context.AfterFunc(l.ctx, func() { l.closeIfIdle(parked.accepted) })
	defer stopCloser()
	for {
		buffer, length := l.readRequestStart(parked)
		request := parseDirectRequest(buffer[:length], parked.Conn)
		if request == nil && length > 0 {
			parked.unread = bytes.Clone(buffer[:length])
			bufferpool.Put(buffer)
			l.submitHTTP1Connection(parked)
			return
		}
		l.directCount.Add(1)
		isReusable := length > 0 && serveDirect(l.handler, parked, request)
		l.directCount.Add(-1)
		bufferpool.Put(buffer)
		if !isReusable {
			_ = parked.Close()
			return
		}
	}
}

// readRequestStart returns the first bytes of the next request, or none if the
// connection has ended. It takes the buffer only after a byte has arrived.
func (l *Listener) readRequestStart(parked *http1Connection) (buffer []byte, length int) {
	if buffer, parked.unread = parked.unread, nil; len(buffer) > 0 {
		return buffer, len(buffer)
	}
	// Read reports a closed socket, so the errors of SetReadDeadline are ignored.
	_ = parked.Conn.SetReadDeadline(time.Now().Add(idleTimeout))
	if l.setIdle(parked.accepted, true); l.ctx.Err() == nil {
		length, _ = parked.Conn.Read(parked.firstByte[:])
	}
	if l.setIdle(parked.accepted, false); length == 0 {
		return nil, 0
	}
	buffer = bufferpool.Get(requestStartSize)
	buffer[0] = parked.firstByte[0]
	length, _ = parked.Conn.Read(buffer[1:])
	_ = parked.SetDeadline(time.Time{}) // The previous handler may have set a write deadline.
	return buffer, 1 + length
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
