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
