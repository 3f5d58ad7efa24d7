package fusefs

import (
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// With CAP_HANDLE_KILLPRIV_V2, the kernel does not ask for security.capability before each write.
	extraCapabilities   = fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | streamingCapability
	streamingCapability = fuse.CAP_DIRECT_IO_ALLOW_MMAP
	renameNoReplace     = unix.RENAME_NOREPLACE
)

// IsAvailable reports whether this process can mount.
func IsAvailable() bool {
	_, lookupErr := exec.LookPath("fusermount3")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	return err == nil && device.Close() == nil && lookupErr == nil
}

// isStoredAttribute excludes ACLs and security labels, which the mount does not enforce.
func isStoredAttribute(name string) bool { return strings.HasPrefix(name, "user.") }

// detachMount unmounts even while files are open.
func detachMount(mountPoint string) error {
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", mountPoint).CombinedOutput(); err != nil {
		return fmt.Errorf("fusermount3: %w: %s", err, output)
	}
	return nil
}
