package fusefs

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// volumeEntryTimeout is short, because no invalidation follows the start of a synced directory that replaces a volume.
const volumeEntryTimeout = time.Second

// Lookup implements fuse.RawFileSystem. The kernel caches no absence, so a lookup, and with it a listing, precedes each creation.
func (f *Filesystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	request, at := f.startRequest(interrupt, header), location{f.table.getNode(header.NodeId), name}
	if at.parent.volume != nil {
		return f.finishRequest(request, at.parent.volume.lookUpEntry(request, at, out))
	}
	volume := f.catalog.FindVolume(request, name)
	if volume == nil {
		return f.finishRequest(request, syscall.ENOENT)
	}
	found := volume.findTopEntry(request)
	f.fillEntry(out, found, f.statRoot(found))
	out.SetEntryTimeout(volumeEntryTimeout)
	return f.finishRequest(request, nil)
}

func (v *Volume) lookUpEntry(request *requestContext, at location, out *fuse.EntryOut) error {
	if at.parent.isRoot() && isStatePath(at.name) {
		return syscall.ENOENT
	} else if err := v.activate(request); err != nil {
		return err
	}
	for hasWaited := false; ; hasWaited = true {
		v.pathLock.RLock()
		parentPath, identity, err := v.filesystem.table.getPath(at.parent)
		isListed := err == nil && v.store.IsListed(identity)
		if err == nil {
			_, err = v.attachEntryLocked(at, localfs.JoinPath(parentPath, at.name), out)
		}
		v.pathLock.RUnlock()
		if isListed || hasWaited || !errors.Is(err, syscall.ENOENT) {
			return err
		} else if _, err := v.listDirectory(request, at.parent, listings.Request{Goal: listings.ChildInstalled, ChildName: at.name}); err != nil {
			return err
		}
	}
}

// attachEntryLocked gives the kernel a reference to the entry at path.
func (v *Volume) attachEntryLocked(at location, path string, out *fuse.EntryOut) (*node, error) {
	info, err := v.stubs.Stat(path)
	if err != nil {
		return nil, err
	} else if info.Kind == localfs.KindSpecial {
		return nil, syscall.ENOENT
	}
	child := v.filesystem.table.attachEntry(at, info, 1)
	v.filesystem.fillEntry(out, child, info)
	return child, nil
}

// Forget implements fuse.RawFileSystem. It waits for a change of paths, which relies on the nodes that it has found.
func (f *Filesystem) Forget(id, lookupCount uint64) {
	if target := f.table.getNode(id); target != nil && !target.isRoot() {
		target.volume.pathLock.RLock()
		defer target.volume.pathLock.RUnlock()
		f.table.forgetNode(target, lookupCount)
	}
}

// createEntry calls create with the path of at, and then use, if it is set, with the new node.
func (v *Volume) createEntry(request *requestContext, at location, out *fuse.EntryOut, create func(path string) error, use func(*node)) error {
	if err := v.activateForChange(request); err != nil {
		return err
	}
	v.pathLock.RLock()
	defer v.pathLock.RUnlock()
	path, err := v.getChildPathLocked(at)
	if err == nil {
		err = create(path)
	}
	if err != nil {
		return err
	}
	child, err := v.attachEntryLocked(at, path, out)
	if err == nil && child.kind == localfs.KindDirectory {
		v.store.RecordNewDirectory(child.inodeNumber)
	}
	if v.reportArrival(at, path, child); err == nil && use != nil {
		use(child)
	}
	return err
}

// serveCreation answers a request that creates the entry name and opens nothing.
func (f *Filesystem) serveCreation(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut, create func(root int, path string) error) fuse.Status {
	request, parent := f.startRequest(interrupt, header), f.table.getNode(header.NodeId)
	createAtPath := func(path string) error { return create(parent.volume.descriptor, path) }
	return f.finishRequest(request, parent.volume.createEntry(request, location{parent, name}, out, createAtPath, nil))
}

// Mkdir implements fuse.RawFileSystem.
func (f *Filesystem) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveCreation(interrupt, &in.InHeader, name, out, func(root int, path string) error {
		return unix.Mkdirat(root, path, getBackingPermissions(in.Mode, localfs.KindDirectory))
	})
}

