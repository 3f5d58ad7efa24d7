package fusefs

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/readcache"
)

// handle is an open file.
type handle struct {
	id         uint64
	node       *node
	accessMode int
	// descriptor keeps its number when hydration moves it to the complete file.
	descriptor int
	// placeholder and reader are nil if the file was complete when it was opened. Hydration clears isStub.
	placeholder *localfs.Placeholder
	reader      *readcache.Reader
	isStub      atomic.Bool
	// releases keep the engine running.
	releases []func()
	// isReadReported means that the engine has an event for the reads of this handle.
	isReadReported atomic.Bool
}

func (h *handle) isWritable() bool { return h.accessMode != unix.O_RDONLY }

func (h *handle) getDescriptorPath() string { return fmt.Sprint("/proc/self/fd/", h.descriptor) }

// stat requires Volume.pathLock, which excludes hydration.
func (h *handle) stat() (localfs.Info, error) {
	var stat unix.Stat_t
	err := unix.Fstat(h.descriptor, &stat)
	info := localfs.Info{
		Permissions: fs.FileMode(stat.Mode).Perm(), Size: stat.Size, LinkCount: uint32(stat.Nlink), ModifiedTime: stat.Mtim.Nano(), ChangeTime: stat.Ctim.Nano(),
	}
	if h.isStub.Load() {
		info.Size, info.Placeholder = h.placeholder.Size, h.placeholder
	}
	return info, err
}

// openPath repeats an open that a signal interrupts while it waits for a lease of the engine.
func (v *Volume) openPath(path string, flags int, mode uint32) (int, error) {
	for {
		if descriptor, err := unix.Openat(v.descriptor, path, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, mode); !errors.Is(err, unix.EINTR) {
			return descriptor, err
		}
	}
}

// openNode returns a handle of the file target, which may be a stub.
func (v *Volume) openNode(request *requestContext, target *node, accessMode int) (*handle, error) {
	v.pathLock.RLock()
	defer v.pathLock.RUnlock()
	opened := &handle{node: target, accessMode: accessMode}
	path, info, err := v.statNodeLocked(target)
	if err == nil {
		opened.placeholder = info.Placeholder
		opened.descriptor, err = v.openPath(path, accessMode, 0)
	} else if v.filesystem.table.isDeleted(target) {
		err = v.filesystem.table.useHandle(target, func(other *handle) (err error) {
			if other.isStub.Load() {
				opened.placeholder = other.placeholder
			}
			opened.descriptor, err = unix.Open(other.getDescriptorPath(), accessMode|unix.O_CLOEXEC, 0)
			return err
		})
	}
	if err != nil {
		return nil, err
	} else if opened.placeholder != nil && request.isFromIndexer() {
		return nil, errors.Join(syscall.EACCES, unix.Close(opened.descriptor))
	}
	if opened.isStub.Store(opened.placeholder != nil); opened.placeholder != nil && accessMode == unix.O_RDONLY {
		opened.reader = v.newReader(target, *opened.placeholder)
	}
	if opened.isWritable() && isMarkedIncomplete(info) {
		target.lostWrites.adoptMark(info.Size)
	}
	v.addHandleLocked(opened)
	return opened, nil
}

func (v *Volume) addHandleLocked(opened *handle) {
	v.filesystem.table.addHandle(opened)
	if v.handleCount.Add(1); opened.isWritable() {
		v.reportAccess(opened.node, readbase.Opened)
	}
}

// closeHandle ignores errors: a local file reports them at a write or fsync, and the kernel has no caller to tell.
func (v *Volume) closeHandle(opened *handle) {
	v.pathLock.RLock()
	v.filesystem.table.removeHandle(opened)
	v.pathLock.RUnlock()
	// Nothing was written through a stub. The event would discard its content ID, which tells the engine that a touched stub is unchanged.
	if _ = unix.Close(opened.descriptor); opened.isWritable() && !opened.isStub.Load() {
		v.reportAccess(opened.node, readbase.Released)
	}
	if v.handleCount.Add(-1); opened.reader != nil {
		opened.reader.Close()
	}
	if opened.isWritable() {
		v.runAfterScans(opened.releaseEngine)
	} else {
		opened.releaseEngine()
	}
}

