package segment

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPageCache drops the clean cached pages of file, so that the next read comes from the disk.
func evictPageCache(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // Fails only for a file without a page cache.
	}
}

// releasePreallocation frees the space allocated beyond size.
func releasePreallocation(file vfs.File, size int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Ftruncate(int(descriptor), size) // After a failure, compaction frees the space.
	}
}
