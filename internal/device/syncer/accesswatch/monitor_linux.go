package accesswatch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// drainInterval lets the kernel merge the events of a sequential read. Its queue holds 16,384 events by default.
const drainInterval = 5 * time.Millisecond

// monitor is the inotify instance that all trackers of the process share. mutex also guards their fields.
type monitor struct {
	descriptor int

	mutex        sync.Mutex
	watches      map[int32]watch
	inodeWatches map[int32]*inodeWatch
	lastMoved    movedFile
	buffer       [64 << 10]byte
}

type watch struct {
	tracker  *tracker
	identity uint64
}

var getMonitor = sync.OnceValues(func() (*monitor, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create an inotify instance (raise fs.inotify.max_user_instances): %w", err)
	}
	shared := &monitor{descriptor: descriptor, watches: map[int32]watch{}, inodeWatches: map[int32]*inodeWatch{}}
	go shared.drainContinuously()
	return shared, nil
})

func (m *monitor) drainContinuously() {
	for {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(m.descriptor), Events: unix.POLLIN}}, -1) // After EINTR the queue is merely empty.
		m.mutex.Lock()
		m.drainQueue("", 0)
		m.mutex.Unlock()
		time.Sleep(drainInterval)
	}
}

// hideEvents runs operation, and discards one event for each bit of ownMask on the base name of filePath.
func (m *monitor) hideEvents(filePath string, ownMask uint32, operation func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.drainQueue("", 0)
	operation()
	m.drainQueue(path.Base(filePath), ownMask)
}

// drainQueue dispatches the queued events, except the first one on ownName for each bit of ownMask.
func (m *monitor) drainQueue(ownName string, ownMask uint32) {
	const maxEventSize = unix.SizeofInotifyEvent + unix.NAME_MAX + 1
	isProbe := ownMask == probeMask // It lasts long enough for the close of another process to merge with its own.
	var ownInodeMask uint32         // The watch of a file repeats the event of its directory.
	for length := len(m.buffer); length > len(m.buffer)-maxEventSize; {
		length, _ = unix.Read(m.descriptor, m.buffer[:]) // -1 if the queue is empty.
		for data := m.buffer[:max(0, length)]; len(data) > 0; {
			watchID, mask := int32(binary.NativeEndian.Uint32(data)), binary.NativeEndian.Uint32(data[4:])
			size := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(data[12:])
			name := bytes.TrimRight(data[unix.SizeofInotifyEvent:size], "\x00")
			if m.inodeWatches[watchID] != nil {
				if data = data[size:]; mask&ownInodeMask == 0 {
					m.trackInode(watchID, mask)
				}
				ownInodeMask = 0
				continue
			}
			isOwn := mask&ownMask != 0 && mask&unix.IN_ISDIR == 0 && string(name) == ownName
			if target, isWatched := m.watches[watchID]; isWatched && mask&(unix.IN_ISDIR|unix.IN_ACCESS) == 0 && (!isOwn || isProbe) {
				target.tracker.trackDescriptors(entry{target.identity, string(name)}, mask, binary.NativeEndian.Uint32(data[8:]))
			}
			if data = data[size:]; isOwn {
				ownMask, ownInodeMask = ownMask&^mask, mask
			} else {
				ownInodeMask = 0
				m.dispatchEvent(watchID, mask, name)
			}
		}
	}
}

func (m *monitor) dispatchEvent(watchID int32, mask uint32, name []byte) {
	switch target, isWatched := m.watches[watchID]; {
	case mask&unix.IN_Q_OVERFLOW != 0:
		for _, other := range m.watches {
			other.tracker.discardEvents()
		}
	case mask&unix.IN_IGNORED != 0:
		delete(m.watches, watchID)
	case isWatched && mask&unix.IN_ISDIR == 0:
		target.tracker.recordEvent(entry{target.identity, string(name)}, mask)
	}
}
