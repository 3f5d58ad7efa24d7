//go:build linux || darwin

package fusefs

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount"
)

const (
	// cacheTimeout keeps the 5 s bound on the delivery of a revision even if an invalidation is dropped.
	cacheTimeout = 3 * time.Second
	// preferredIOSize is st_blksize, from which programs size their buffers.
	preferredIOSize = 1 << 20
	statfsBlockSize = 4096
)

// adapter implements fuse.RawFileSystem. Node IDs are those of the mount.
type adapter struct {
	fuse.RawFileSystem
	filesystem *mount.Filesystem
	logger     *slog.Logger
	owner      fuse.Owner
	// canStream means that a file can bypass the page cache and still be mapped, as from Linux 6.6.
	canStream bool
	// handles holds a *mount.Handle or a *directoryHandle for each FUSE file handle.
	handles      sync.Map
	lastHandleID atomic.Uint64
}

func (a *adapter) String() string { return "tessera" }

func (a *adapter) toStatus(err error) fuse.Status {
	errno, isErrno := err.(syscall.Errno) //nolint:errorlint // A wrapped errno is that of the cache directory or the network.
	switch {
	case err == nil:
		return fuse.OK
	case isErrno:
		return fuse.Status(errno)
	case errors.Is(err, mount.ErrNoAttribute):
		return fuse.ENOATTR
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return fuse.Status(syscall.ENOSPC)
	case api.GetCode(err) == api.CodeForbidden || api.GetCode(err) == api.CodeNamespaceNotFound:
		return fuse.EACCES
	}
	a.logger.Warn("a request of the kernel failed with EIO", "error", err)
	return fuse.EIO
}

func getFileType(kind api.Kind) uint32 {
	switch kind {
	case api.KindDirectory:
		return syscall.S_IFDIR
	case api.KindSymlink:
		return syscall.S_IFLNK
	}
	return syscall.S_IFREG
}

func (a *adapter) fillAttributes(out *fuse.Attr, attributes mount.Attributes) {
	// A directory's link count of 1 tells programs such as find that its subdirectories are not counted.
	*out = fuse.Attr{
		Ino: attributes.Inode, Size: uint64(attributes.Size), Blocks: uint64(attributes.Size+511) / 512, Blksize: preferredIOSize,
		Mode: getFileType(attributes.Kind) | attributes.Permissions, Nlink: 1, Owner: a.owner,
	}
	if attributes.IsUnlinked {
		out.Nlink = 0
	}
	out.SetTimes(&attributes.ModifiedTime, &attributes.ModifiedTime, &attributes.ModifiedTime)
}

func (a *adapter) fillEntry(out *fuse.EntryOut, attributes mount.Attributes, err error) fuse.Status {
	if err == nil {
		out.NodeId = uint64(attributes.Node)
		out.SetEntryTimeout(cacheTimeout)
		out.SetAttrTimeout(cacheTimeout)
		a.fillAttributes(&out.Attr, attributes)
	}
	return a.toStatus(err)
}

func (a *adapter) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	attributes, err := a.filesystem.Lookup(mount.NodeID(header.NodeId), name)
	return a.fillEntry(out, attributes, err)
}

func (a *adapter) Forget(id, count uint64) { a.filesystem.Forget(mount.NodeID(id), count) }

func (a *adapter) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return a.getAttributes(input.NodeId, out)
}

func (a *adapter) getAttributes(id uint64, out *fuse.AttrOut) fuse.Status {
	attributes, err := a.filesystem.GetAttributes(mount.NodeID(id))
	out.SetTimeout(cacheTimeout)
	a.fillAttributes(&out.Attr, attributes)
	return a.toStatus(err)
}

// SetAttr accepts a change of owner without storing it, so that archives unpack.
func (a *adapter) SetAttr(_ <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	var permissions *uint32
	var modifiedTime *time.Time
	size, hasSize := input.GetSize()
	if mode, isSet := input.GetMode(); isSet {
		permissions = &mode
	}
	if instant, isSet := input.GetMTime(); isSet && !hasSize {
		modifiedTime = &instant
	}
	var err error
	if hasSize {
		err = a.truncateFile(input, int64(size))
	}
	if err == nil && (permissions != nil || modifiedTime != nil) {
		err = a.filesystem.SetAttributes(mount.NodeID(input.NodeId), permissions, modifiedTime)
	}
	if err != nil {
		return a.toStatus(err)
	}
	return a.getAttributes(input.NodeId, out)
}

