package httpstream

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"time"
)

const handshakeQueueTimeout = 5 * time.Second

var errHandshakeShed = errors.New("the TLS handshake was shed under load")

// handshakeGate bounds the key exchanges that run at once, so that a reconnection
// storm leaves CPU for heartbeats and established connections. Waiters are served
// newest first: under overload the oldest clients are about to give up.
type handshakeGate struct {
	mu        sync.Mutex
	freeSlots int
	waiters   list.List // of chan struct{}
}

func (g *handshakeGate) acquire() bool {
	g.mu.Lock()
	if g.freeSlots > 0 {
		g.freeSlots--
		g.mu.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	element := g.waiters.PushBack(granted)
	g.mu.Unlock()
	select {
	case <-granted:
		return true
	case <-time.After(handshakeQueueTimeout):
		g.mu.Lock()
		defer g.mu.Unlock()
		g.waiters.Remove(element)
		return len(granted) > 0
	}
}

func (g *handshakeGate) release() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if newest := g.waiters.Back(); newest != nil {
		g.waiters.Remove(newest).(chan struct{}) <- struct{}{}
	} else {
		g.freeSlots++
	}
}

// admitHandshake is the tls.Config.GetConfigForClient of a Listener. It takes a slot
// until the connection's next write, so a slot never waits for a client.
func admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	accepted := hello.Conn.(*connection)
	if accepted.hasHandshakeSlot = accepted.listener.handshakes.acquire(); !accepted.hasHandshakeSlot || accepted.hasPeerClosed() {
		return nil, errHandshakeShed
	}
	return nil, nil
}

func (c *connection) releaseHandshakeSlot() {
	if c.hasHandshakeSlot {
		c.hasHandshakeSlot = false
		c.listener.handshakes.release()
	}
}

// runHandshake has its own goroutine, whose large stack ends with the key exchange.
func (l *Listener) runHandshake(accepted *connection) {
	ctx, cancel := context.WithTimeout(l.ctx, headerTimeout)
	defer cancel()
	secured := tls.Server(accepted, l.tlsConfig)
	err := secured.HandshakeContext(ctx)
	accepted.releaseHandshakeSlot()
	if headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && headerError.Conn != nil {
		_, _ = io.WriteString(accepted, "HTTP/1.0 400 Bad Request\r\n\r\nThis gateway requires HTTPS.\n") // best effort
	}
	switch {
	case err != nil:
		_ = accepted.Close()
	case secured.ConnectionState().NegotiatedProtocol == "h2":
		l.submitConnection(secured)
	default:
		go l.serveParked(&http1Connection{Conn: secured, accepted: accepted})
	}
}
