package netio

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// CountAcknowledgedBytes returns how many written bytes the peer has acknowledged, or 0 if that is unknown.
// It shows progress while a write is blocked, or has returned with megabytes still in the send buffer.
func (c *Conn) CountAcknowledgedBytes() (byteCount uint64) {
	c.controlSocket(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			byteCount = info.Bytes_acked
		}
	})
	return byteCount
}

// LimitUnsentBytes makes writes wait while the kernel holds byteCount bytes that it has not transmitted. An urgent
// message then waits behind that much at most. Bytes in flight are not limited, so throughput does not change.
func (c *Conn) LimitUnsentBytes(byteCount int) {
	c.controlSocket(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // It only affects latency.
	})
}

// controlSocket calls control unless the connection is closed or is not a socket.
func (c *Conn) controlSocket(control func(descriptor int)) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}

// GetMinRoundTripTime returns the shortest recent round trip of the connection, or 0 if that is unknown.
func (c *Conn) GetMinRoundTripTime() (roundTripTime time.Duration) {
	c.controlSocket(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTripTime = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // Min_rtt is all ones without a sample.
		}
	})
	if emulated, isEmulated := c.Conn.(interface{ GetAddedRoundTripTime() time.Duration }); isEmulated {
		roundTripTime += emulated.GetAddedRoundTripTime() // The kernel does not see the delay of an emulated link.
	}
	return roundTripTime
}
