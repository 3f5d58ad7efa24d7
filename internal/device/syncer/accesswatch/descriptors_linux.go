package accesswatch

import (
	"path"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// The kernel merges equal consecutive events, so the watch of a directory can miss a close. A file of another user
// that is found open therefore gets its own watch. Events of the two watches alternate, and the second follows renames.

const (
	// departureMask has the events after which a name no longer refers to the inode that was opened.
	departureMask = unix.IN_DELETE | unix.IN_MOVED_FROM
	inodeMask     = unix.IN_OPEN | unix.IN_MODIFY | unix.IN_CLOSE | unix.IN_DONT_FOLLOW | unix.IN_MASK_CREATE
	// uncertaintyTimeout is how long descriptors whose close may have been missed can still explain a write.
	uncertaintyTimeout = 10 * time.Minute
	// uncertainUsageTimeout is how long they keep a file in use. A write after its replacement becomes a conflict copy.
	uncertainUsageTimeout = 10 * time.Second
)

// openFile is what events show about the descriptors of a file, whichever user holds them.
type openFile struct {
	descriptorCount int
	// uncertainCount is the part of descriptorCount that ends at expiryTime.
	uncertainCount int
	expiryTime     time.Time
	// isWritten means that the close of a writer is outstanding.
	isWritten bool
}

func (f *openFile) applyEvent(mask uint32, now time.Time) {
	switch {
	case mask&unix.IN_OPEN != 0:
		f.descriptorCount++
	case mask&unix.IN_MODIFY != 0:
		if f.isWritten = true; f.descriptorCount == f.uncertainCount { // No later descriptor explains the write.
			f.expiryTime = now.Add(uncertaintyTimeout)
		}
	case mask&unix.IN_CLOSE != 0:
		f.descriptorCount--
		f.uncertainCount, f.isWritten = min(f.uncertainCount, f.descriptorCount), f.isWritten && mask&unix.IN_CLOSE_WRITE == 0
	}
}

func (f *openFile) markUncertain(now time.Time) {
	if f.uncertainCount < f.descriptorCount {
		f.uncertainCount, f.expiryTime = f.descriptorCount, now.Add(uncertaintyTimeout)
	}
}

func (f *openFile) getUsage(now time.Time) localfs.Usage {
	switch {
	case f.descriptorCount <= 0:
		return localfs.Unused
	case f.isWritten:
		return localfs.OpenForWriting
	case f.descriptorCount == f.uncertainCount && now.After(f.expiryTime):
		return localfs.Unused
	}
	return localfs.OpenForReading
}

// getReportedUsage is getUsage with uncertainUsageTimeout.
func (f *openFile) getReportedUsage(now time.Time) localfs.Usage {
	return f.getUsage(now.Add(uncertaintyTimeout - uncertainUsageTimeout))
}

// inodeWatch is an open file with its own watch.
type inodeWatch struct {
	openFile
	tracker  *tracker
	watchKey uint64
}

// movedFile is the state of the file of the latest IN_MOVED_FROM.
type movedFile struct {
	openFile
	cookie uint32
}

// trackDescriptors takes the events that other processes and probes cause on the watch of a directory.
func (t *tracker) trackDescriptors(file entry, mask, cookie uint32) {
	state, now := t.openFiles[file], time.Now()
	switch {
	case mask&unix.IN_MOVED_FROM != 0:
		state, t.lastMoved = openFile{}, movedFile{state, cookie}
	case mask&unix.IN_MOVED_TO != 0 && cookie == t.lastMoved.cookie:
		state = t.lastMoved.openFile
		state.isWritten = false // After an exchange of two files, the close names the other one.
	case mask&(unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_DELETE) != 0:
		state = openFile{}
	}
	if state.applyEvent(mask, now); mask&(unix.IN_CLOSE|unix.IN_MOVED_TO) != 0 {
		state.markUncertain(now)
	}
	if t.openFiles[file] = state; state.getUsage(now) == localfs.Unused {
		delete(t.openFiles, file)
	}
}

// trackInode takes the events that other processes cause on the watch of a file.
func (m *monitor) trackInode(watchID int32, mask uint32) {
	watched, now := m.inodeWatches[watchID], time.Now()
	if watched.applyEvent(mask, now); mask&unix.IN_CLOSE != 0 { // Closes on two cores can merge on this watch too.
		watched.markUncertain(now)
	}
	if mask&unix.IN_IGNORED != 0 || watched.getUsage(now) == localfs.Unused {
		m.removeInodeWatch(watchID)
	}
}

func (m *monitor) removeInodeWatch(watchID int32) {
	if watched := m.inodeWatches[watchID]; watched != nil {
		delete(watched.tracker.inodeWatchIDs, watched.watchKey)
		delete(m.inodeWatches, watchID)
	}
	_, _ = unix.InotifyRmWatch(m.descriptor, uint32(watchID)) // The kernel may have removed it already.
}

func (t *tracker) forgetDescriptors() {
	clear(t.openFiles)
	for _, watchID := range t.inodeWatchIDs {
		t.removeInodeWatch(watchID)
	}
}

// watchInode moves the state of file to a watch of its inode. If it cannot add one, the state stays.
func (t *tracker) watchInode(file entry, filePath string, watchKey uint64) {
	watchID, err := unix.InotifyAddWatch(t.descriptor, filepath.Join(t.root, filePath), inodeMask)
	if err != nil {
		return
	}
	t.drainQueue("", 0) // Only the directory has all events until now.
	t.inodeWatches[int32(watchID)], t.inodeWatchIDs[watchKey] = &inodeWatch{t.openFiles[file], t, watchKey}, int32(watchID)
	delete(t.openFiles, file)
}

// findForeignUsage returns the usage that events show, if the file at filePath has another owner. Otherwise a lease is exact.
func (h hiddenFilesystem) findForeignUsage(filePath string) localfs.Usage {
	info, err := h.Stat(filePath)
	if err != nil || !info.HasOtherOwner {
		return localfs.Unused
	}
	directory, err := h.Stat(path.Dir(filePath))
	if err != nil {
		return localfs.Unused
	}
	t, file := h.tracker, entry{directory.GetWatchKey(), path.Base(filePath)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drainQueue("", 0)
	state, isOpen := t.openFiles[file]
	if _, isWatched := t.inodeWatchIDs[info.GetWatchKey()]; isOpen && !isWatched {
		t.watchInode(file, filePath, info.GetWatchKey())
	}
	if watchID, isWatched := t.inodeWatchIDs[info.GetWatchKey()]; isWatched {
		if state = t.inodeWatches[watchID].openFile; state.getUsage(time.Now()) == localfs.Unused {
			t.removeInodeWatch(watchID)
		}
	}
	return state.getReportedUsage(time.Now())
}
