//go:build linux || darwin

package fusefs

import (
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/mount"
)

// fallocateKeepSize is FALLOC_FL_KEEP_SIZE.
const fallocateKeepSize = 1

func (a *adapter) addHandle(handle any) uint64 {
	id := a.lastHandleID.Add(1)
	a.handles.Store(id, handle)
	return id
}

func (a *adapter) getHandle(id uint64) *mount.Handle {
	handle, _ := a.handles.Load(id)
	return handle.(*mount.Handle)
}

func parseOpenFlags(flags uint32) mount.OpenFlags {
	switch {
	case flags&syscall.O_ACCMODE == syscall.O_WRONLY:
		return mount.Writable
	case flags&syscall.O_ACCMODE == syscall.O_RDONLY && flags&syscall.O_TRUNC == 0:
		return mount.Readable
	}
	return mount.Readable | mount.Writable
}

func (a *adapter) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	flags := parseOpenFlags(input.Flags)
	handle, err := a.filesystem.Open(mount.NodeID(input.NodeId), flags, identifyProcess(&input.InHeader))
	if err == nil && input.Flags&syscall.O_TRUNC != 0 {
		if err = handle.Truncate(0); err != nil {
			handle.Close()
		}
	}
	if err != nil {
		return a.toStatus(err)
	}
	// A node's bytes change only through the kernel, so its page cache stays valid. See mount.Filesystem.Open for the exception.
	if out.Fh = a.addHandle(handle); flags != mount.Readable|mount.Writable {
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	}
	if a.canStream && handle.IsStreaming() {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	return fuse.OK
}

func (a *adapter) Create(_ <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	creation := mount.Creation{Name: name, Kind: api.KindFile, Permissions: input.Mode, Flags: parseOpenFlags(input.Flags)}
	handle, status := a.createNode(creation, &input.InHeader, &out.EntryOut)
	if status.Ok() {
		out.Fh = a.addHandle(handle)
	} else if status == fuse.Status(syscall.EEXIST) && input.Flags&syscall.O_EXCL == 0 {
		// If another device has created the name since the kernel's lookup, ESTALE makes the kernel open that file.
		if existing, err := a.filesystem.Lookup(mount.NodeID(input.NodeId), name); err == nil {
			a.filesystem.Forget(existing.Node, 1)
			return fuse.Status(syscall.ESTALE)
		}
	}
	return status
}

func (a *adapter) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	count, err := a.getHandle(input.Fh).Read(buffer[:input.Size], int64(input.Offset))
	if err != nil {
		return nil, a.toStatus(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

func (a *adapter) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if err := a.getHandle(input.Fh).Write(data, int64(input.Offset)); err != nil {
		return 0, a.toStatus(err)
	}
	return uint32(len(data)), fuse.OK
}

func (a *adapter) truncateFile(input *fuse.SetAttrIn, size int64) error {
	if id, isSet := input.GetFh(); isSet {
		return a.getHandle(id).Truncate(size)
	}
	handle, err := a.filesystem.Open(mount.NodeID(input.NodeId), mount.Writable, identifyProcess(&input.InHeader))
	if err != nil {
		return err
	}
	defer handle.Close()
	return handle.Truncate(size)
}

// Fallocate only extends the file. It reserves no space.
func (a *adapter) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	if input.Mode&^fallocateKeepSize != 0 {
		return fuse.ENOTSUP
	}
	attributes, err := a.filesystem.GetAttributes(mount.NodeID(input.NodeId))
	if end := int64(input.Offset + input.Length); err == nil && input.Mode == 0 && end > attributes.Size {
		err = a.getHandle(input.Fh).Truncate(end)
	}
	return a.toStatus(err)
}

// Flush returns ENOSYS, after which the kernel no longer sends it. The commit follows Release.
func (a *adapter) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (a *adapter) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	return a.toStatus(a.getHandle(input.Fh).Sync())
}

func (a *adapter) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	return a.toStatus(a.filesystem.Sync())
}

func (a *adapter) Release(_ <-chan struct{}, input *fuse.ReleaseIn) {
	a.getHandle(input.Fh).Close()
	a.handles.Delete(input.Fh)
}

// directoryHandle holds the listing that was current when the directory was read from its start.
type directoryHandle struct {
	mutex   sync.Mutex
	entries []mount.DirectoryEntry
}

// dotEntryCount counts "." and "..".
const dotEntryCount = 2

func (a *adapter) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = a.addHandle(&directoryHandle{})
	return fuse.OK
}

func (a *adapter) ReleaseDir(input *fuse.ReleaseIn) { a.handles.Delete(input.Fh) }

// listEntries calls add for the entries from input.Offset until it reports false.
func (a *adapter) listEntries(input *fuse.ReadIn, add func(entry fuse.DirEntry, isDot bool) bool) fuse.Status {
	loaded, _ := a.handles.Load(input.Fh)
	handle := loaded.(*directoryHandle)
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if input.Offset == 0 || handle.entries == nil {
		entries, err := a.filesystem.ReadDirectory(mount.NodeID(input.NodeId))
		if err != nil {
			return a.toStatus(err)
		}
		attributes, _ := a.filesystem.GetAttributes(mount.NodeID(input.NodeId)) // The kernel references the node.
		handle.entries = append([]mount.DirectoryEntry{{Name: ".", Kind: api.KindDirectory, Inode: attributes.Inode}, {Name: "..", Kind: api.KindDirectory}}, entries...)
	}
	for index := input.Offset; index < uint64(len(handle.entries)); index++ {
		entry := handle.entries[index]
		if !add(fuse.DirEntry{Name: entry.Name, Mode: getFileType(entry.Kind), Ino: entry.Inode, Off: index + 1}, index < dotEntryCount) {
			break
		}
	}
	return fuse.OK
}

func (a *adapter) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return a.listEntries(input, func(entry fuse.DirEntry, _ bool) bool { return out.AddDirEntry(entry) })
}

func (a *adapter) ReadDirPlus(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return a.listEntries(input, func(entry fuse.DirEntry, isDot bool) bool {
		entryOut := out.AddDirLookupEntry(entry)
		if entryOut != nil && !isDot {
			// An entry that is gone keeps node ID 0, which the kernel skips.
			if attributes, err := a.filesystem.Lookup(mount.NodeID(input.NodeId), entry.Name); err == nil {
				a.fillEntry(entryOut, attributes, nil)
			}
		}
		return entryOut != nil
	})
}
