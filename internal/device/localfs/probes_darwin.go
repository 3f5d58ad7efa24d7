package localfs

import (
	"math"
	"path/filepath"

	"golang.org/x/sys/unix"
)

var openFileLister = lsofIndex{command: []string{"/usr/sbin/lsof"}}

// SeemsClosed sees the processes of this user. macOS has no exact probe.
func (d darwinRoot) SeemsClosed(filePath string) bool {
	return openFileLister.seemsClosed(filepath.Join(d.root.Name(), filePath))
}

func (d darwinRoot) DescribeVolume(directoryPath string) Volume {
	volume := d.portableRoot.DescribeVolume(directoryPath)
	var stat unix.Statfs_t
	if unix.Statfs(filepath.Join(d.root.Name(), directoryPath), &stat) != nil || stat.Blocks == 0 {
		return volume
	}
	volume.TotalBytes = int64(stat.Blocks * uint64(stat.Bsize))
	if bootID, err := unix.Sysctl("kern.bootsessionuuid"); err == nil && stat.Flags&unix.MNT_LOCAL != 0 {
		volume.BootKey = hashBootID([]byte(bootID))
	}
	return volume
}

func (d darwinRoot) GetFreeBytes(directoryPath string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(filepath.Join(d.root.Name(), directoryPath), &stat) != nil || stat.Blocks == 0 {
		return math.MaxInt64
	}
	return int64(stat.Bavail * uint64(stat.Bsize))
}
