package fusefs

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const mountName = "tessera"

// pathUnescaper undoes the octal escapes of /proc/self/mountinfo.
var pathUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// ListMountpoints returns the mount points of all drives, even of those whose process has ended.
func ListMountpoints() (mountpoints []string, err error) {
	mounts, err := procfs.GetMounts()
	for _, mount := range mounts {
		if mount.FSType == "fuse."+mountName {
			mountpoints = append(mountpoints, pathUnescaper.Replace(mount.MountPoint))
		}
	}
	return mountpoints, err
}

// RemoveStaleMount unmounts the drive at mountpoint if its process has ended.
func RemoveStaleMount(mountpoint string) error {
	// The kernel may answer stat from its cache, but never statfs.
	if err := unix.Statfs(mountpoint, &unix.Statfs_t{}); !errors.Is(err, unix.ENOTCONN) && !errors.Is(err, unix.ECONNABORTED) {
		return nil
	}
	return detachMount(mountpoint)
}

// detachMount unmounts even while files are open.
func detachMount(mountpoint string) error {
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", mountpoint).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", mountpoint, err, bytes.TrimSpace(output))
	}
	return nil
}
