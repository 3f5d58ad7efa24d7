package httpstream

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"runtime"
	"sync"
	"time"
)

const (
	handshakeQueueTimeout = 15 * time.Second
	// maxOrderedWait is below the 10 s after which the SDK abandons a connection attempt.
	maxOrderedWait = 5 * time.Second
)

var errHandshakeShed = errors.New("the TLS handshake was shed under load")

// handshakeGate bounds the key exchanges that run at once, so that a reconnection
// storm leaves CPU for heartbeats and established connections. Waiters are served
// in order, or newest first once the oldest is about to give up.
type handshakeGate struct {
	mu        sync.Mutex
	freeSlots int
	waiters   list.List // of *handshakeWaiter
}

type handshakeWaiter struct {
	arrivalTime time.Time
	granted     chan struct{}
}

func (g *handshakeGate) acquire() bool {
	g.mu.Lock()
	if g.freeSlots > 0 {
		g.freeSlots--
		g.mu.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	element := g.waiters.PushBack(&handshakeWaiter{arrivalTime: time.Now(), granted: granted})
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
	next := g.waiters.Front()
	if next == nil {
		g.freeSlots++
		return
	}
	if time.Since(next.Value.(*handshakeWaiter).arrivalTime) > maxOrderedWait {
		next = g.waiters.Back()
	}
	g.waiters.Remove(next).(*handshakeWaiter).granted <- struct{}{}
}

// admitHandshake is the tls.Config.GetConfigForClient of a Listener. It takes a slot
// until the connection's next write, so a slot never waits for a client.
func admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	accepted := hello.Conn.(*connection)
	accepted.hasHandshakeSlot = accepted.listener.handshakes.acquire()
	// A woken goroutine runs next, so a chain of handshakes would starve those that the network has woken.
	runtime.Gosched()
	if !accepted.hasHandshakeSlot || accepted.hasPeerClosed() {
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
	l.storm.startHandshake(time.Now())
	err := secured.HandshakeContext(ctx)
	l.storm.finishHandshake(time.Now())
	accepted.releaseHandshakeSlot()
	if headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && headerError.Conn != nil {
		_, _ = io.WriteString(accepted, "HTTP/1.0 400 Bad Request\r\n\r\nThis gateway requires HTTPS.\n") // best effort
	}
	if err != nil {
		_ = accepted.Close()
		return
	}
	if secured.ConnectionState().DidResume {
		l.ResumedHandshakeCount.Add(1)
	} else {
		l.FullHandshakeCount.Add(1)
	}
	l.submitConnection(secured)
}
