package fusefs

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
)

// directoryHandle is an open directory. The kernel serializes its requests.
type directoryHandle struct {
	node *node
	// entries is the listing, which a read at offset 0 renews. The offset of an entry is its index.
	entries []fuse.DirEntry
	// pendingEntries were not on disk when the directory was opened. The first read takes them.
	pendingEntries []listings.Entry
}

// OpenDir implements fuse.RawFileSystem. It lists the directory, so that programs report an error that readdir would hide.
func (f *Filesystem) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	request, directory := f.startRequest(interrupt, &in.InHeader), f.table.getNode(in.NodeId)
	opened := &directoryHandle{node: directory}
	if volume := directory.volume; volume != nil {
		err := volume.activate(request)
		if err == nil {
			opened.pendingEntries, err = volume.listDirectory(request, directory, listings.Request{Goal: listings.Listed})
		}
		if err != nil {
			return f.finishRequest(request, err)
		}
	}
	out.Fh = f.lastDirectoryHandleID.Add(1)
	f.directoryHandles.Store(out.Fh, opened)
	return f.finishRequest(request, nil)
}

// ReleaseDir implements fuse.RawFileSystem.
func (f *Filesystem) ReleaseDir(in *fuse.ReleaseIn) { f.directoryHandles.Delete(in.Fh) }

// getRemainingEntries returns the directory of a read, and its entries from the offset on.
func (f *Filesystem) getRemainingEntries(interrupt <-chan struct{}, in *fuse.ReadIn) (*node, []fuse.DirEntry, fuse.Status) {
	value, _ := f.directoryHandles.Load(in.Fh)
	opened := value.(*directoryHandle)
	if in.Offset == 0 || opened.entries == nil {
		request := f.startRequest(interrupt, &in.InHeader)
		entries, err := f.listEntries(request, opened)
		if status := f.finishRequest(request, err); !status.Ok() {
			return nil, nil, status
		}
		opened.entries = entries
	}
	return opened.node, opened.entries[min(in.Offset, uint64(len(opened.entries))):], fuse.OK
}

func (f *Filesystem) listEntries(request *requestContext, opened *directoryHandle) ([]fuse.DirEntry, error) {
	directory := opened.node
	entries := []fuse.DirEntry{{Name: ".", Mode: unix.S_IFDIR, Ino: directory.inodeNumber}, {Name: "..", Mode: unix.S_IFDIR}}
	if directory.volume == nil {
		volumes := f.catalog.ListVolumes(request)
		for _, name := range slices.Sorted(maps.Keys(volumes)) {
			found := volumes[name].findTopEntry(request)
			entries = append(entries, fuse.DirEntry{Name: name, Mode: fileTypes[found.kind], Ino: found.inodeNumber})
		}
		return entries, nil
	}
	infos, err := directory.volume.readDirectory(request, opened)
	for _, info := range infos {
		entry := fuse.DirEntry{Name: info.Name, Mode: fileTypes[info.Kind], Ino: directory.volume.stubs.MapIdentity(info.Identity)}
		if child := f.table.findNode(directory, info.Name); child != nil {
			entry.Ino = child.inodeNumber
		}
		if info.Kind != localfs.KindSpecial && (!directory.isRoot() || !isStatePath(info.Name)) {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

// readDirectory returns the name, kind and physical identity of each entry, by name. One whose stub is not yet written has no identity.
func (v *Volume) readDirectory(request *requestContext, opened *directoryHandle) (infos []localfs.Info, err error) {
	pendingEntries := opened.pendingEntries
	if opened.pendingEntries, err = nil, v.activate(request); err == nil && pendingEntries == nil {
		pendingEntries, err = v.listDirectory(request, opened.node, listings.Request{Goal: listings.Listed})
	}
	if err != nil {
		return nil, err
	}
	v.pathLock.RLock()
	defer v.pathLock.RUnlock()
	path, identity, err := v.filesystem.table.getPath(opened.node)
	if err != nil {
		return nil, err
	} else if v.store.IsListed(identity) {
		pendingEntries = nil
	}
	infos, err = v.stubs.Filesystem.ReadDirectory(path) // The decorator would read each stub.
	for _, pending := range pendingEntries {
		infos = append(infos, localfs.Info{Name: pending.Name, Kind: pending.Kind})
	}
	slices.SortStableFunc(infos, func(left, right localfs.Info) int { return strings.Compare(left.Name, right.Name) })
	return slices.CompactFunc(infos, func(left, right localfs.Info) bool { return left.Name == right.Name }), err
}

// ReadDir implements fuse.RawFileSystem.
func (f *Filesystem) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	_, entries, status := f.getRemainingEntries(interrupt, in)
	for len(entries) > 0 && out.AddDirEntry(entries[0]) {
		entries = entries[1:]
	}
	return status
}

// ReadDirPlus implements fuse.RawFileSystem. It looks up each entry again, because the listing may be older than an invalidation.
func (f *Filesystem) ReadDirPlus(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory, entries, status := f.getRemainingEntries(interrupt, in)
	if len(entries) == 0 {
		return status
	}
	directoryPath := ""
	if directory.volume != nil {
		directory.volume.pathLock.RLock()
		defer directory.volume.pathLock.RUnlock()
		directoryPath, _, _ = f.table.getPath(directory) // It is empty for a detached directory.
	}
	for _, entry := range entries {
		entryOut := out.AddDirLookupEntry(entry)
		if entryOut == nil {
			break
		} else if directoryPath != "" && entry.Name != "." && entry.Name != ".." {
			// After an error the entry has no attributes, and the kernel looks it up if it needs them.
			_, _ = directory.volume.attachEntryLocked(location{directory, entry.Name}, localfs.JoinPath(directoryPath, entry.Name), entryOut)
		}
	}
	return fuse.OK
}

// FsyncDir implements fuse.RawFileSystem.
func (f *Filesystem) FsyncDir(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	directory := f.table.getNode(in.NodeId)
	if directory.volume == nil {
		return fuse.OK
	}
	return f.convertError(directory.volume.syncDirectory(directory))
}

// syncDirectory also makes durable the records without which the engine undoes a deletion.
func (v *Volume) syncDirectory(directory *node) error {
	descriptor := -1
	v.pathLock.RLock()
	path, _, err := v.filesystem.table.getPath(directory)
	if err == nil {
		descriptor, err = v.openPath(path, unix.O_RDONLY|unix.O_DIRECTORY, 0)
	}
	if v.pathLock.RUnlock(); err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return errors.Join(v.stubs.SyncRecords(), unix.Fsync(descriptor))
}
