package fusefs

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ioState says whether the writes of a file bypass the page cache, which saves a copy. In either mode each write is a request.
// All open handles share the mode, because a direct write could leave a stale page. See journal/drive.md.
type ioState struct {
	mutex    sync.Mutex
	isDirect bool
	// handleCount excludes the handles that the kernel does not know.
	handleCount int
}

// selectIOMode completes the reply to an open. A file that starts empty, with isEmptied, is likely to be written once and in order.
func (f *Filesystem) selectIOMode(opened *handle, isEmptied bool, out *fuse.OpenOut) {
	state := &opened.node.io
	state.mutex.Lock()
	defer state.mutex.Unlock()
	wasDirect := state.isDirect
	if state.handleCount++; state.handleCount == 1 {
		state.isDirect = isEmptied && opened.accessMode == unix.O_WRONLY && f.canMapDirectFiles
	}
	if out.Fh = opened.id; state.isDirect {
		out.OpenFlags = fuse.FOPEN_DIRECT_IO
	} else if out.OpenFlags = f.getStreamingFlags(opened); !wasDirect {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	}
}

// endIOMode precedes the close of a handle that selectIOMode has taken.
func (f *Filesystem) endIOMode(opened *handle) {
	state := &opened.node.io
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.handleCount--
}
