package localfs

import (
	"path"

	"golang.org/x/sys/unix"
)

// Types of statfs that package unix lacks.
const (
	zfsSuperMagic   = 0x2fc12fc1
	ntfs3SuperMagic = 0x7366746e
)

// isLocalVolume reports whether every descriptor of a file on the volume of descriptor belongs to this mount in this kernel.
// An unknown type may be a network or cluster filesystem, and FUSE without a block device shows files that are stored elsewhere.
func isLocalVolume(descriptor int) (isLocal, isOverlay bool) {
	var volume unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstatfs(descriptor, &volume) != nil {
		return false, false
	}
	switch uint32(volume.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsSuperMagic,
		unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC, ntfs3SuperMagic:
		return true, false
	case unix.OVERLAYFS_SUPER_MAGIC:
		return true, true
	case unix.FUSE_SUPER_MAGIC:
		return unix.Fstat(descriptor, &stat) == nil && unix.Major(stat.Dev) != 0, false
	}
	return false, false
}

// IsKnownClosed takes a write lease, which the kernel grants only to the owner of a file that has no other descriptor.
// A mapping holds a descriptor, except on overlayfs.
func (l *linuxRoot) IsKnownClosed(filePath string) bool {
	descriptor, err := l.openDescriptor(filePath, unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor) // Releases the lease.
	if isLocal, isOverlay := isLocalVolume(descriptor); !isLocal || isOverlay {
		return false
	}
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)
	return err == nil
}

// SeemsClosed is false for a file of another user, whose processes are hidden, unless its directory
// has another owner too. Volumes such as FAT and SMB show one owner for all entries.
func (l *linuxRoot) SeemsClosed(filePath string) bool {
	info, err := l.Stat(filePath)
	directory, directoryErr := l.Stat(path.Dir(filePath))
	isHidden := userID != 0 && info.HasOtherOwner && !directory.HasOtherOwner
	return err == nil && directoryErr == nil && !isHidden && !l.IsOpen(filePath, OpenForReading)
}

func (l *linuxRoot) DescribeVolume(directoryPath string) Volume {
	volume := l.portableRoot.DescribeVolume(directoryPath)
	descriptor, err := l.openDescriptor(directoryPath, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return volume
	}
	defer unix.Close(descriptor)
	var stat unix.Statfs_t
	if unix.Fstatfs(descriptor, &stat) == nil && stat.Blocks > 0 {
		volume.TotalBytes = int64(stat.Blocks * uint64(stat.Bsize))
	}
	if isLocal, _ := isLocalVolume(descriptor); isLocal && getBootKey() != hashBootID(nil) {
		volume.BootKey = getBootKey()
	}
	return volume
}

// ProbeCapabilities writes nothing to the volumes that it knows, which may be full. FAT and exFAT keep a ctime only while the inode is cached.
func (l *linuxRoot) ProbeCapabilities(directoryPath string) (Capabilities, error) {
	volume, err := l.statVolume(path.Dir(directoryPath))
	if err != nil {
		return Capabilities{}, err
	}
	switch uint32(volume.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return Capabilities{HasExclusiveRename: true, HasChangeTimes: true}, nil
	case unix.EXFAT_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC:
		return Capabilities{HasExclusiveRename: true}, nil
	}
	return l.portableRoot.ProbeCapabilities(directoryPath)
}
