package eventloop

import (
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A reader that has received maxBytesPerEvent on the loop continues on its own goroutine.
const maxBytesPerEvent = 1 << 20

// suspension is the reason why a reader has yielded.
type suspension uint8

const (
	socketEmpty suspension = iota
	byteLimitReached
)

// epollSocket implements Socket.
type epollSocket struct {
	net.Conn
	loop     *Loop
	poller   *poller
	removed  chan struct{}
	isClosed atomic.Bool
	// isRegistered is guarded by the loop's mutex.
	isRegistered bool
	// isOffloaded is set while the reader belongs to a goroutine other than the loop's.
	isOffloaded atomic.Bool
	// isDeferred belongs to the loop's goroutine. It is set while deferredSockets has the socket.
	isDeferred bool

	// These fields belong to the reader and to the goroutine that resumes it.
	resumeReader  func() (suspension, bool)
	yield         func(suspension) bool
	receivedBytes int
	// isDrained is set after a short read, which saves the system call that would report EAGAIN.
	isDrained    bool
	isDeferrable bool

	// mutex guards changes of isAttached and descriptor, and the write side. It is never held while blocking.
	mutex      sync.Mutex
	isAttached bool
	descriptor int
	// backlog holds written bytes that the kernel has not accepted yet.
	backlog []byte
	vectors []unix.Iovec
}

// NewSocket wraps conn. It returns nil if l is nil or cannot serve conn.
func (l *Loop) NewSocket(conn net.Conn) Socket {
	if _, isTCP := conn.(*net.TCPConn); l == nil || !isTCP {
		return nil
	}
	return &epollSocket{Conn: conn, loop: l, removed: make(chan struct{})}
}

func (s *epollSocket) Attach() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlError := connection.Control(func(descriptor uintptr) { s.descriptor, err = duplicateDescriptor(descriptor) })
	if err = errors.Join(controlError, err); err == nil {
		s.isAttached = true
		s.Conn.Close()
	}
	return err
}

func (s *epollSocket) Serve(reader func() error) (err error) {
	resume, stop := iter.Pull(func(yield func(suspension) bool) {
		s.yield = yield
		err = reader()
	})
	s.resumeReader = resume
	defer s.releaseDescriptor()
	// The layers above may have buffered bytes before Attach, for which there will be no event.
	if isRunning := s.resumeUntilEmpty(); !isRunning {
		return err
	}
	if err := s.loop.addSocket(s); err != nil {
		stop()
		return err
	}
	<-s.removed
	return err
}

func (s *epollSocket) releaseDescriptor() {
	s.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unix.Close(s.descriptor)
}

func (s *epollSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed.Swap(true):
		return net.ErrClosed
	case s.isAttached:
		// The event ends the reader. The descriptor stays valid until then.
		return os.NewSyscallError("shutdown", unix.Shutdown(s.descriptor, unix.SHUT_RDWR))
	default:
		return s.Conn.Close()
	}
}

func (s *epollSocket) SetDeferrable(isDeferrable bool) { s.isDeferrable = isDeferrable }

// handleEvent runs on the loop, and reports whether the reader has returned.
func (s *epollSocket) handleEvent(shouldOffload bool, deferred *deferredSockets) (isFinished bool) {
	if s.isOffloaded.Load() {
		return false
	}
	if !shouldOffload || s.isClosed.Load() {
		s.receivedBytes = 0
		if reason, isRunning := s.resumeReader(); !isRunning || reason == socketEmpty {
			deferred.updateSocket(s, isRunning && s.isDeferrable)
			return !isRunning
		}
	}
	deferred.updateSocket(s, false)
	// Modifying a registered descriptor cannot fail. A hang-up cannot be masked, but EPOLLONESHOT reports it only once.
	s.isOffloaded.Store(true)
	_ = s.poller.changeInterest(unix.EPOLL_CTL_MOD, s.descriptor, unix.EPOLLONESHOT)
	go func() {
		if isRunning := s.resumeUntilEmpty(); !isRunning {
			s.Close()
		}
		// The mutex keeps the loop from removing the socket between these two steps.
		s.loop.mutex.Lock()
		defer s.loop.mutex.Unlock()
		s.isOffloaded.Store(false)
		_ = s.poller.changeInterest(unix.EPOLL_CTL_MOD, s.descriptor, unix.EPOLLIN)
	}()
	return false
}

func (s *epollSocket) resumeUntilEmpty() (isRunning bool) {
	for {
		s.receivedBytes = 0
		if reason, isRunning := s.resumeReader(); !isRunning || reason == socketEmpty {
			return isRunning
		}
	}
}

func (s *epollSocket) Read(output []byte) (int, error) {
	if !s.isAttached {
		return s.Conn.Read(output)
	}
	for len(output) > 0 {
		if s.isDrained && !s.yield(socketEmpty) || s.receivedBytes >= maxBytesPerEvent && !s.yield(byteLimitReached) || s.isClosed.Load() {
			return 0, net.ErrClosed
		}
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.descriptor), uintptr(unsafe.Pointer(&output[0])), uintptr(len(output)), 0, 0, 0)
		s.isDrained = errno == unix.EAGAIN || errno == 0 && int(count) < len(output)
		switch {
		case errno == unix.EAGAIN || errno == unix.EINTR:
		case errno != 0:
			return 0, os.NewSyscallError("recvfrom", errno)
		case count == 0:
			return 0, io.EOF
		default:
			s.receivedBytes += int(count)
			return int(count), nil
		}
	}
	return 0, nil
}
