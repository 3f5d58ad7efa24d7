package localfs

import "golang.org/x/sys/unix"

// probeMappedWrites says how NewReadGuard must detect writes through a mapping of file.
// A file without a writer needs nothing, because the first write through a new mapping sets the mtime.
func probeMappedWrites(file SourceFile) (needsWriteback, needsChecksum bool) {
	source, hasDescriptor := file.(interface{ Fd() uintptr })
	if !hasDescriptor {
		return false, false
	}
	opened := linuxFile{descriptor: int(source.Fd())}
	var volume unix.Statfs_t
	if unix.Fstatfs(opened.descriptor, &volume) == nil && lacksWriteback(volume) {
		return false, true
	}
	if !opened.MayBeCached() {
		return false, false
	}
	// The kernel refuses a read lease while the file is open for writing, which a writable mapping implies.
	if _, err := unix.FcntlInt(uintptr(opened.descriptor), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return true, opened.isOnOverlay() // Its upper directory may be on tmpfs.
	}
	_, _ = unix.FcntlInt(uintptr(opened.descriptor), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also releases it.
	return opened.MayHaveHiddenWriter(), isMappedOnOverlay(opened.descriptor)
}