func (a *adapter) createNode(creation mount.Creation, header *fuse.InHeader, out *fuse.EntryOut) (*mount.Handle, fuse.Status) {
	if creation.Parent = mount.NodeID(header.NodeId); creation.Kind == api.KindFile {
		creation.Process = identifyProcess(header)
	}
	attributes, handle, err := a.filesystem.Create(creation)
	return handle, a.fillEntry(out, attributes, err)
}

func (a *adapter) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	_, status := a.createNode(mount.Creation{Name: name, Kind: api.KindDirectory, Permissions: input.Mode}, &input.InHeader, out)
	return status
}

func (a *adapter) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if input.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fuse.EPERM
	}
	_, status := a.createNode(mount.Creation{Name: name, Kind: api.KindFile, Permissions: input.Mode}, &input.InHeader, out)
	return status
}

func (a *adapter) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	_, status := a.createNode(mount.Creation{Name: name, Kind: api.KindSymlink, Target: target}, header, out)
	return status
}

// Link gives the errno of a filesystem without hard links, on which git and rsync copy or rename instead.
func (a *adapter) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (a *adapter) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	target, err := a.filesystem.ReadLink(mount.NodeID(header.NodeId))
	return []byte(target), a.toStatus(err)
}

func (a *adapter) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return a.toStatus(a.filesystem.Remove(mount.NodeID(header.NodeId), name, false))
}

func (a *adapter) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return a.toStatus(a.filesystem.Remove(mount.NodeID(header.NodeId), name, true))
}

func (a *adapter) Rename(_ <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	if input.Flags&^renameNoReplace != 0 {
		return fuse.EINVAL
	}
	return a.toStatus(a.filesystem.Rename(mount.Move{
		OldParent: mount.NodeID(input.NodeId), OldName: oldName, NewParent: mount.NodeID(input.Newdir), NewName: newName,
		MayReplace: input.Flags == 0, Process: identifyProcess(&input.InHeader),
	}))
}

func copyAttributeValue(destination, value []byte) (uint32, fuse.Status) {
	if copy(destination, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (a *adapter) GetXAttr(_ <-chan struct{}, header *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	if !isStoredAttribute(name) {
		return 0, fuse.ENOTSUP
	}
	value, err := a.filesystem.GetExtendedAttribute(mount.NodeID(header.NodeId), name)
	if err != nil {
		return 0, a.toStatus(err)
	}
	return copyAttributeValue(destination, value)
}

func (a *adapter) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	names, err := a.filesystem.ListExtendedAttributes(mount.NodeID(header.NodeId))
	if err != nil {
		return 0, a.toStatus(err)
	}
	var list []byte
	for _, name := range names {
		list = append(append(list, name...), 0)
	}
	return copyAttributeValue(destination, list)
}

func (a *adapter) SetXAttr(_ <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if !isStoredAttribute(name) {
		return fuse.ENOTSUP
	}
	mustExist, mustNotExist := input.Flags&unix.XATTR_REPLACE != 0, input.Flags&unix.XATTR_CREATE != 0
	return a.toStatus(a.filesystem.SetExtendedAttribute(mount.NodeID(input.NodeId), name, append([]byte{}, value...), mustExist, mustNotExist))
}

func (a *adapter) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if !isStoredAttribute(name) {
		return fuse.ENOTSUP
	}
	return a.toStatus(a.filesystem.SetExtendedAttribute(mount.NodeID(header.NodeId), name, nil, true, false))
}

func (a *adapter) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	usage, err := a.filesystem.GetDiskUsage()
	freeCount := usage.AvailBytes / statfsBlockSize
	*out = fuse.StatfsOut{
		Blocks: usage.TotalBytes / statfsBlockSize, Bfree: freeCount, Bavail: freeCount, Files: usage.TotalBytes / statfsBlockSize, Ffree: freeCount,
		Bsize: statfsBlockSize, Frsize: statfsBlockSize, NameLen: api.MaxNameBytes,
	}
	return a.toStatus(err)
}
