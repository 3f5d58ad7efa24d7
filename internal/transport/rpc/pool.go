package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/loopback"
	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/transport/eventloop"
)

const (
	dialTimeout = 3 * time.Second
	// dialTimeout elapses in dialStepCount steps, so a pause of this process uses up only one of them.
	dialStepCount = 12
	// After a failed dial, calls fail at once for this long instead of dialing again.
	redialDelay = 50 * time.Millisecond
	// A connection that awaits data is pinged after pingTickCount silent ticks and
	// closed after closeTickCount. Counting ticks excludes the time that this process was paused.
	livenessInterval = time.Second
	pingTickCount    = 2
	closeTickCount   = 5
	// Each livenessChunkSize bytes of a frame count as received data, so a slow link can finish a large one.
	livenessChunkSize = 256 << 10
)

// PoolOptions configures a Pool.
type PoolOptions struct {
	// ClusterID must equal the server's.
	ClusterID string
	// Address is the advertised address of this node, if it has one.
	Address string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Dial replaces TCP, for simulations.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Pool holds at most one connection to each address and dials on demand.
// Frames to one address keep their order, so bulk and latency-sensitive
// traffic belong in separate pools.
type Pool struct {
	options    PoolOptions
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	loop       atomic.Pointer[eventloop.Loop]
	// transferTime is when a connection last received livenessChunkSize bytes of one message.
	transferTime atomic.Pointer[time.Time]

	mutex       sync.RWMutex
	connections map[string]*clientConnection
}

// NewPool returns a pool, which the caller must close.
func NewPool(options PoolOptions) *Pool {
	if options.Dial == nil {
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if host, _, err := net.SplitHostPort(address); err == nil && options.TLS == nil && !loopback.ContainsHost(host) {
				return nil, fmt.Errorf("%q is not a loopback address, which --plaintext requires", address)
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	pool := &Pool{options: options, connections: map[string]*clientConnection{}}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	pool.goroutines.Go(pool.monitorLiveness)
	return pool
}

// SetEventLoop makes loop serve the connections that are dialed from now on.
func (p *Pool) SetEventLoop(loop *eventloop.Loop) { p.loop.Store(loop) }

// IsReceiving reports whether part of a large reply has arrived within the last interval.
func (p *Pool) IsReceiving(interval time.Duration) bool {
	transferTime := p.transferTime.Load()
	return transferTime != nil && time.Since(*transferTime) < interval
}

// Close fails all calls in flight and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.goroutines.Wait()
}

// Call sends request and decodes the reply into response, which may be nil.
// It returns an *Error or ctx.Err(). Cancellation reaches the handler's context.
func (p *Pool) Call(ctx context.Context, address string, method Method, request Marshaler, response Unmarshaler) error {
	return p.CallNode(ctx, "", address, method, request, response)
}

// CallNode is Call, but sends nothing if a node other than nodeID has taken over address.
// An empty nodeID, or a pool without TLS, accepts any peer.
func (p *Pool) CallNode(ctx context.Context, nodeID, address string, method Method, request Marshaler, response Unmarshaler) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	type result struct {
		body []byte
		err  error
	}
	results := make(chan result, 1)
	connection := p.getConnection(address)
	if nodeID != "" && p.options.TLS != nil {
		if err := connection.checkPeer(ctx, nodeID); err != nil {
			return err
		}
	}
	callID, err := connection.startCall(method, request, pendingCall{finish: func(body []byte, err error) {
		results <- result{body, err}
	}})
	if err != nil {
		return err
	}
	select {
	case reply := <-results:
		if reply.err != nil || response == nil {
			return reply.err
		}
		return response.UnmarshalVTUnsafe(reply.body)
	case <-ctx.Done():
		connection.cancelCall(callID)
		return ctx.Err()
	}
}

// Start sends request without waiting. callback runs exactly once, never on the
// caller's goroutine, and owns body. It must not block, because it usually runs
// on the connection's reader. A silent peer fails the call after about 5 s.
func (p *Pool) Start(address string, method Method, request Marshaler, callback func(body []byte, err error)) {
	if _, err := p.getConnection(address).startCall(method, request, pendingCall{finish: callback}); err != nil {
		go callback(nil, err)
	}
}

// Forward is Start for the body of received followed by suffix, whose fields take precedence in
// protobuf. It does not copy a large body. The caller may release received at once, but must not modify it.
func (p *Pool) Forward(address string, method Method, received *Request, suffix Marshaler, callback func(body []byte, err error)) {
	p.Start(address, method, &forwardedMessage{request: received, suffix: suffix}, callback)
}

// Send queues a one-way message. A nil result does not imply delivery.
func (p *Pool) Send(address string, method Method, message Marshaler) error {
	return p.getConnection(address).send(header{kind: kindRequest, method: method}, message)
}

// getConnection returns the connection to address, which may be dialing or may have failed.
func (p *Pool) getConnection(address string) *clientConnection {
	p.mutex.RLock()
	connection := p.connections[address]
	p.mutex.RUnlock()
	if connection != nil {
		return connection
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection = p.connections[address]; connection != nil {
		return connection
	}
	created := newClientConnection(p.ctx, address, p.options)
	created.transferTime = &p.transferTime
	if p.ctx.Err() == nil {
		p.connections[address] = created
		p.goroutines.Go(func() { p.runConnection(created) })
	}
	return created
}

func (p *Pool) runConnection(connection *clientConnection) {
	earliestRedial := time.Now().Add(redialDelay)
	connection.run(p.options, p.loop.Load())
	// In Go 1.26, concurrent selects on expired timers crash the race detector under testing/synctest.
	if delay := time.Until(earliestRedial); delay > 0 {
		_ = wait.Sleep(p.ctx, delay)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, connection.address)
}

func (p *Pool) monitorLiveness() {
	for pacing.SleepUntilMultiple(p.ctx, livenessInterval) == nil {
		p.mutex.RLock()
		for _, connection := range p.connections {
			connection.checkLiveness()
		}
		p.mutex.RUnlock()
	}
}
