package fusefs

import (
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// The engine reads and writes by path. If a process moves a directory meanwhile, the engine takes the entries of one directory for
// those of another, and restores them or installs stubs there. So a move waits for a scan, and its paths are refused until the next.

// maxScanWait bounds that wait, because a scan can last as long as a full disk stalls the state database.
const maxScanWait = 5 * time.Second

// BeginScan precedes each scan of the engine, before that takes its requests.
func (t *Tracker) BeginScan() (endScan func()) {
	v := t.volume
	v.scanSemaphore <- struct{}{}
	v.pathLock.Lock()
	v.movedPaths = nil
	v.pathLock.Unlock()
	t.flushScans()
	return func() { <-v.scanSemaphore }
}

// excludeScans precedes the rename of source to target. It does nothing unless one of them is a directory.
func (v *Volume) excludeScans(source, target location) (isDirectoryMove bool, release func()) {
	isDirectory := func(at location) bool {
		child := v.filesystem.table.findNode(at.parent, at.name)
		return child != nil && child.kind == localfs.KindDirectory
	}
	if !isDirectory(source) && !isDirectory(target) {
		return false, func() {}
	}
	select {
	case v.scanSemaphore <- struct{}{}:
		return true, func() { <-v.scanSemaphore }
	case <-time.After(maxScanWait):
		return true, func() {}
	}
}

// checkScannedLocked returns localfs.ErrChanged if one of paths is at or beneath a directory that has moved since the last scan began.
func (v *Volume) checkScannedLocked(paths ...string) error {
	for _, path := range paths {
		if slices.ContainsFunc(v.movedPaths, func(moved string) bool { return strings.HasPrefix(path+"/", moved+"/") }) {
			return localfs.ErrChanged
		}
	}
	return nil
}
