// Package simnet is an in-memory network with partitions, for tests of package
// rpc's users. It blocks only on channels, so it works in a testing/synctest bubble.
package simnet

import (
	"context"
	"fmt"
	"net"
	"sync"
)

type link struct{ source, destination string }

// Network connects listeners and dialers by arbitrary address strings.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*listener
	healed    map[link]chan struct{} // Present while a link is blocked; closed when it heals.
}

// New returns a network without listeners or partitions.
func New() *Network {
	return &Network{listeners: map[string]*listener{}, healed: map[link]chan struct{}{}}
}

// SetBlocked holds or releases everything that source sends to destination.
func (n *Network) SetBlocked(source, destination string, isBlocked bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := link{source, destination}
	if healed, wasBlocked := n.healed[key]; isBlocked && !wasBlocked {
		n.healed[key] = make(chan struct{})
	} else if !isBlocked && wasBlocked {
		close(healed)
		delete(n.healed, key)
	}
}

// Listen returns a listener for address, which replaces any earlier one.
func (n *Network) Listen(address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	created := &listener{address: address, connections: make(chan net.Conn)}
	created.ctx, created.cancel = context.WithCancel(context.Background())
	n.listeners[address] = created
	return created
}

// NewDialer returns the rpc.PoolOptions.Dial function of the node at source.
func (n *Network) NewDialer(source string) func(ctx context.Context, destination string) (net.Conn, error) {
	return func(ctx context.Context, destination string) (net.Conn, error) {
		n.mutex.Lock()
		target := n.listeners[destination]
		n.mutex.Unlock()
		if target != nil {
			local, remote := net.Pipe()
			select {
			case target.connections <- n.newConn(remote, link{destination, source}):
				return n.newConn(local, link{source, destination}), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-target.ctx.Done():
			}
		}
		return nil, fmt.Errorf("dial %s: connection refused", destination)
	}
}

type listener struct {
	address     string
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.connections:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "simnet", Name: l.address} }

type conn struct {
	net.Conn
	network *Network
	link    link
	ctx     context.Context
	cancel  context.CancelFunc
}

func (n *Network) newConn(pipe net.Conn, direction link) *conn {
	ctx, cancel := context.WithCancel(context.Background())
	return &conn{Conn: pipe, network: n, link: direction, ctx: ctx, cancel: cancel}
}

func (c *conn) Write(data []byte) (int, error) {
	c.network.mutex.Lock()
	healed, isBlocked := c.network.healed[c.link]
	c.network.mutex.Unlock()
	if isBlocked {
		select {
		case <-healed:
		case <-c.ctx.Done():
			return 0, net.ErrClosed
		}
	}
	return c.Conn.Write(data)
}

func (c *conn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
