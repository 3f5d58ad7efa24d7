package httpstream

import (
	"container/list"
	"crypto/tls"
	"errors"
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

// LimitHandshakes makes config run at most limit key exchanges at a time on the
// connections of a Listener. A slot is held from the ClientHello to the
// connection's next write, so it never waits for a client.
func LimitHandshakes(config *tls.Config, limit int) {
	gate := &handshakeGate{freeSlots: limit}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		accepted, isWrapped := hello.Conn.(*connection)
		if !isWrapped {
			return nil, nil
		}
		if !gate.acquire() {
			return nil, errHandshakeShed
		}
		if accepted.heldGate.Store(gate); accepted.hasPeerClosed() {
			return nil, errHandshakeShed
		}
		return nil, nil
	}
}

func (c *connection) releaseHandshakeSlot() {
	if c.heldGate.Load() == nil {
		return
	}
	if gate := c.heldGate.Swap(nil); gate != nil {
		gate.release()
	}
}
