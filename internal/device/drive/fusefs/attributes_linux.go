package fusefs

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
)

const (
	// cacheTimeout is how long the kernel keeps entries and attributes. Changes by the engine invalidate them at once.
	cacheTimeout = time.Minute
	sectorSize   = 512
	// stubBufferSize is the st_blksize of a stub. Buffered readers, such as Python's, fetch that much for the smallest read.
	stubBufferSize = 64 << 10
)

var fileTypes = map[localfs.Kind]uint32{localfs.KindFile: unix.S_IFREG, localfs.KindDirectory: unix.S_IFDIR, localfs.KindSymlink: unix.S_IFLNK}

// getBackingPermissions keeps the access without which this process could not recognize a stub, or fill a directory.
func getBackingPermissions(mode uint32, kind localfs.Kind) uint32 {
	if kind == localfs.KindDirectory {
		return mode&0o777 | 0o700
	}
	return mode&0o777 | 0o400
}

// fillAttributes reports every byte as allocated, because archivers take a file without blocks for zeros.
func (f *Filesystem) fillAttributes(out *fuse.Attr, target *node, info localfs.Info) {
	*out = fuse.Attr{
		Ino: target.inodeNumber, Mode: fileTypes[target.kind] | uint32(info.Permissions), Nlink: info.LinkCount, Owner: f.owner,
		Size: uint64(info.Size), Blocks: uint64(info.Size+sectorSize-1) / sectorSize, Blksize: maxRequestSize,
	}
	if target.kind != localfs.KindFile {
		out.Nlink, out.Blksize = 1, 0 // A count of 1 tells find that the number of subdirectories is unknown.
	} else if info.Placeholder != nil {
		out.Blksize = stubBufferSize
	}
	modifiedTime, changeTime := time.Unix(0, info.ModifiedTime), time.Unix(0, info.ChangeTime)
	out.SetTimes(&modifiedTime, &modifiedTime, &changeTime)
}

func (f *Filesystem) fillEntry(out *fuse.EntryOut, target *node, info localfs.Info) {
	out.NodeId = target.id
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
	f.fillAttributes(&out.Attr, target, info)
}

// statRoot describes the top directory or an entry of it, without starting an engine.
func (f *Filesystem) statRoot(root *node) localfs.Info {
	info := localfs.Info{Kind: localfs.KindDirectory, Permissions: 0o755, ModifiedTime: f.startTime.UnixNano(), ChangeTime: f.startTime.UnixNano()}
	if linkTarget := root.linkTarget.Load(); linkTarget != nil {
		info.Permissions, info.Size = 0o777, int64(len(*linkTarget))
	}
	var stat unix.Stat_t
	if root.volume != nil && unix.Stat(root.volume.store.GetDirectory(), &stat) == nil {
		info.ModifiedTime, info.ChangeTime = stat.Mtim.Nano(), stat.Ctim.Nano()
	}
	return info
}

func (f *Filesystem) statNode(target *node) (info localfs.Info, err error) {
	if target.isRoot() {
		return f.statRoot(target), nil
	}
	target.volume.pathLock.RLock()
	defer target.volume.pathLock.RUnlock()
	statHandle := func(opened *handle) (err error) { info, err = opened.stat(); return err }
	if err = f.table.useHandle(target, statHandle); errors.Is(err, syscall.ESTALE) {
		_, info, err = target.volume.statNodeLocked(target)
	}
	return info, err
}

// GetAttr implements fuse.RawFileSystem.
func (f *Filesystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.convertError(f.getAttributes(f.table.getNode(in.NodeId), out))
}

func (f *Filesystem) getAttributes(target *node, out *fuse.AttrOut) error {
	info, err := f.statNode(target)
	out.SetTimeout(cacheTimeout)
	f.fillAttributes(&out.Attr, target, info)
	return err
}

// SetAttr implements fuse.RawFileSystem. It ignores owners and access times, which sync does not store, so that "cp -a" succeeds.
func (f *Filesystem) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	request, target := f.startRequest(interrupt, &in.InHeader), f.table.getNode(in.NodeId)
	err := target.volume.activateForChange(request)
	if size, isSet := in.GetSize(); isSet && err == nil {
		handleID, _ := in.GetFh()
		err = target.volume.truncateNode(request, target, f.table.getHandle(handleID), int64(size))
	}
	if err == nil && in.Valid&(fuse.FATTR_MODE|fuse.FATTR_MTIME) != 0 {
		err = target.volume.setAttributes(target, in)
	}
	if err == nil {
		err = f.getAttributes(target, out)
	}
	return f.finishRequest(request, err)
}

func (v *Volume) setAttributes(target *node, in *fuse.SetAttrIn) error {
	v.pathLock.RLock()
	defer v.pathLock.RUnlock()
	setAtPath := func(path string, flags int) (err error) {
		if mode, isSet := in.GetMode(); isSet && !target.isRoot() && target.kind != localfs.KindSymlink {
			err = v.setPermissions(path, getBackingPermissions(mode, target.kind))
		}
		times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Sec: int64(in.Mtime), Nsec: int64(in.Mtimensec)}}
		if in.Valid&fuse.FATTR_MTIME_NOW != 0 {
			times[1].Nsec = unix.UTIME_NOW
		}
		if in.Valid&fuse.FATTR_MTIME != 0 && err == nil {
			err = unix.UtimesNanoAt(v.descriptor, path, times, flags)
		}
		return err
	}
	path, _, err := v.filesystem.table.getPath(target)
	if err != nil {
		return v.filesystem.table.useHandle(target, func(opened *handle) error { return setAtPath(opened.getDescriptorPath(), 0) })
	}
	defer v.reportAccess(target, readbase.AttributesChanged)
	return setAtPath(path, unix.AT_SYMLINK_NOFOLLOW)
}

// Access implements fuse.RawFileSystem. The backing directory enforces permissions, because it has the same user.
func (f *Filesystem) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	target := f.table.getNode(in.NodeId)
	switch isWrite := in.Mask&unix.W_OK != 0; {
	case isWrite && target.volume == nil:
		return fuse.EACCES
	case isWrite && target.volume.store.IsReadOnly():
		return fuse.EROFS
	case target.isRoot():
		return fuse.OK
	}
	target.volume.pathLock.RLock()
	defer target.volume.pathLock.RUnlock()
	path, _, err := f.table.getPath(target)
	if err == nil {
		err = unix.Faccessat(target.volume.descriptor, path, in.Mask, 0)
	}
	return f.convertError(err)
}

// StatFs implements fuse.RawFileSystem. It describes the local volume, because a write needs space there.
func (f *Filesystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	var stat syscall.Statfs_t
	err := syscall.Statfs(f.cacheDirectory, &stat)
	out.FromStatfsT(&stat)
	out.NameLen = min(out.NameLen, api.MaxNameBytes)
	return f.convertError(err)
}
