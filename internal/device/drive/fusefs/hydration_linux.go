package fusefs

import (
	"cmp"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/stub"
)

// hydrateFile makes the file of opened complete, or with isTruncating empty. No lock on paths is held during the download.
func (v *Volume) hydrateFile(request *requestContext, opened *handle, isTruncating bool) (err error) {
	if !opened.isStub.Load() {
		return nil
	}
	opened.node.hydrationMutex.Lock()
	defer opened.node.hydrationMutex.Unlock()
	if !opened.isStub.Load() {
		return nil
	}
	var staged stub.Staged
	if isTruncating || opened.placeholder.Size == 0 {
		staged, err = v.stubs.StageEmpty(*opened.placeholder)
	} else if err = v.store.WaitForSpace(request, opened.placeholder.Size); err != nil {
		return err
	} else if staged, err = v.stubs.StageContent(request, *opened.placeholder); err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		err = remoteError{err}
	}
	if err != nil {
		return err
	}
	defer staged.Discard()
	v.pathLock.Lock()
	defer v.pathLock.Unlock()
	if !opened.isStub.Load() { // The engine has hydrated it meanwhile.
		return nil
	}
	return v.installFileLocked(opened.node, staged)
}

// InstallStaged is stub.Filesystem.InstallStaged for the engine, which hydrates a pinned file even while it is open.
func (v *Volume) InstallStaged(stubs *stub.Filesystem, staged stub.Staged, path string) error {
	v.pathLock.Lock()
	defer v.pathLock.Unlock()
	if target := v.filesystem.table.findNode(v.root, path); target != nil {
		return v.installFileLocked(target, staged)
	}
	return stubs.InstallStaged(staged, path)
}

// installFileLocked opens the new descriptors first, so that either all handles move to the complete file, or the stub stays.
func (v *Volume) installFileLocked(target *node, staged stub.Staged) error {
	handles := v.filesystem.table.listHandles(target)
	path, _, err := v.statNodeLocked(target)
	isDeleted := v.filesystem.table.isDeleted(target)
	if err != nil && !isDeleted {
		return err // The engine has displaced the stub, and could not keep a write to another inode.
	}
	descriptors := make([]int, len(handles))
	for index, opened := range handles {
		if descriptors[index], err = v.openPath(staged.Path, opened.accessMode, 0); err != nil {
			return err
		}
		defer unix.Close(descriptors[index])
	}
	if !isDeleted {
		if err = v.stubs.InstallStaged(staged, path); err != nil {
			return err
		}
		target.hasUnsyncedHydration.Store(true)
		if info, err := v.stubs.Stat(path); err == nil {
			v.filesystem.table.setIdentity(target, info.Identity)
		}
	}
	for index, opened := range handles {
		// Both descriptors are open. If the call fails even so, the handle stays a stub, whose next hydration fails.
		duplicationErr := unix.Dup3(descriptors[index], opened.descriptor, unix.O_CLOEXEC)
		opened.isStub.Store(duplicationErr != nil)
		err = cmp.Or(err, duplicationErr)
	}
	return err
}

// syncHydration follows an fsync of target. The program does not know that the directory entry has changed.
func (v *Volume) syncHydration(target *node) error {
	if !target.hasUnsyncedHydration.Load() {
		return nil
	}
	for _, at := range v.filesystem.table.listLocations(target) {
		if err := v.syncDirectory(at.parent); err != nil {
			return err
		}
	}
	target.hasUnsyncedHydration.Store(false)
	return nil
}
