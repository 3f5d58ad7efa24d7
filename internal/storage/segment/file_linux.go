package segment

import (
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// getInode returns 0 for an in-memory file.
func getInode(info fs.FileInfo) uint64 {
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return status.Ino
	}
	return 0
}

// releasePreallocation frees the space allocated beyond size.
func releasePreallocation(file vfs.File, size int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Ftruncate(int(descriptor), size) // After a failure, compaction frees the space.
	}
}

// setDirectIO sets whether the reads and writes of file, which has a descriptor, bypass the page cache.
func setDirectIO(file vfs.File, isDirect bool) error {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if flags &^= unix.O_DIRECT; isDirect {
		flags |= unix.O_DIRECT
	}
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	}
	return err
}

// mapAlignedMemory returns size bytes at a page boundary, or nil.
func mapAlignedMemory(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Ordinary pages only cost more CPU time.
	return memory
}

func unmapAlignedMemory(memory []byte) {
	_ = unix.Munmap(memory) // Fails only for a slice that is not a mapping.
}

// readCachedAt reports whether the page cache had all the bytes to fill buffer. It never waits for the disk.
func readCachedAt(file vfs.File, buffer []byte, offset uint32) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}

// deallocateRange zeroes a range of file and frees the filesystem blocks within it.
func deallocateRange(file vfs.File, offset, length int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
