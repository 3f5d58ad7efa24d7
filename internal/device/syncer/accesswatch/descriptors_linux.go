package accesswatch

import (
	"path"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// departureMask has the events after which a name no longer refers to the inode that was opened.
const departureMask = unix.IN_DELETE | unix.IN_MOVED_FROM

// openFile is what events show about the descriptors of a file, whichever user holds them.
type openFile struct {
	descriptorCount int
	isWritten       bool
}

// trackDescriptors takes the events of other processes and of probes. The kernel merges equal consecutive
// events, so a count could stay positive forever. It is therefore trusted only while a writer's close is outstanding.
func (t *tracker) trackDescriptors(file entry, mask uint32) {
	state, isOpen := t.openFiles[file]
	switch {
	case mask&unix.IN_OPEN != 0:
		state.descriptorCount++
	case !isOpen:
		return
	case mask&unix.IN_MODIFY != 0:
		state.isWritten = true
	case mask&unix.IN_CLOSE_NOWRITE != 0 && state.isWritten && state.descriptorCount > 1:
		state.descriptorCount--
	case mask&(unix.IN_CLOSE|unix.IN_CREATE|unix.IN_MOVED_TO|departureMask) != 0:
		delete(t.openFiles, file)
		return
	}
	t.openFiles[file] = state
}

// findForeignUsage returns the usage that events show, if the file at filePath has another owner. Otherwise a lease is exact.
func (h hiddenFilesystem) findForeignUsage(filePath string) localfs.Usage {
	if info, err := h.Stat(filePath); err != nil || !info.HasOtherOwner {
		return localfs.Unused
	}
	directory, err := h.Stat(path.Dir(filePath))
	h.tracker.mutex.Lock()
	defer h.tracker.mutex.Unlock()
	h.tracker.drainQueue("", 0)
	switch state, isOpen := h.tracker.openFiles[entry{directory.GetWatchKey(), path.Base(filePath)}]; {
	case err != nil || !isOpen:
		return localfs.Unused
	case state.isWritten:
		return localfs.OpenForWriting
	}
	return localfs.OpenForReading
}
