// Package link emulates a network link that many connections share, with a delay and a rate in each direction.
//
// Each connection has one segment at a time in the queue of a direction, so busy connections get equal shares of the
// rate, and a small message waits for one segment of each. There is no packet loss, slow start or limit on TCP's window.
package link

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

// receiveBufferSize keeps the queue of a saturated downlink at the sender, which can then reorder its messages.
const receiveBufferSize = 128 << 10

// DialFunction is the signature of net.Dialer.DialContext.
type DialFunction = func(ctx context.Context, network, address string) (net.Conn, error)

// Link is safe for concurrent use.
type Link struct {
	roundTrip        time.Duration
	uplink, downlink *direction

	ctx        context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex // Orders the start of goroutines with Close.
	goroutines sync.WaitGroup
}

// New returns a link that carries bytesPerSecond in each direction, or any rate if that is 0.
func New(roundTrip time.Duration, bytesPerSecond int64) *Link {
	l := &Link{roundTrip: roundTrip, uplink: newDirection(roundTrip/2, bytesPerSecond), downlink: newDirection(roundTrip/2, bytesPerSecond)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// GetRoundTrip returns the round-trip time of the idle link.
func (l *Link) GetRoundTrip() time.Duration { return l.roundTrip }

// CountBytes returns the bytes so far from and to the side that dials.
func (l *Link) CountBytes() (uplinkBytes, downlinkBytes int64) {
	return l.uplink.byteCount.Load(), l.downlink.byteCount.Load()
}

// Close closes all connections and waits for their goroutines.
func (l *Link) Close() {
	l.mutex.Lock()
	l.cancel()
	l.mutex.Unlock()
	l.goroutines.Wait()
}

// WrapDialFunction returns a function whose connections cross l. Their handshake takes one round trip.
func (l *Link) WrapDialFunction(dial DialFunction) DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := wait.Sleep(ctx, l.roundTrip); err != nil {
			return nil, err
		}
		remote, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if socket, isTCP := remote.(*net.TCPConn); isTCP {
			_ = socket.SetReadBuffer(receiveBufferSize) // It only affects where bytes wait.
		}
		return l.startForwarding(remote)
	}
}

func (l *Link) startForwarding(remote net.Conn) (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return nil, errors.Join(net.ErrClosed, remote.Close())
	}
	local, pipe := net.Pipe()
	l.goroutines.Go(func() { l.uplink.forwardStream(l.ctx, remote, pipe) })
	l.goroutines.Go(func() { l.downlink.forwardStream(l.ctx, pipe, remote) })
	return &connection{Conn: local, remote: remote, roundTrip: l.roundTrip}, nil
}

// connection is the end of the side that dials.
type connection struct {
	net.Conn
	remote    net.Conn
	roundTrip time.Duration
}

func (c *connection) LocalAddr() net.Addr { return c.remote.LocalAddr() }

func (c *connection) RemoteAddr() net.Addr { return c.remote.RemoteAddr() }

// SyscallConn returns the socket beyond the link, whose acknowledged bytes are those that have crossed it.
func (c *connection) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.remote.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// GetAddedRoundTripTime is for netio.Conn, so that the SDK paces its transfers as on a real link.
func (c *connection) GetAddedRoundTripTime() time.Duration { return c.roundTrip }
