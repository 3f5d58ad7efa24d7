package datadir

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// getHeldPath uses procfs, because vfs.FS takes only paths.
func getHeldPath(directory *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", directory.Fd()) }

// isMountRoot also recognizes a bind mount within one filesystem. It is always false before Linux 5.8.
func isMountRoot(path string) (bool, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, 0, &status); err != nil {
		return false, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
}
