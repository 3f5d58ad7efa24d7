package localfs

import (
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// hasReadWriteDescriptor searches the descriptors of the processes that this user may inspect.
// The permissions of a link in /proc/PID/fd are the access mode of its descriptor.
func hasReadWriteDescriptor(file Info) bool {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, link := range links {
		// Comparing the name first avoids a stat of unrelated files, which may be on a volume that hangs.
		if target, _ := os.Readlink(link); !strings.HasSuffix(target, "/"+file.Name) {
			continue
		}
		var linkStat, targetStat unix.Stat_t
		if unix.Lstat(link, &linkStat) == nil && linkStat.Mode&0o600 == 0o600 && unix.Stat(link, &targetStat) == nil &&
			targetStat.Size == file.Size && targetStat.Ctim.Nano() == file.ChangeTime {
			return true
		}
	}
	return false
}
