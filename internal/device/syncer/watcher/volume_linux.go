package watcher

import "golang.org/x/sys/unix"

// isOnSharedVolume reports whether path can change without a notification, as when another machine writes it.
func isOnSharedVolume(path string) bool {
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil {
		return false // The scanner reports the error.
	}
	switch uint32(volume.Type) {
	case unix.NFS_SUPER_MAGIC, unix.SMB_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC,
		unix.FUSE_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.V9FS_MAGIC:
		return true
	}
	return false
}
