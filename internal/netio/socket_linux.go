package netio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes a non-blocking socket without announcing the system call to the
// scheduler. The announcement wakes the runtime's monitor thread, which then polls every 20 µs and
// hands the processor to another thread if a loopback write takes that long.
type rawSocket struct {
	*net.TCPConn
	reader, writer socketOperation
}

// socketOperation is one direction of a rawSocket. Its callback is built once, so a call does not allocate.
type socketOperation struct {
	name     string
	trap     uintptr
	poll     func(func(descriptor uintptr) bool) error
	callback func(descriptor uintptr) bool

	mutex     sync.Mutex
	buffer    []byte
	byteCount uintptr
	errno     syscall.Errno
}

func wrapSocket(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	poller, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	socket := &rawSocket{
		TCPConn: tcpConn,
		reader:  socketOperation{name: "read", trap: syscall.SYS_READ, poll: poller.Read},
		writer:  socketOperation{name: "write", trap: syscall.SYS_WRITE, poll: poller.Write},
	}
	socket.reader.callback, socket.writer.callback = socket.reader.trySystemCall, socket.writer.trySystemCall
	return socket
}

func (o *socketOperation) trySystemCall(descriptor uintptr) (isFinished bool) {
	for o.errno = syscall.EINTR; o.errno == syscall.EINTR; {
		o.byteCount, _, o.errno = syscall.RawSyscall(o.trap, descriptor, uintptr(unsafe.Pointer(&o.buffer[0])), uintptr(len(o.buffer)))
	}
	return o.errno != syscall.EAGAIN
}

// transferLocked waits until the socket is ready and makes one system call on buffer, which is not empty.
func (s *rawSocket) transferLocked(operation *socketOperation, buffer []byte) (int, error) {
	operation.buffer = buffer
	err := operation.poll(operation.callback)
	operation.buffer = nil
	if err != nil {
		return 0, err
	}
	if operation.errno != 0 {
		return 0, &net.OpError{Op: operation.name, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation.name, operation.errno)}
	}
	return int(operation.byteCount), nil
}

func (s *rawSocket) Read(output []byte) (int, error) {
	if len(output) == 0 {
		return 0, nil
	}
	s.reader.mutex.Lock()
	defer s.reader.mutex.Unlock()
	byteCount, err := s.transferLocked(&s.reader, output)
	if byteCount == 0 && err == nil {
		err = io.EOF
	}
	return byteCount, err
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	for byteCount := 0; writtenCount < len(data) && err == nil; writtenCount += byteCount {
		byteCount, err = s.transferLocked(&s.writer, data[writtenCount:])
	}
	return writtenCount, err
}
