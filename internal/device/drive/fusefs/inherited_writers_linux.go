package fusefs

import (
	"errors"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// A descriptor or mapping in passthroughMode outlasts its mount, and writes to the backing file without a request.
// The next mount inherits that writer, and must let the kernel cache neither the pages nor the size of the file.

const (
	// passthroughMarkerPath exists if a backing directory may have such a writer. It needs no fsync, because a power loss ends them all.
	passthroughMarkerPath = names.StateDirectory + "/passthrough"
	// inheritedScanInterval is the time between two scans of a file with an inherited writer.
	inheritedScanInterval = time.Second
)

// createPassthroughMarker precedes each use of passthroughMode.
func (v *Volume) createPassthroughMarker() error {
	if v.hasPassthroughMarker.Load() {
		return nil
	}
	err := unix.Mknodat(v.descriptor, passthroughMarkerPath, unix.S_IFREG|0o600, 0)
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	v.hasPassthroughMarker.Store(true)
	return nil
}

// adoptInheritedWriters precedes the first lookup in v.
func (v *Volume) adoptInheritedWriters() {
	if errors.Is(unix.Faccessat(v.descriptor, passthroughMarkerPath, unix.F_OK, 0), unix.ENOENT) {
		return
	}
	v.pathLock.Lock()
	defer v.pathLock.Unlock()
	if !v.adoptWritersLocked(".") {
		_ = unix.Unlinkat(v.descriptor, passthroughMarkerPath, 0) // A marker that remains costs only another search.
	}
}

// adoptWritersLocked searches the tree at directoryPath. It reports false if that is known to have no writer.
func (v *Volume) adoptWritersLocked(directoryPath string) (mayHaveWriter bool) {
	entries, err := v.stubs.Filesystem.ReadDirectory(directoryPath) // The probe needs no stub to be read.
	mayHaveWriter = err != nil
	for _, entry := range entries {
		switch entryPath := localfs.JoinPath(directoryPath, entry.Name); {
		case isStatePath(entryPath):
		case entry.Kind == localfs.KindDirectory:
			mayHaveWriter = v.adoptWritersLocked(entryPath) || mayHaveWriter
		case entry.Kind == localfs.KindFile && v.stubs.IsOpen(entryPath, localfs.OpenForWriting):
			v.adoptWriterLocked(entryPath)
			mayHaveWriter = true
		}
	}
	return mayHaveWriter
}

// adoptWriterLocked gives filePath a node that is never forgotten.
func (v *Volume) adoptWriterLocked(filePath string) {
	table := v.filesystem.table
	engineFilesystem{v.stubs, v, table}.attachAncestors(filePath)
	parent := table.findNode(v.root, path.Dir(filePath))
	info, err := v.stubs.Stat(filePath)
	if err != nil || parent == nil {
		return // A lookup would fail too.
	}
	target := table.attachEntry(location{parent, path.Base(filePath)}, info, 1)
	target.io.mode = passthroughMode
	target.mayBeCached.Store(true)
	target.hasInheritedWriter.Store(true)
	v.handleCount.Add(1)
	go v.pollInheritedWriter(target)
}

// pollInheritedWriter keeps the engine running, and requests scans of target, until that has no writer or the drive stops.
func (v *Volume) pollInheritedWriter(target *node) {
	defer v.handleCount.Add(-1)
	ctx := v.filesystem.ctx
	_, release, err := v.store.Acquire(ctx)
	if err != nil {
		return // The next engine starts with a full scan.
	}
	defer v.runAfterScans(release)
	for hasWriter := true; hasWriter && wait.Sleep(ctx, inheritedScanInterval) == nil; {
		v.pathLock.RLock()
		filePath, _, err := v.filesystem.table.getPath(target)
		if hasWriter = err == nil && v.stubs.IsOpen(filePath, localfs.OpenForWriting); err == nil {
			v.requestScan(filePath, false)
		}
		v.pathLock.RUnlock()
	}
}

// getAttributeTimeout returns how long the kernel may cache the attributes of n.
func (n *node) getAttributeTimeout() time.Duration {
	if n.hasInheritedWriter.Load() {
		return 0
	}
	return cacheTimeout
}
