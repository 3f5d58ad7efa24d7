package names

import (
	"path"
	"strings"
)

// sharedMemoryRegionSize divides the size of the index of a SQLite write-ahead log.
const sharedMemoryRegionSize = 32 << 10

// IsDisposable reports whether a file at entryPath with size is never synced and holds no data. A swap file of vim has unsaved edits.
func IsDisposable(entryPath string, size int64) bool {
	name := path.Base(entryPath)
	if isSharedMemoryIndex(name) {
		return size%sharedMemoryRegionSize == 0
	}
	return IsSystemMetadata(name) || IsRepositoryLock(entryPath) || isEditorLockFile(name) && size <= maxLockFileSize && !strings.HasPrefix(path.Ext(name), ".sw")
}
