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

// openDirect returns a descriptor for path with O_DIRECT, or nil if the system does not support it with pageSize.
func openDirect(filesystem vfs.FS, path string) vfs.File {
	if unix.Getpagesize() != pageSize {
		return nil
	}
	file, err := filesystem.OpenReadWrite(path, writeCategory)
	if err != nil {
		return nil
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		file.Close()
		return nil
	}
	return file
}
