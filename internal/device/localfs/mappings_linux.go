package localfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// HidesMappedWrites is true on volumes without writeback. There a read fault maps a page writable, so a later write causes no fault.
func (l *linuxRoot) HidesMappedWrites(directoryPath string) bool {
	stat, err := l.statVolume(directoryPath)
	return err == nil && lacksWriteback(stat)
}

func lacksWriteback(volume unix.Statfs_t) bool {
	volumeType := uint32(volume.Type)
	return volumeType == unix.TMPFS_MAGIC || volumeType == unix.RAMFS_MAGIC || volumeType == unix.HUGETLBFS_MAGIC
}

// MayHaveHiddenWriter is true for a file of another user, on which this process cannot take
// a lease, and on overlayfs, which grants a lease while a mapping holds only the upper file.
func (f linuxFile) MayHaveHiddenWriter() bool {
	var stat unix.Stat_t
	return userID != 0 && unix.Fstat(f.descriptor, &stat) == nil && int(stat.Uid) != userID || f.isOnOverlay()
}

func (f linuxFile) isOnOverlay() bool {
	_, isOverlay := isLocalVolume(f.descriptor)
	return isOverlay
}

var userID = os.Geteuid()

func (f linuxFile) KeepAccessTime() {
	_, _ = unix.FcntlInt(uintptr(f.descriptor), unix.F_SETFL, unix.O_NOATIME) // It needs ownership of the file.
}

// MayBeCached is false only if cachestat, of Linux 6.5, finds no page. On overlayfs it does not count those of the upper file.
func (f linuxFile) MayBeCached() bool {
	var stat unix.Cachestat_t
	return unix.Cachestat(uint(f.descriptor), &unix.CachestatRange{}, &stat, 0) != nil || stat.Cache > 0 || f.isOnOverlay()
}
