package independent

import (
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// clientLink relays TCP connections to the gateways, and impairs them on request.
type clientLink struct {
	gateways                                      []string
	areRequestsBlocked, areRepliesBlocked, isSlow atomic.Bool
	// resetCount increases to close every connection before it relays another byte.
	resetCount atomic.Int64
}

func startClientLink(t *testing.T, gateways []string) *clientLink {
	link := &clientLink{}
	for _, gateway := range gateways {
		target, err := url.Parse(gateway)
		require.NoError(t, err)
		if !net.ParseIP(target.Hostname()).IsLoopback() {
			link.gateways = append(link.gateways, gateway) // Its certificate is not valid for the relay's address.
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		link.gateways = append(link.gateways, target.Scheme+"://"+listener.Addr().String())
		go link.acceptConnections(listener, target.Host)
	}
	return link
}

func (l *clientLink) acceptConnections(listener net.Listener, address string) {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer incoming.Close()
			if outgoing, err := net.Dial("tcp", address); err == nil {
				go l.relayBytes(outgoing, incoming, &l.areRequestsBlocked)
				l.relayBytes(incoming, outgoing, &l.areRepliesBlocked)
			}
		}()
	}
}

func (l *clientLink) relayBytes(destination, source net.Conn, isBlocked *atomic.Bool) {
	defer destination.Close()
	buffer, resetCount := make([]byte, 16<<10), l.resetCount.Load()
	for {
		count, err := source.Read(buffer)
		for isBlocked.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if l.isSlow.Load() {
			time.Sleep(128 * time.Millisecond) // At most 1 Mbit/s.
		}
		if err != nil || l.resetCount.Load() != resetCount {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
	}
}
