package netio

import "golang.org/x/sys/unix"

// IsClosedByPeer reports whether the kernel has received the peer's FIN or RST, even if earlier bytes are still unread.
func (c *Conn) IsClosedByPeer() (isClosed bool) {
	c.controlSocket(func(descriptor int) {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(events, 0) // An error leaves Revents 0.
		isClosed = events[0].Revents != 0
	})
	return isClosed
}
