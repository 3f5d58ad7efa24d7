package pagecache

import "golang.org/x/sys/unix"

func adviseEviction(descriptor uintptr, offset, length int64) {
	_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED) // Fails only for a file without a page cache.
}
