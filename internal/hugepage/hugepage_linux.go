package hugepage

import "golang.org/x/sys/unix"

// adviseHugePages discards the small pages of zeroed memory, so that it faults in again as huge ones. Errors only cost speed.
func adviseHugePages(memory []byte) {
	memory = memory[:len(memory)&^(hugePageSize-1)]
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
}
