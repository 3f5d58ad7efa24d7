package hugepages

import (
	"context"
	"iter"
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	smallPageSize, hugePageSize = 4 << 10, 2 << 20
	pagesPerRange               = hugePageSize / smallPageSize
	// minResidentPageCount bounds the memory that a collapse adds, such as pages that the runtime has released.
	minResidentPageCount = pagesPerRange * 15 / 16
	// A call that is shorter than minCollapseDuration has found a huge page.
	minCollapseDuration = 100 * time.Microsecond
)

func isGrantedOnRequest() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // It is absent without huge pages.
	// An empty range succeeds if the kernel knows the advice, which needs Linux 6.1.
	return strings.Contains(string(mode), "[madvise]") && os.Getpagesize() == smallPageSize && collapseRange(0, 0) == 0
}

// collapseMappings covers the Go heap, the runtime's own tables, the memory of C code, and the program's code.
// It does not use MADV_HUGEPAGE, with which a page fault would wait for the kernel to compact memory.
func collapseMappings(ctx context.Context, pauseFactor time.Duration) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps() // The next pass tries again.
	executable, _ := self.Executable()
	for _, mapping := range mappings {
		isAnonymous := mapping.Inode == 0 && mapping.Perms.Write && mapping.Perms.Private
		isProgram := mapping.Inode != 0 && mapping.Pathname == executable && mapping.Perms.Execute
		if (isAnonymous || isProgram) && !collapseDenseRanges(ctx, mapping.StartAddr, mapping.EndAddr, pauseFactor) {
			return
		}
	}
}

// collapseDenseRanges returns false if ctx has ended or the kernel has no free huge page.
func collapseDenseRanges(ctx context.Context, start, end uintptr, pauseFactor time.Duration) (shouldContinue bool) {
	for address := range listDenseRanges(start, end) {
		startTime := time.Now()
		if collapseRange(address, hugePageSize) == unix.ENOMEM {
			return false
		}
		if duration := time.Since(startTime); duration >= minCollapseDuration && wait.Sleep(ctx, pauseFactor*duration) != nil {
			return false
		}
	}
	return true
}

// listDenseRanges yields the address of each aligned range of hugePageSize in [start, end) that has minResidentPageCount resident pages.
func listDenseRanges(start, end uintptr) iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		for address := (start + hugePageSize - 1) &^ (hugePageSize - 1); address+hugePageSize <= end; address += hugePageSize {
			if countResidentPages(address) >= minResidentPageCount && !yield(address) {
				return
			}
		}
	}
}

// countResidentPages returns 0 if the range at address is no longer mapped.
func countResidentPages(address uintptr) (count int) {
	var states [pagesPerRange]byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageSize, uintptr(unsafe.Pointer(&states))); errno != 0 {
		return 0
	}
	for _, state := range states {
		count += int(state & 1)
	}
	return count
}

func collapseRange(address, size uintptr) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, address, size, unix.MADV_COLLAPSE)
	return errno
}
