package fusefs

import "golang.org/x/sys/unix"

const (
	extraCapabilities   = 0
	streamingCapability = 0
	renameNoReplace     = unix.RENAME_EXCL
)

// IsAvailable reports whether macFUSE is installed.
func IsAvailable() bool { return unix.Access("/Library/Filesystems/macfuse.fs", unix.F_OK) == nil }

// isStoredAttribute accepts every name, because macOS has no attribute classes.
func isStoredAttribute(string) bool { return true }

func detachMount(mountPoint string) error { return unix.Unmount(mountPoint, unix.MNT_FORCE) }