func (h *handle) releaseEngine() {
	for _, release := range h.releases {
		release()
	}
}

// Open implements fuse.RawFileSystem.
func (f *Filesystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	request, target := f.startRequest(interrupt, &in.InHeader), f.table.getNode(in.NodeId)
	return f.finishRequest(request, target.volume.openFile(request, target, int(in.Flags), out))
}

func (v *Volume) openFile(request *requestContext, target *node, flags int, out *fuse.OpenOut) error {
	accessMode, isTruncating, activate := flags&unix.O_ACCMODE, flags&unix.O_TRUNC != 0, v.activate
	if isTruncating && accessMode == unix.O_RDONLY {
		accessMode = unix.O_RDWR
	}
	if accessMode != unix.O_RDONLY {
		activate = v.activateForChange
	}
	if err := activate(request); err != nil {
		return err
	}
	opened, err := v.openNode(request, target, accessMode)
	if err != nil {
		return err
	}
	if isTruncating {
		err = v.truncateFile(request, opened, 0)
	} else if accessMode == unix.O_RDWR {
		err = v.hydrateFile(request, opened, false) // A write through a mapping cannot report a failed download.
	}
	if err != nil {
		v.closeHandle(opened)
		return err
	}
	if opened.isReadReported.Store(isTruncating); accessMode != unix.O_WRONLY && v.mayReadUnobserved(target) {
		v.reportRead(opened)
	}
	opened.releases, request.releases = request.releases, nil
	v.filesystem.selectIOMode(opened, isTruncating, out)
	return nil
}

// mayReadUnobserved reports whether a process can learn the content of target without a read request.
func (v *Volume) mayReadUnobserved(target *node) bool {
	if target.mayBeCached.Load() {
		return true
	}
	info, err := v.filesystem.statNode(target)
	return err != nil || info.Size == 0
}

func (v *Volume) reportRead(opened *handle) {
	if opened.node.mayBeCached.Store(true); !opened.isReadReported.Swap(true) {
		v.reportAccess(opened.node, readbase.Read)
	}
}

// Create implements fuse.RawFileSystem.
func (f *Filesystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	request, parent := f.startRequest(interrupt, &in.InHeader), f.table.getNode(in.NodeId)
	volume, opened := parent.volume, &handle{accessMode: int(in.Flags) & unix.O_ACCMODE, descriptor: -1}
	opened.isReadReported.Store(true)
	err := volume.createEntry(request, location{parent, name}, &out.EntryOut, func(path string) (err error) {
		opened.descriptor, err = volume.openPath(path, opened.accessMode|unix.O_CREAT|unix.O_EXCL, getBackingPermissions(in.Mode, localfs.KindFile))
		return err
	}, func(created *node) {
		opened.node, opened.releases, request.releases = created, request.releases, nil
		volume.addHandleLocked(opened)
	})
	if err == nil {
		opened.node.mayBeCached.Store(true)
		f.selectIOMode(opened, true, &out.OpenOut)
	} else if opened.descriptor >= 0 {
		_ = unix.Close(opened.descriptor)
	} else if errors.Is(err, syscall.EEXIST) && in.Flags&unix.O_EXCL == 0 {
		err = syscall.ESTALE // The engine has created the file since the lookup. The kernel repeats that, and opens the file.
	}
	return f.finishRequest(request, err)
}

// Release implements fuse.RawFileSystem.
func (f *Filesystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	opened := f.table.getHandle(in.Fh)
	f.endIOMode(opened)
	opened.node.volume.closeHandle(opened)
}

