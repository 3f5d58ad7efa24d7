package httpstream

import (
	"container/list"
	"net"
	"sync/atomic"
	"syscall"

	"github.com/tessera-drive/tessera/internal/netio"
)

// connection can divert writes to memory. crypto/tls cannot resume a partial
// write, so a sink lets it encrypt into a buffer and sends that buffer itself.
type connection struct {
	*netio.Conn
	socket           *net.TCPConn
	raw              syscall.RawConn
	listener         *Listener
	capture          *[]byte
	isClosed         atomic.Bool
	hasHandshakeSlot bool

	idleElement *list.Element // guarded by listener.mu
}

func (c *connection) Write(data []byte) (int, error) {
	if c.capture == nil {
		c.releaseHandshakeSlot()
		return c.Conn.Write(data)
	}
	*c.capture = append(*c.capture, data...)
	return len(data), nil
}

func (c *connection) Close() error {
	c.recordClose()
	return c.socket.Close()
}

func (c *connection) recordClose() {
	if !c.isClosed.Swap(true) {
		c.listener.connectionCount.Add(-1)
	}
}
