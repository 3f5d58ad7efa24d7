// Package pagecache controls the kernel's cache of file data. It has an effect only on Linux.
package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictRange drops the clean cached pages in a range of file, so that the next read comes from the disk.
// A length of 0 extends to the end.
func EvictRange(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		adviseEviction(descriptor, offset, length)
	}
}
