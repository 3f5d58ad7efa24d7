package channel

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

const (
	pongTimeout          = 20 * time.Second
	initialFlushInterval = 100 * time.Microsecond
)

// ConfirmPeer reports whether the device still waited for the response after the call began. It takes one round trip:
// the pong of a WebSocket ping follows every earlier reset of the stream, also through a proxy.
func (s *Stream) ConfirmPeer(ctx context.Context) bool {
	c, result := s.connection, make(chan error, 1)
	go func() {
		// The library closes the connection if the context of a write ends, so this one outlasts the request.
		pingContext, cancel := context.WithTimeout(c.ctx, pongTimeout)
		defer cancel()
		result <- c.conn.Ping(pingContext)
	}()
	// Ping does not report when it has written to the socket's buffer.
	for interval := initialFlushInterval; ; interval = min(2*interval, devicewire.BusyHeartbeatInterval) {
		select {
		case err := <-result:
			return err == nil && s.ctx.Err() == nil
		case <-ctx.Done():
			return false
		case <-time.After(interval):
			c.flushSocket()
		}
	}
}

func (c *connection) flushSocket() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socket.IsWritable() && c.socket.Flush() != nil {
		c.socket.Abort()
	}
}
