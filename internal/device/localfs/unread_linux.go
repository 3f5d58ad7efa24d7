package localfs

import (
	"slices"

	"golang.org/x/sys/unix"
)

// atimeVolumeTypes are known to set the atime when a file is mapped. FUSE and network volumes need not.
var atimeVolumeTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// FindUnreadIdentity returns the Info.Identity of the file at absolutePath if its atime is still its birth time,
// so that nothing has read or mapped it. Otherwise, and for an empty file, which needs no read, it returns 0.
func FindUnreadIdentity(absolutePath string) uint64 {
	var stat unix.Statx_t
	var volume unix.Statfs_t
	const mask = unix.STATX_ATIME | unix.STATX_BTIME | unix.STATX_INO | unix.STATX_SIZE
	if unix.Statx(unix.AT_FDCWD, absolutePath, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, mask, &stat) != nil || stat.Mask&mask != mask || stat.Atime != stat.Btime || stat.Size == 0 {
		return 0
	}
	if unix.Statfs(absolutePath, &volume) != nil || volume.Flags&unix.ST_NOATIME != 0 || !slices.Contains(atimeVolumeTypes, uint32(volume.Type)) {
		return 0
	}
	return computeIdentity(&stat)
}

// MayBeCached is false only if cachestat, of Linux 6.5, finds no page.
func (f linuxFile) MayBeCached() bool {
	var stat unix.Cachestat_t
	return unix.Cachestat(uint(f.descriptor), &unix.CachestatRange{}, &stat, 0) != nil || stat.Cache > 0
}
