package localfs

import (
	"bytes"
	"encoding/binary"
	"path"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// writeMonitor is the inotify instance of all write watches. Instances are limited for each user, and closing one takes milliseconds.
type writeMonitor struct {
	descriptor int

	mutex sync.Mutex
	// targets has several elements for an inode with several watched names.
	targets map[int][]watchTarget // By watch descriptor.
	buffer  [16 << 10]byte
}

type watchTarget struct {
	watch *inotifyWriteWatch
	path  string
}

type inotifyWriteWatch struct {
	watchIDs []int
	evidence map[string]WriteEvidence // By path.
}

var sharedWriteMonitor = writeMonitor{descriptor: -1, targets: map[int][]watchTarget{}}

func (l *linuxRoot) WatchWrites(paths []string) WriteWatch {
	watch := &inotifyWriteWatch{evidence: map[string]WriteEvidence{}}
	for _, entryPath := range paths {
		// Without a watch, as at the limits of inotify, only the timestamps show a write.
		_ = l.runOnInode(entryPath, func(held inode) error { return sharedWriteMonitor.addTarget(held, watchTarget{watch, entryPath}) })
	}
	return watch
}

func (m *writeMonitor) addTarget(held inode, target watchTarget) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.descriptor < 0 {
		descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return err
		}
		m.descriptor = descriptor
	}
	watchID, err := unix.InotifyAddWatch(m.descriptor, held.path, unix.IN_MODIFY|unix.IN_CLOSE_WRITE|unix.IN_EXCL_UNLINK|unix.IN_MASK_ADD)
	if err == nil {
		m.targets[watchID], target.watch.watchIDs = append(m.targets[watchID], target), append(target.watch.watchIDs, watchID)
	}
	return err
}

// drainQueue requires m.mutex.
func (m *writeMonitor) drainQueue() {
	const maxEventSize = unix.SizeofInotifyEvent + unix.NAME_MAX + 1
	for length := len(m.buffer); length > len(m.buffer)-maxEventSize; {
		length, _ = unix.Read(m.descriptor, m.buffer[:]) // -1 if the queue is empty or absent.
		for data := m.buffer[:max(0, length)]; len(data) > 0; {
			watchID, mask := int32(binary.NativeEndian.Uint32(data)), binary.NativeEndian.Uint32(data[4:])
			size := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(data[12:])
			for _, target := range m.targets[int(watchID)] {
				filePath := path.Join(target.path, string(bytes.TrimRight(data[unix.SizeofInotifyEvent:size], "\x00")))
				if mask&unix.IN_MODIFY != 0 {
					target.watch.evidence[filePath] = Written
				} else if mask&unix.IN_CLOSE_WRITE != 0 {
					target.watch.evidence[filePath] = max(target.watch.evidence[filePath], WriterClosed)
				}
			}
			data = data[size:]
		}
	}
}

func (w *inotifyWriteWatch) GetEvidence(filePath string) WriteEvidence {
	sharedWriteMonitor.mutex.Lock()
	defer sharedWriteMonitor.mutex.Unlock()
	sharedWriteMonitor.drainQueue()
	return w.evidence[filePath]
}

func (w *inotifyWriteWatch) Close() {
	monitor := &sharedWriteMonitor
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	for _, watchID := range w.watchIDs {
		monitor.targets[watchID] = slices.DeleteFunc(monitor.targets[watchID], func(target watchTarget) bool { return target.watch == w })
		if len(monitor.targets[watchID]) == 0 {
			delete(monitor.targets, watchID)
			_, _ = unix.InotifyRmWatch(monitor.descriptor, uint32(watchID)) // The watch of a deleted inode has already ended.
		}
	}
	monitor.drainQueue() // Each removal queues IN_IGNORED.
}
