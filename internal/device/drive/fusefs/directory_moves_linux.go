package fusefs

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// The engine reads and writes by path. If a process moves a directory meanwhile, the engine takes the entries of one directory for
// those of another, and restores them or installs stubs there. So a move waits for a scan, and its paths are refused until the next.

// stallPollInterval is how often a waiting move checks whether the scan is blocked on the state database.
const stallPollInterval = 100 * time.Millisecond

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
// It fails if the running scan cannot end, as on a full disk, because the caller holds the kernel's locks of both parents.
func (v *Volume) excludeScans(ctx context.Context, source, target location) (isDirectoryMove bool, release func(), err error) {
	isDirectory := func(at location) bool {
		child := v.filesystem.table.findNode(at.parent, at.name)
		return child != nil && child.kind == localfs.KindDirectory
	}
	if !isDirectory(source) && !isDirectory(target) {
		return false, func() {}, nil
	}
	for {
		select {
		case v.scanSemaphore <- struct{}{}:
			return true, func() { <-v.scanSemaphore }, nil
		case <-ctx.Done():
			return false, nil, ctx.Err()
		case <-time.After(stallPollInterval):
		}
		if err := v.store.GetStallError(); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return false, nil, err
		} else if err != nil {
			return false, nil, remoteError{err}
		}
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
