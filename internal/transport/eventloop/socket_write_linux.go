package eventloop

import (
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount is the kernel's IOV_MAX.
const maxVectorCount = 1024

func (s *epollSocket) Write(data []byte) (int, error) {
	if !s.isAttached {
		return s.Conn.Write(data)
	}
	if err := s.WriteBuffers([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *epollSocket) WriteBuffers(buffers [][]byte) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sentCount := 0
	if len(s.backlog) == 0 {
		if sentCount, err = s.sendLocked(buffers); err != nil {
			return err
		}
	}
	for _, buffer := range buffers {
		skippedCount := min(sentCount, len(buffer))
		s.backlog, sentCount = append(s.backlog, buffer[skippedCount:]...), sentCount-skippedCount
	}
	return nil
}

func (s *epollSocket) HasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

func (s *epollSocket) DrainBacklog() error {
	s.mutex.Lock()
	isFinished, err := s.sendBacklogLocked()
	var file pollableFile
	if !isFinished {
		file, err = openPollableFile(s.descriptor)
	}
	s.mutex.Unlock()
	if isFinished || err != nil {
		return err
	}
	defer file.close()
	if waitError := file.Write(func(uintptr) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isFinished, err = s.sendBacklogLocked()
		return isFinished
	}); waitError != nil {
		return waitError
	}
	return err
}

func (s *epollSocket) sendBacklogLocked() (isFinished bool, err error) {
	for len(s.backlog) > 0 {
		sentCount, err := s.sendLocked([][]byte{s.backlog})
		if sentCount == 0 {
			return err != nil, err
		}
		s.backlog = s.backlog[sentCount:]
	}
	s.backlog = nil
	return true, nil
}

// sendLocked returns the number of bytes that the kernel accepted, which is 0 if its buffer is full.
func (s *epollSocket) sendLocked(buffers [][]byte) (int, error) {
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	s.vectors = s.vectors[:0]
	for _, buffer := range buffers[:min(len(buffers), maxVectorCount)] {
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		s.vectors = append(s.vectors, vector)
	}
	defer clear(s.vectors)
	message := unix.Msghdr{Iov: unsafe.SliceData(s.vectors)}
	message.SetIovlen(len(s.vectors))
	for {
		switch count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL); errno {
		case 0:
			return int(count), nil
		case unix.EAGAIN:
			return 0, nil
		case unix.EINTR:
		default:
			return 0, os.NewSyscallError("sendmsg", errno)
		}
	}
}