// Flush implements fuse.RawFileSystem. Writes are not buffered, and ENOSYS saves a request at each later close.
func (f *Filesystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// Read implements fuse.RawFileSystem.
func (f *Filesystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	opened := f.table.getHandle(in.Fh)
	if opened.node.volume.reportRead(opened); opened.isStub.Load() {
		return f.readStub(interrupt, in, opened, buffer)
	}
	// The kernel takes a short read for the end of the file, so an error after some bytes must fail the request.
	length := 0
	for length < len(buffer) {
		count, err := unix.Pread(opened.descriptor, buffer[length:], int64(in.Offset)+int64(length))
		if err != nil {
			return nil, f.convertError(err)
		} else if count == 0 {
			break
		}
		length += count
	}
	return fuse.ReadResultData(buffer[:length]), fuse.OK
}

// changeFile calls change with a descriptor of the complete file, and reports the write.
func (v *Volume) changeFile(request *requestContext, opened *handle, isTruncating bool, change func(descriptor int) error) error {
	if v.filesystem.isDetached.Load() {
		return unix.ENOTCONN
	}
	if err := v.hydrateFile(request, opened, isTruncating); err != nil {
		return err
	}
	opened.node.mayBeCached.Store(true)
	defer v.reportAccess(opened.node, readbase.Written)
	return change(opened.descriptor)
}

// Write implements fuse.RawFileSystem.
func (f *Filesystem) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	request, opened, length := f.startRequest(interrupt, &in.InHeader), f.table.getHandle(in.Fh), 0
	err := opened.node.volume.changeFile(request, opened, false, func(descriptor int) error {
		if in.WriteFlags&fuse.WRITE_CACHE == 0 { // The kernel waits for the writeback of a mapping when it needs memory.
			if err := opened.node.volume.store.WaitForSpace(request, int64(len(data))); err != nil {
				return err
			}
		}
		for length < len(data) {
			count, err := unix.Pwrite(descriptor, data[length:], int64(in.Offset)+int64(length))
			if err != nil {
				return err
			}
			length += count
		}
		return nil
	})
	opened.recordRewrite(byteRange{int64(in.Offset), int64(in.Offset) + int64(length)})
	switch isWriteback := in.WriteFlags&fuse.WRITE_CACHE != 0; {
	case isWriteback && err != nil:
		opened.recordLostWrite(byteRange{int64(in.Offset) + int64(length), int64(in.Offset) + int64(len(data))})
	case !isWriteback && in.Flags&unix.O_DSYNC != 0 && length > 0: // O_SYNC includes that bit. The kernel sends no fsync after a direct write.
		err = opened.syncFile(in.Flags&unix.O_SYNC != unix.O_SYNC)
	case length > 0:
		err = nil // The program gets a short write, and the error at its next one.
	}
	return uint32(length), f.finishRequest(request, err)
}

func (v *Volume) truncateFile(request *requestContext, opened *handle, size int64) error {
	return v.changeFile(request, opened, size == 0, func(descriptor int) error {
		err := unix.Ftruncate(descriptor, size)
		if err == nil {
			opened.recordRewrite(byteRange{size, math.MaxInt64})
		}
		return err
	})
}

// truncateNode uses a handle of its own if opened is nil.
func (v *Volume) truncateNode(request *requestContext, target *node, opened *handle, size int64) (err error) {
	if opened == nil {
		if opened, err = v.openNode(request, target, unix.O_WRONLY); err != nil {
			return err
		}
		defer v.closeHandle(opened)
	}
	return v.truncateFile(request, opened, size)
}

// Fallocate implements fuse.RawFileSystem.
func (f *Filesystem) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	request, opened := f.startRequest(interrupt, &in.InHeader), f.table.getHandle(in.Fh)
	return f.finishRequest(request, opened.node.volume.changeFile(request, opened, false, func(descriptor int) error {
		if in.Mode&^unix.FALLOC_FL_KEEP_SIZE == 0 { // The other modes mostly free space.
			if err := opened.node.volume.store.WaitForSpace(request, int64(in.Length)); err != nil {
				return err
			}
		}
		return unix.Fallocate(descriptor, in.Mode, int64(in.Offset), int64(in.Length))
	}))
}

// Fsync implements fuse.RawFileSystem. It makes the file durable on this device; "tessera status --wait" waits for the server.
func (f *Filesystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	const dataOnlyFlag = 1
	return f.convertError(f.table.getHandle(in.Fh).syncFile(in.FsyncFlags&dataOnlyFlag != 0))
}

func (h *handle) syncFile(isDataOnly bool) error {
	syncDescriptor := unix.Fsync
	if isDataOnly {
		syncDescriptor = unix.Fdatasync
	}
	if err := syncDescriptor(h.descriptor); err != nil {
		return err
	}
	return h.node.volume.syncHydration(h.node)
}
