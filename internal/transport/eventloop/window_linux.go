package eventloop

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/base/pacing"
)

// deferredSockets are the sockets whose input waits for the end of a Window. The poller reports only
// their errors and hang-ups. All methods run on the loop's goroutine.
type deferredSockets struct {
	// window is zero for a loop without one.
	window Window
	// endTime is zero while there is no window. sockets is then empty.
	endTime time.Time
	sockets []*epollSocket
	// requests is reused between windows.
	requests []unix.PollFd
}

// updateSocket defers socket if isDeferrable is set and there is a window, and otherwise ends its deferral.
func (d *deferredSockets) updateSocket(socket *epollSocket, isDeferrable bool) {
	shouldDefer := isDeferrable && !d.endTime.IsZero()
	if shouldDefer == socket.isDeferred {
		return
	}
	var events uint32
	if socket.isDeferred = shouldDefer; shouldDefer {
		d.sockets = append(d.sockets, socket)
	} else {
		index := slices.Index(d.sockets, socket)
		d.sockets, events = slices.Delete(d.sockets, index, index+1), unix.EPOLLIN
	}
	_ = socket.poller.changeInterest(unix.EPOLL_CTL_MOD, socket.descriptor, events) // Cannot fail for a registered descriptor.
}

// advanceWindow does nothing before endTime. Otherwise it appends the readable sockets to ready, and starts the next window if there is one.
func (d *deferredSockets) advanceWindow(ready []*epollSocket, now time.Time) []*epollSocket {
	if d.window.GetLength == nil || now.Before(d.endTime) {
		return ready
	}
	ready = d.appendReadable(ready)
	if length := d.window.GetLength(); length > 0 {
		d.endTime = now.Add(pacing.GetDelayUntilMultiple(now.Add(d.window.Lead), length))
		return ready
	}
	for d.endTime = (time.Time{}); len(d.sockets) > 0; {
		d.updateSocket(d.sockets[0], false)
	}
	return ready
}

func (d *deferredSockets) appendReadable(ready []*epollSocket) []*epollSocket {
	if len(d.sockets) == 0 {
		return ready
	}
	d.requests = d.requests[:0]
	for _, socket := range d.sockets {
		d.requests = append(d.requests, unix.PollFd{Fd: int32(socket.descriptor), Events: unix.POLLIN})
	}
	var timeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&d.requests[0])), uintptr(len(d.requests)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	for index, socket := range d.sockets {
		if errno != 0 || d.requests[index].Revents != 0 { // Reading an empty socket is harmless.
			ready = append(ready, socket)
		}
	}
	return ready
}
