package eventloop

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventsPerRound = 512

// pollableFile is a descriptor for which a goroutine can wait in the runtime's network poller.
type pollableFile struct {
	syscall.RawConn
	file *os.File
}

// openPollableFile registers a duplicate of the non-blocking descriptor with the runtime.
func openPollableFile(descriptor int) (pollableFile, error) {
	duplicate, err := duplicateDescriptor(uintptr(descriptor))
	if err != nil {
		return pollableFile{}, err
	}
	return newPollableFile(duplicate), nil
}

func newPollableFile(descriptor int) pollableFile {
	file := os.NewFile(uintptr(descriptor), "eventloop")
	connection, _ := file.SyscallConn() // Fails only for a nil file.
	return pollableFile{RawConn: connection, file: file}
}

func (f pollableFile) close() { f.file.Close() }

func duplicateDescriptor(descriptor uintptr) (int, error) {
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	return duplicate, os.NewSyscallError("fcntl", err)
}

// poller is a level-triggered epoll set. Its system calls never block, so they bypass the scheduler.
type poller struct {
	epollDescriptor, timerDescriptor int
	// epollFile is open only while interval is 0. Otherwise the runtime would wake for each event.
	epollFile, timerFile pollableFile
	interval             time.Duration

	events     [maxEventsPerRound]unix.EpollEvent
	eventCount int
	// The callbacks are built once, so that waiting does not allocate.
	epollCallback, timerCallback func(uintptr) bool
}

func newPoller() (_ *poller, err error) {
	p := &poller{}
	p.epollCallback, p.timerCallback = p.collectEvents, consumeExpirations
	if p.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.timerDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(p.epollDescriptor))
	}
	p.timerFile = newPollableFile(p.timerDescriptor)
	if err = unix.SetNonblock(p.epollDescriptor, true); err == nil {
		p.epollFile, err = openPollableFile(p.epollDescriptor)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	p.epollFile.close()
	p.timerFile.close()
	unix.Close(p.epollDescriptor)
}

func (p *poller) changeInterest(operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollDescriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

// setInterval starts, changes or stops polling. It keeps polling if the process has no free descriptor.
func (p *poller) setInterval(interval time.Duration) {
	if interval == p.interval {
		return
	}
	if interval > 0 {
		p.epollFile.close()
	} else if file, err := openPollableFile(p.epollDescriptor); err == nil {
		p.epollFile = file
	} else {
		return
	}
	period := unix.NsecToTimespec(interval.Nanoseconds())
	_ = unix.TimerfdSettime(p.timerDescriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil) // Fails only for a negative period.
	p.interval = interval
}

// waitForEvents waits for the next interval, or for an event if there is no interval. The result is valid until the next call.
func (p *poller) waitForEvents() []unix.EpollEvent {
	// Read fails only for a closed file, and only the caller's goroutine closes these.
	if p.interval == 0 {
		_ = p.epollFile.Read(p.epollCallback)
	} else {
		if p.eventCount < maxEventsPerRound {
			_ = p.timerFile.Read(p.timerCallback)
		}
		p.collectEvents(uintptr(p.epollDescriptor))
	}
	return p.events[:p.eventCount]
}

func (p *poller) collectEvents(descriptor uintptr) (hasEvents bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&p.events)), maxEventsPerRound, 0, 0, 0)
	if p.eventCount = 0; errno == 0 {
		p.eventCount = int(count)
	}
	return p.eventCount > 0 || errno == unix.EINTR
}

func consumeExpirations(timerDescriptor uintptr) (hasExpired bool) {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, timerDescriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != unix.EAGAIN
}
