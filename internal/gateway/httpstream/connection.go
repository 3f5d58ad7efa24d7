package httpstream

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/tessera-drive/tessera/internal/base/netio"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

// connection can divert writes to memory; see Socket.
type connection struct {
	*netio.Conn
	socket          *net.TCPConn
	raw             syscall.RawConn
	listener        *Listener
	capture         atomic.Pointer[outputBuffer]
	isClosed        atomic.Bool
	hasFailedWrite  atomic.Bool
	handshakeCredit admission.Credit
	probe           peerProbe

	idleElement *list.Element // guarded by listener.mu
}

func (c *connection) Write(data []byte) (int, error) {
	if capture := c.capture.Load(); capture != nil {
		return capture.Write(data)
	}
	c.releaseHandshakeCredit()
	// crypto/tls sends its closing alert even after a partial record, which the peer would then fail to authenticate.
	if c.hasFailedWrite.Load() {
		return 0, net.ErrClosed
	}
	count, err := c.writeAfterProbe(data)
	if err != nil {
		c.hasFailedWrite.Store(true)
	}
	return count, err
}

// CloseWrite lets net/http deliver a refusal before it closes a connection with unread input.
func (c *connection) CloseWrite() error { return c.socket.CloseWrite() }

func (c *connection) Close() error {
	c.recordClose()
	return c.socket.Close()
}

func (c *connection) recordClose() (wasOpen bool) {
	if wasOpen = !c.isClosed.Swap(true); wasOpen {
		c.listener.connectionCount.Add(-1)
	}
	return wasOpen
}

// unwrapConnection returns the lowest layer of a connection from Listener.Accept.
func unwrapConnection(served net.Conn) *connection {
	if secured, isTLS := served.(*tls.Conn); isTLS {
		served = secured.NetConn()
	}
	return served.(*connection)
}
