package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/internal/device/mount"
)

// identifyProcess relies on macFUSE reporting processes rather than threads.
func identifyProcess(header *fuse.InHeader) mount.Process {
	return mount.Process{ID: uint64(header.Pid)}
}
