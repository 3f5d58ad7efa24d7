// Package hugepages backs the Go heap with transparent huge pages. A process
// with thousands of connections touches a different page for each message, and
// in a virtual machine each TLB miss is expensive. See journal/peak-load.md.
package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const maxRegionSize = 8 << 30

// EnableForHeap must be called while the heap is small. It allocates a large
// region without touching it, marks the address range, and frees it. The
// allocator prefers low addresses, so the heap then grows into that range.
func EnableForHeap() error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	defer debug.FreeOSMemory()
	return unix.Madvise(make([]byte, min(maxRegionSize, int64(system.Totalram)*int64(system.Unit)/8)), unix.MADV_HUGEPAGE)
}
