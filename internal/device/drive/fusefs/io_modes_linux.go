package fusefs

import (
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// ioMode is the way in which the kernel moves the bytes of a file. All its open handles share one,
// because the kernel requires that of passthrough, and a direct write could leave a stale page. See journal/drive.md.
type ioMode uint8

const (
	// cachedMode reads through the page cache, and sends each write at once.
	cachedMode ioMode = iota
	// directMode saves the copy into the page cache.
	directMode
	// passthroughMode sends no request for a read or write. It needs CAP_SYS_ADMIN and a kernel that takes an O_PATH descriptor.
	passthroughMode
)

// writePollInterval is the time between two checks for writes in passthroughMode.
const writePollInterval = 50 * time.Millisecond

// ioState is the ioMode of a file.
type ioState struct {
	mutex sync.Mutex
	// mode outlasts the handles if it is passthroughMode, because a mapping of the backing file can.
	mode ioMode
	// handleCount excludes the handles that the kernel does not know.
	handleCount int
	backingID   int32
}

// selectIOMode completes the reply to an open. A file that starts empty, with isEmptied, is likely to be written once and in order.
func (f *Filesystem) selectIOMode(opened *handle, isEmptied bool, out *fuse.OpenOut) {
	state := &opened.node.io
	state.mutex.Lock()
	defer state.mutex.Unlock()
	out.Fh = opened.id
	previousMode := state.mode
	if state.handleCount++; state.handleCount == 1 {
		switch {
		case !opened.isStub.Load() && (isEmptied || previousMode == passthroughMode) && f.registerBackingFile(opened):
			state.mode = passthroughMode
		case isEmptied && opened.accessMode == unix.O_WRONLY && f.canMapDirectFiles:
			state.mode = directMode
		default:
			state.mode = cachedMode
		}
	}
	switch state.mode {
	case passthroughMode:
		out.OpenFlags, out.BackingID = fuse.FOPEN_PASSTHROUGH, state.backingID
		if opened.isWritable() {
			opened.node.volume.pollWrites(opened, unix.Stat_t{})
		}
	case directMode:
		out.OpenFlags = fuse.FOPEN_DIRECT_IO
	default:
		if out.OpenFlags = f.getStreamingFlags(opened); previousMode == cachedMode {
			out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
		}
	}
}

func (f *Filesystem) registerBackingFile(opened *handle) (isRegistered bool) {
	if f.lacksPassthrough.Load() {
		return false
	}
	// After a crash the kernel keeps this descriptor until the last process leaves the mount. Only one with O_PATH does not make the file count as open.
	descriptor, err := unix.Open(opened.getDescriptorPath(), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	var errno syscall.Errno
	if opened.node.io.backingID, errno = f.server.RegisterBackingFd(&fuse.BackingMap{Fd: int32(descriptor)}); errno != 0 {
		f.lacksPassthrough.Store(true) // The usual causes, a missing privilege and a stacked volume, last.
	} else if opened.node.volume.createPassthroughMarker() != nil {
		_ = f.server.UnregisterBackingFd(opened.node.io.backingID) // It fails only once the drive is unmounted.
		return false
	}
	return errno == 0
}

// endIOMode precedes the close of a handle that selectIOMode has taken.
func (f *Filesystem) endIOMode(opened *handle) {
	state := &opened.node.io
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if opened.pollTimer != nil {
		opened.pollTimer.Stop()
		opened.pollTimer = nil
		opened.node.volume.reportAccess(opened.node, readbase.Written) // Timestamps are too coarse to exclude a write.
	}
	if state.handleCount--; state.handleCount == 0 && state.mode == passthroughMode {
		_ = f.server.UnregisterBackingFd(state.backingID) // It fails only once the drive is unmounted.
	}
}

// pollWrites reports each change of the file of opened from previous on. The caller holds the mutex of its ioState.
func (v *Volume) pollWrites(opened *handle, previous unix.Stat_t) {
	opened.pollTimer = time.AfterFunc(writePollInterval, func() {
		opened.node.io.mutex.Lock()
		defer opened.node.io.mutex.Unlock()
		if opened.pollTimer == nil {
			return
		}
		var current unix.Stat_t
		if unix.Fstat(opened.descriptor, &current) == nil && (current.Size != previous.Size || current.Ctim != previous.Ctim) {
			v.reportAccess(opened.node, readbase.Written)
		}
		v.pollWrites(opened, current)
	})
}
