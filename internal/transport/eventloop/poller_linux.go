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
	// pollTime is the next poll while interval is positive. timerTime is the timer's expiration, or zero if it is disarmed.
	pollTime, timerTime time.Time

	events     [maxEventsPerRound]unix.EpollEvent
	eventCount int
	// The callbacks are built once, so that waiting does not allocate.
	epollCallback, timerCallback func(uintptr) bool
}

func newPoller() (_ *poller, err error) {
	p := &poller{}
	p.epollCallback, p.timerCallback = p.collectEvents, func(uintptr) bool { return !time.Now().Before(p.timerTime) }
	if p.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.timerDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(p.epollDescriptor))
	}
	p.timerFile = newPollableFile(p.timerDescriptor)
	if err = errors.Join(unix.SetNonblock(p.epollDescriptor, true), p.changeInterest(unix.EPOLL_CTL_ADD, p.timerDescriptor, unix.EPOLLIN)); err == nil {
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
	p.interval, p.pollTime = interval, time.Now().Add(interval)
}

// setTimer makes the timer readable from expiration on, or never if that is zero.
func (p *poller) setTimer(expiration time.Time) {
	if expiration.Equal(p.timerTime) {
		return
	}
	var timeout unix.ItimerSpec
	if p.timerTime = expiration; !expiration.IsZero() {
		timeout.Value = unix.NsecToTimespec(max(time.Until(expiration).Nanoseconds(), 1))
	}
	// The call fails only for a negative timeout.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timerDescriptor), 0, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}

// waitForEvents waits for the next interval, or for an event if there is no interval, but not beyond a non-zero deadline.
// The result may include timerDescriptor, and is valid until the next call.
func (p *poller) waitForEvents(deadline time.Time) []unix.EpollEvent {
	if p.interval > 0 && (deadline.IsZero() || p.pollTime.Before(deadline)) {
		deadline = p.pollTime
	}
	p.setTimer(deadline)
	// Read fails only for a closed file, and only the caller's goroutine closes these.
	if p.interval == 0 {
		_ = p.epollFile.Read(p.epollCallback)
		return p.events[:p.eventCount]
	}
	if p.eventCount < maxEventsPerRound {
		_ = p.timerFile.Read(p.timerCallback)
	}
	if delay := time.Since(p.pollTime); delay >= 0 {
		p.pollTime = p.pollTime.Add(delay.Truncate(p.interval) + p.interval)
	}
	p.collectEvents(uintptr(p.epollDescriptor))
	return p.events[:p.eventCount]
}

func (p *poller) collectEvents(descriptor uintptr) (hasEvents bool) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&p.events)), maxEventsPerRound, 0, 0, 0)
	if p.eventCount = 0; errno == 0 {
		p.eventCount = int(count)
	}
	return p.eventCount > 0 || errno == unix.EINTR
}
