package accesswatch

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"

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

// undecidedOpen has the evidence that an open without an access is no mapping either.
type undecidedOpen struct {
	hasNewAttributes bool
	isBeingReplaced  bool
}

type tracker struct {
	*monitor
	root string

	hasFailed bool
	events    []readbase.Event
	// undecided are the files that another process has opened, and has neither read nor written yet.
	undecided map[entry]undecidedOpen
	// gioTemporaries are the temporary files of GIO whose replaced file is still open.
	gioTemporaries []entry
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
	return &tracker{monitor: shared, root: root, undecided: map[entry]undecidedOpen{}, openCounts: map[entry]int{}, openFiles: map[entry]openFile{}, inodeWatchIDs: map[uint64]int32{}}, nil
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
		t.watches[int32(watchID)] = watch{t, identity, path}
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

// IsUnread relies on relatime and strictatime, under which the first read after a change sets the atime.
func (t *tracker) IsUnread(path string) bool {
	var file unix.Stat_t
	var volume unix.Statfs_t
	path = filepath.Join(t.root, path)
	return unix.Lstat(path, &file) == nil && unix.Statfs(path, &volume) == nil && volume.Flags&unix.ST_NOATIME == 0 && file.Atim.Nano() < file.Ctim.Nano()
}

func (t *tracker) WasNeverRead(path string) bool {
	return localfs.FindUnreadIdentity(filepath.Join(t.root, path)) != 0
}

// WasRead also counts the reads of this process.
func (t *tracker) WasRead(path string) bool {
	var file unix.Stat_t
	return unix.Lstat(filepath.Join(t.root, path), &file) == nil && file.Atim.Nano() > file.Ctim.Nano()
}

// WasReadBeforeWrite requires that the last change was that write, because a program can also set the atime.
func (t *tracker) WasReadBeforeWrite(path string) bool {
	var file unix.Statx_t
	const mask = unix.STATX_ATIME | unix.STATX_BTIME | unix.STATX_CTIME | unix.STATX_MTIME
	if unix.Statx(unix.AT_FDCWD, filepath.Join(t.root, path), unix.AT_SYMLINK_NOFOLLOW, mask, &file) != nil || file.Mask&mask != mask {
		return false
	}
	return isEarlier(file.Btime, file.Atime) && isEarlier(file.Atime, file.Mtime) && file.Mtime == file.Ctime
}

func isEarlier(left, right unix.StatxTimestamp) bool {
	return left.Sec < right.Sec || left.Sec == right.Sec && left.Nsec < right.Nsec
}

func (t *tracker) recordEvent(file entry, directoryPath string, mask uint32) {
	if mask&(departureMask|unix.IN_CLOSE_WRITE) != 0 {
		t.gioTemporaries = slices.DeleteFunc(t.gioTemporaries, func(temporary entry) bool { return temporary == file })
	}
	if mask&departureMask != 0 {
		t.appendEvent(readbase.Removed, file)
		return
	}
	if mask&unix.IN_OPEN != 0 {
		t.undecided[file] = undecidedOpen{}
		t.openCounts[file]++
		return
	}
	if mask&unix.IN_CREATE != 0 {
		t.recordReplacedFile(file)
	}
	open, isUndecided := t.undecided[file]
	if mask&unix.IN_ATTRIB != 0 && mask&writeMask == 0 {
		if t.appendEvent(readbase.AttributesChanged, file); isUndecided {
			open.hasNewAttributes = true
			t.undecided[file] = open
		}
		return
	}
	switch delete(t.undecided, file); {
	case mask&writeMask != 0:
		t.appendDetailedEvent(readbase.Event{Kind: readbase.Written, IsInPlace: mask&unix.IN_MODIFY != 0}, file)
	case !isUndecided, open.hasNewAttributes && mask&unix.IN_CLOSE_WRITE != 0: // The latter is touch, which also sets the atime.
	case open.isBeingReplaced && mask&unix.IN_CLOSE != 0:
	case mask&unix.IN_CLOSE_WRITE != 0 && t.takeGIOTemporary(file.directoryIdentity):
	case mask&unix.IN_CLOSE != 0:
		t.appendDetailedEvent(readbase.Event{Kind: readbase.Read, UnreadIdentity: localfs.FindUnreadIdentity(filepath.Join(t.root, directoryPath, file.name))}, file)
	default:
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

var (
	rsyncTemporaryName = regexp.MustCompile(`^\.(.+)\.[0-9A-Za-z]{6}$`)
	gioTemporaryName   = regexp.MustCompile(`^\.goutputstream-[0-9A-Za-z]{6}$`)
)

// recordReplacedFile marks the open file that temporary is to replace. rsync and GIO never map
// that file, and replace it too soon after the close for its atime to show that.
func (t *tracker) recordReplacedFile(temporary entry) {
	var replacedNames []string
	if match := rsyncTemporaryName.FindStringSubmatch(temporary.name); match != nil {
		replacedNames = []string{match[1], "." + match[1]}
	} else if gioTemporaryName.MatchString(temporary.name) {
		t.gioTemporaries = append(t.gioTemporaries, temporary)
	}
	for _, name := range replacedNames {
		replaced := entry{temporary.directoryIdentity, name}
		if _, isUndecided := t.undecided[replaced]; isUndecided {
			t.undecided[replaced] = undecidedOpen{isBeingReplaced: true}
		}
	}
}

// takeGIOTemporary reports whether GIO is about to close a replaced file in a directory. It does so right after it creates its temporary file.
func (t *tracker) takeGIOTemporary(directoryIdentity uint64) bool {
	index := slices.IndexFunc(t.gioTemporaries, func(temporary entry) bool { return temporary.directoryIdentity == directoryIdentity })
	if index >= 0 {
		t.gioTemporaries = slices.Delete(t.gioTemporaries, index, index+1)
	}
	return index >= 0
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
	t.gioTemporaries = nil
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
