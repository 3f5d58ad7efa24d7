package httpstream

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	handshakeQueueTimeout = 15 * time.Second
	// After urgentWatchWait, the delivery deadline outweighs the latency of established connections.
	urgentWatchWait = 1200 * time.Millisecond
	// maxOrderedWait is below the 10 s after which the SDK abandons a watch request.
	maxOrderedWait = 5 * time.Second
)

var errHandshakeShed = errors.New("the TLS handshake was shed under load")

// handshakeGate bounds the key exchanges that run at once, so that a reconnection
// storm leaves CPU for heartbeats and established connections. Waiters are served
// in order, or newest first once the oldest is about to give up. Watch
// streams precede other connections, because entries have a deadline and saves do not.
type handshakeGate struct {
	mu                       sync.Mutex
	freeSlots                int
	waiters, priorityWaiters list.List // of *handshakeWaiter
}

type handshakeWaiter struct {
	arrivalTime time.Time
	granted     chan struct{}
}

func (g *handshakeGate) acquire(hasPriority bool) bool {
	queue := &g.waiters
	if hasPriority {
		queue = &g.priorityWaiters
	}
	g.mu.Lock()
	if g.freeSlots > 0 {
		g.freeSlots--
		g.mu.Unlock()
		return true
	}
	granted := make(chan struct{}, 1)
	element := queue.PushBack(&handshakeWaiter{arrivalTime: time.Now(), granted: granted})
	g.mu.Unlock()
	select {
	case <-granted:
		return true
	case <-time.After(handshakeQueueTimeout):
		g.mu.Lock()
		defer g.mu.Unlock()
		queue.Remove(element)
		return len(granted) > 0
	}
}

func (g *handshakeGate) release() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, queue := range [...]*list.List{&g.priorityWaiters, &g.waiters} {
		if next := queue.Front(); next != nil {
			if time.Since(next.Value.(*handshakeWaiter).arrivalTime) > maxOrderedWait {
				next = queue.Back()
			}
			queue.Remove(next).(*handshakeWaiter).granted <- struct{}{}
			return
		}
	}
	g.freeSlots++
}

// HasUrgentWatchHandshake reports whether a watch stream has waited urgentWatchWait for its key exchange.
func (l *Listener) HasUrgentWatchHandshake() bool {
	l.handshakes.mu.Lock()
	defer l.handshakes.mu.Unlock()
	oldest := l.handshakes.priorityWaiters.Front()
	return oldest != nil && time.Since(oldest.Value.(*handshakeWaiter).arrivalTime) >= urgentWatchWait
}

// admitHandshake is the tls.Config.GetConfigForClient of a Listener. It takes a slot
// until the connection's next write, so a slot never waits for a client.
func admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	accepted := hello.Conn.(*connection)
	isWatch, arrivalTime := slices.Contains(hello.SupportedProtos, api.ProtocolHintWatch), time.Now()
	if hook := accepted.listener.BeforeRequestHandshake; hook != nil && !isWatch {
		hook()
	}
	accepted.hasHandshakeSlot = accepted.listener.handshakes.acquire(isWatch)
	// A woken goroutine runs next, so a chain of handshakes would starve those that the network has woken.
	if !isWatch || time.Since(arrivalTime) < urgentWatchWait {
		runtime.Gosched()
	}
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
