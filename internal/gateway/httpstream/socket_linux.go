package httpstream

import (
	"errors"
	"math"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeAvailable writes as much of data as the socket buffer accepts. The socket
// is non-blocking, so the raw system call avoids the scheduler's hand-off. Unlike write, sendto skips the checks of the file layer.
func (c *connection) writeAvailable(data []byte) (int, error) {
	var result struct {
		count uintptr
		errno syscall.Errno
	}
	err := c.raw.Control(func(descriptor uintptr) {
		result.count, _, result.errno = syscall.RawSyscall6(unix.SYS_SENDTO, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	})
	switch {
	case err != nil:
		return 0, err
	case result.errno == 0:
		return int(result.count), nil
	case result.errno == syscall.EAGAIN || result.errno == syscall.EINTR:
		return 0, nil
	default:
		return 0, result.errno
	}
}

// GetDefaultConnectionLimit returns the descriptor limit less a reserve of 10%,
// at most 4,096, for connections to other nodes.
func GetDefaultConnectionLimit() int64 {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // On failure there is no known limit.
	descriptorCount := int64(min(limit.Cur, math.MaxInt32))
	return descriptorCount - min(descriptorCount/10, 4096)
}

// hasPeerClosed reports whether the next read would return io.EOF or a reset.
func (c *connection) hasPeerClosed() (hasClosed bool) {
	err := c.raw.Control(func(descriptor uintptr) {
		count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		hasClosed = count == 0 || errors.Is(err, syscall.ECONNRESET)
	})
	return hasClosed || err != nil
}

// countUnacknowledgedBytes returns the length of the send queue. It is 0 for a closed connection.
func (c *connection) countUnacknowledgedBytes() (byteCount uint64, isSupported bool) {
	_ = c.raw.Control(func(descriptor uintptr) {
		if length, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ); err == nil {
			byteCount = uint64(length)
		}
	})
	return byteCount, true
}