// Mknod implements fuse.RawFileSystem. It refuses devices, pipes and sockets, which sync does not store.
func (f *Filesystem) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&unix.S_IFMT != unix.S_IFREG {
		return fuse.EPERM
	}
	return f.serveCreation(interrupt, &in.InHeader, name, out, func(root int, path string) error {
		return unix.Mknodat(root, path, unix.S_IFREG|getBackingPermissions(in.Mode, localfs.KindFile), 0)
	})
}

// Symlink implements fuse.RawFileSystem.
func (f *Filesystem) Symlink(interrupt <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveCreation(interrupt, header, name, out, func(root int, path string) error { return unix.Symlinkat(target, root, path) })
}

// Readlink implements fuse.RawFileSystem.
func (f *Filesystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	target := f.table.getNode(header.NodeId)
	if linkTarget := target.linkTarget.Load(); linkTarget != nil {
		return []byte(*linkTarget), fuse.OK
	}
	target.volume.pathLock.RLock()
	defer target.volume.pathLock.RUnlock()
	buffer, length := make([]byte, unix.PathMax), 0
	path, _, err := f.table.getPath(target)
	if err == nil {
		length, err = unix.Readlinkat(target.volume.descriptor, path, buffer)
	} else {
		err = f.table.useHandle(target, func(remains *handle) (err error) {
			length, err = unix.Readlinkat(remains.descriptor, "", buffer)
			return err
		})
	}
	return buffer[:max(0, length)], f.convertError(err)
}

// Link implements fuse.RawFileSystem.
func (f *Filesystem) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	request, source, at := f.startRequest(interrupt, &in.InHeader), f.table.getNode(in.Oldnodeid), location{f.table.getNode(in.NodeId), name}
	if source.volume != at.parent.volume {
		return f.finishRequest(request, syscall.EXDEV)
	} else if source.kind != localfs.KindFile {
		return f.finishRequest(request, syscall.EPERM)
	}
	return f.finishRequest(request, source.volume.linkFile(request, source, at, out))
}

