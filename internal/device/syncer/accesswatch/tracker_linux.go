package accesswatch

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

const (
	writeMask = unix.IN_MODIFY | unix.IN_CREATE | unix.IN_MOVED_TO
	watchMask = writeMask | departureMask | unix.IN_OPEN | unix.IN_ACCESS | unix.IN_ATTRIB | unix.IN_CLOSE | unix.IN_ONLYDIR | unix.IN_DONT_FOLLOW | unix.IN_EXCL_UNLINK
	// probeMask has the events of localfs.Filesystem.IsOpen.
	probeMask = unix.IN_OPEN | unix.IN_CLOSE_NOWRITE
	// maxEventCount bounds the memory of a tracker whose events are not taken.
	maxEventCount = 1 << 19
)

type entry struct {
	directoryIdentity uint64
	name              string
}

type tracker struct {
	*monitor
	root string

	hasFailed bool
	events    []readbase.Event
	// undecided are the files that another process has opened, and has neither read nor written yet.
	undecided map[entry]bool
	// openCounts holds the opens, less the closes, since the last TakeEvents.
	openCounts map[entry]int
	openFiles  map[entry]openFile
	// inodeWatchIDs is indexed by the watch key of a file.
	inodeWatchIDs map[uint64]int32
}

// Start returns a tracker of the directory root.
func Start(root string) (Tracker, error) {
	shared, err := getMonitor()
	if err != nil {
		return nil, err
	}
	return &tracker{monitor: shared, root: root, undecided: map[entry]bool{}, openCounts: map[entry]int{}, openFiles: map[entry]openFile{}, inodeWatchIDs: map[uint64]int32{}}, nil
}

func (t *tracker) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetDescriptors()
	for watchID, target := range t.watches {
		if target.tracker == t {
			delete(t.watches, watchID)
			_, _ = unix.InotifyRmWatch(t.descriptor, uint32(watchID)) // The kernel may have removed it already.
		}
	}
}

func (t *tracker) WatchDirectory(path string, identity uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if watchID, err := unix.InotifyAddWatch(t.descriptor, filepath.Join(t.root, path), watchMask); err == nil {
		t.watches[int32(watchID)] = watch{t, identity}
	} else if !localfs.IsAbsent(err) && !os.IsPermission(err) && !t.hasFailed {
		t.hasFailed = true
		t.discardEvents()
	}
}

func (t *tracker) IsComplete() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.hasFailed
}

func (t *tracker) TakeEvents() (events []readbase.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drainQueue("", 0)
	for file := range t.openCounts {
		t.appendEvent(readbase.Opened, file)
	}
	clear(t.openCounts)
	events, t.events = t.events, nil
	return events
}

func (t *tracker) recordEvent(file entry, mask uint32) {
	switch isUndecided := t.undecided[file]; {
	case mask&departureMask != 0:
	case mask&unix.IN_OPEN != 0:
		t.undecided[file] = true
		t.openCounts[file]++
	case mask&writeMask != 0:
		delete(t.undecided, file)
		t.appendDetailedEvent(readbase.Event{Kind: readbase.Written, IsInPlace: mask&unix.IN_MODIFY != 0}, file)
	case mask&unix.IN_ATTRIB != 0:
		t.appendEvent(readbase.AttributesChanged, file)
	case isUndecided: // An access, or a close, which may follow a mapping.
		delete(t.undecided, file)
		t.appendEvent(readbase.Read, file)
	}
	if mask&unix.IN_CLOSE != 0 {
		if t.openCounts[file]--; t.openCounts[file] <= 0 {
			delete(t.openCounts, file)
		}
	}
	if mask&unix.IN_CLOSE_WRITE != 0 {
		t.appendEvent(readbase.Released, file)
	}
}

func (t *tracker) appendEvent(kind readbase.EventKind, file entry) {
	t.appendDetailedEvent(readbase.Event{Kind: kind}, file)
}

func (t *tracker) appendDetailedEvent(event readbase.Event, file entry) {
	event.DirectoryIdentity, event.Name = file.directoryIdentity, file.name
	if len(t.events) >= maxEventCount {
		t.discardEvents()
	} else if len(t.events) == 0 || t.events[len(t.events)-1] != event {
		t.events = append(t.events, event)
	}
}

func (t *tracker) discardEvents() {
	t.events = []readbase.Event{{Kind: readbase.Lost}}
	clear(t.undecided)
	t.forgetDescriptors()
}

func (t *tracker) WrapFilesystem(filesystem localfs.Filesystem) localfs.Filesystem {
	return hiddenFilesystem{filesystem, t}
}

// hiddenFilesystem overrides the methods that open a synced file.
type hiddenFilesystem struct {
	localfs.Filesystem
	tracker *tracker
}

func (h hiddenFilesystem) Open(path string) (file localfs.File, err error) {
	h.tracker.hideEvents(path, unix.IN_OPEN, func() { file, err = h.Filesystem.Open(path) })
	return localfs.InterceptClose(file, func(closeFile func()) { h.tracker.hideEvents(path, unix.IN_CLOSE_NOWRITE, closeFile) }), err
}

func (h hiddenFilesystem) IsOpen(path string, usage localfs.Usage) (isOpen bool) {
	if usage == localfs.OpenForUpdate { // Slow, and opens nothing.
		return h.Filesystem.IsOpen(path, usage)
	}
	if known := h.findForeignUsage(path); known != localfs.Unused { // The events of a probe could merge with those of others.
		return known >= usage || h.Filesystem.IsOpen(path, localfs.OpenForUpdate)
	}
	h.tracker.hideEvents(path, probeMask, func() { isOpen = h.Filesystem.IsOpen(path, usage) })
	return isOpen
}
