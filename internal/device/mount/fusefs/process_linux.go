package fusefs

import (
	"bytes"
	"fmt"
	"os"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/internal/device/mount"
)

// identifyProcess maps the calling thread to its thread group. A caller in another PID namespace is unknown.
func identifyProcess(header *fuse.InHeader) mount.Process {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", header.Pid))
	if err != nil {
		return mount.Process{}
	}
	getField := func(name string) uint64 {
		_, remainder, _ := bytes.Cut(status, []byte("\n"+name+":\t"))
		text, _, _ := bytes.Cut(remainder, []byte("\n"))
		value, _ := strconv.ParseUint(string(text), 10, 32) // A missing field gives 0, which is unknown.
		return value
	}
	return mount.Process{ID: getField("Tgid"), ParentID: getField("PPid")}
}