// linkFile hydrates source first, because a later hydration would replace only one of its names.
func (v *Volume) linkFile(request *requestContext, source *node, at location, out *fuse.EntryOut) error {
	if err := v.activateForChange(request); err != nil {
		return err
	}
	opened, err := v.openNode(request, source, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer v.closeHandle(opened)
	if err := v.hydrateFile(request, opened, false); err != nil {
		return err
	}
	return v.createEntry(request, at, out, func(path string) error {
		sourcePath, _, err := v.filesystem.table.getPath(source)
		if err != nil {
			return err
		}
		v.requestScan(sourcePath, false)
		return unix.Linkat(v.descriptor, sourcePath, v.descriptor, path, 0)
	}, nil)
}

// Unlink implements fuse.RawFileSystem.
func (f *Filesystem) Unlink(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	request, parent := f.startRequest(interrupt, header), f.table.getNode(header.NodeId)
	return f.finishRequest(request, parent.volume.removeEntry(request, location{parent, name}, 0))
}

// Rmdir implements fuse.RawFileSystem.
func (f *Filesystem) Rmdir(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	request, parent := f.startRequest(interrupt, header), f.table.getNode(header.NodeId)
	return f.finishRequest(request, parent.volume.removeEntry(request, location{parent, name}, unix.AT_REMOVEDIR))
}

func (v *Volume) removeEntry(request *requestContext, at location, flags int) error {
	if err := v.prepareRemoval(request, at); err != nil {
		return err
	}
	v.pathLock.Lock()
	defer v.pathLock.Unlock()
	path, err := v.getChildPathLocked(at)
	if err != nil {
		return err
	}
	return v.displaceEntryLocked(at, path, func() error {
		err := unix.Unlinkat(v.descriptor, path, flags)
		v.requestScan(path, false)
		return err
	})
}

// prepareRemoval lists the directory at, if there is one. Until then it is empty on disk, whatever it contains.
func (v *Volume) prepareRemoval(request *requestContext, at location) error {
	if err := v.activateForChange(request); err != nil {
		return err
	}
	if child := v.filesystem.table.findNode(at.parent, at.name); child != nil && child.kind == localfs.KindDirectory {
		_, err := v.listDirectory(request, child, listings.Request{Goal: listings.Installed})
		return err
	}
	return nil
}

// displaceEntryLocked calls remove, which deletes the entry at path or renames another onto it, and requests the scans.
func (v *Volume) displaceEntryLocked(at location, path string, remove func() error) error {
	info, err := v.stubs.Stat(path)
	if err == nil && info.Kind == localfs.KindDirectory && !v.store.IsListed(info.Identity) {
		return syscall.ENOTEMPTY // The engine has put it there since prepareRemoval.
	}
	table := v.filesystem.table
	remains := &handle{node: table.findNode(at.parent, at.name), descriptor: -1, placeholder: info.Placeholder}
	if remains.isStub.Store(info.Placeholder != nil); err == nil && remains.node != nil {
		remains.descriptor, _ = v.openPath(path, unix.O_PATH, 0) // Without it, a concurrent request gets ESTALE.
	}
	defer v.runAfterScans(v.stubs.RecordRemoval(path))
	if err = remove(); remains.descriptor >= 0 && (err != nil || !table.setRemains(remains)) {
		_ = unix.Close(remains.descriptor)
	}
	if err == nil {
		table.detachEntry(at)
	}
	return err
}

// Rename implements fuse.RawFileSystem. Between namespaces it fails with EXDEV, and programs then copy and delete.
func (f *Filesystem) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	source, target := location{f.table.getNode(in.NodeId), oldName}, location{f.table.getNode(in.Newdir), newName}
	switch {
	case source.parent.volume == nil || target.parent.volume == nil:
		return fuse.EPERM
	case source.parent.volume != target.parent.volume:
		return fuse.EXDEV
	case in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0:
		return fuse.EINVAL
	}
	request := f.startRequest(interrupt, &in.InHeader)
	return f.finishRequest(request, source.parent.volume.renameEntry(request, source, target, uint(in.Flags)))
}

func (v *Volume) renameEntry(request *requestContext, source, target location, flags uint) error {
	err, mayReplace := v.activateForChange(request), flags == 0
	if err == nil && mayReplace {
		err = v.prepareRemoval(request, target)
	}
	if err == nil {
		err = v.prepareIgnoredMove(request, source, target)
	}
	if err == nil && flags&unix.RENAME_EXCHANGE != 0 {
		err = v.prepareIgnoredMove(request, target, source)
	}
	if err != nil {
		return err
	}
	isDirectoryMove, allowScans, err := v.excludeScans(request, source, target)
	if err != nil {
		return err
	}
	defer allowScans()
	v.pathLock.Lock()
	defer v.pathLock.Unlock()
	sourcePath, sourceErr := v.getChildPathLocked(source)
	targetPath, err := v.getChildPathLocked(target)
	if err = errors.Join(sourceErr, err); err != nil {
		return err
	}
	table, isExchange := v.filesystem.table, flags&unix.RENAME_EXCHANGE != 0
	rename := func() error {
		err := unix.Renameat2(v.descriptor, sourcePath, v.descriptor, targetPath, flags)
		v.requestScan(sourcePath, true) // A scan of the target alone would find a new entry.
		v.requestScan(targetPath, true)
		return err
	}
	defer v.runAfterScans(v.stubs.RecordMove(sourcePath))
	if isExchange {
		defer v.runAfterScans(v.stubs.RecordMove(targetPath))
	}
	if mayReplace {
		err = v.displaceEntryLocked(target, targetPath, rename)
	} else {
		err = rename()
	}
	if err != nil {
		return err
	}
	if table.moveEntry(source, target, isExchange); isDirectoryMove {
		v.movedPaths = append(v.movedPaths, sourcePath, targetPath)
	}
	if v.reportArrival(target, targetPath, table.findNode(target.parent, target.name)); isExchange {
		v.reportArrival(source, sourcePath, table.findNode(source.parent, source.name))
	}
	return nil
}
