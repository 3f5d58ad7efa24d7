// Package memfs is an in-memory localfs.Filesystem for tests. It can be
// case-insensitive or full, and can lose unsynced changes in a power failure.
package memfs

import (
	"cmp"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Volume is the storage behind one or more FS values. Its exported fields are set while it is not in use.
type Volume struct {
	VolumeTraits localfs.Traits
	// CapacityBytes limits the file data, if it is positive.
	CapacityBytes int64
	// HasWeakIdentities applies to new entries.
	HasWeakIdentities bool
	// HasWholeSeconds truncates the timestamps of changes.
	HasWholeSeconds bool
	// LacksExactProbe and LacksInexactProbe make IsKnownClosed and SeemsClosed false for every file.
	LacksExactProbe, LacksInexactProbe bool
	// LacksExclusiveRename and LacksChangeTimes only change the result of ProbeCapabilities.
	LacksExclusiveRename, LacksChangeTimes bool
	// ReportsLinks makes Stat set HasOtherLinks, for which it visits every inode.
	ReportsLinks bool
	// FreeBytes is the result of GetFreeBytes, if it is positive.
	FreeBytes int64
	// BootKey is that of localfs.Volume.
	BootKey uint64
	// OnChange, if set, is called like a change notification.
	OnChange func(path string, isRecursive bool)

	mutex        sync.Mutex
	now          func() time.Time
	root         *inode
	lastIdentity uint64
	lastTime     int64
	// undoLog reverses the directory changes since the last SyncDirectory, as a journaling filesystem may.
	undoLog []func()
}

type inode struct {
	info        localfs.Info
	data        []byte // Of a file, or the target of a symlink.
	durableData []byte
	entries     map[string]entry
	usage       localfs.Usage
	// hiddenDescriptorCount counts the results of OpenHidden that are not closed.
	hiddenDescriptorCount int
}

type entry struct {
	name  string
	inode *inode
}

// NewVolume returns an empty volume that takes its timestamps from now.
func NewVolume(now func() time.Time) *Volume {
	volume := &Volume{now: now}
	volume.root = volume.newInode(localfs.KindDirectory)
	return volume
}

// FS is one process's access to a volume.
type FS struct {
	*Volume
	// Intercept, if set, is called before each operation on a path. An error fails the operation.
	Intercept func(operation, path string) error
}

func (v *Volume) newInode(kind localfs.Kind) *inode {
	v.lastIdentity++
	node := &inode{info: localfs.Info{Kind: kind, Permissions: 0o644, Identity: v.lastIdentity, HasWeakIdentity: v.HasWeakIdentities}, entries: map[string]entry{}}
	node.info.ModifiedTime = v.touchInode(node)
	return node
}

// touchInode gives node a new ctime, and returns it.
func (v *Volume) touchInode(node *inode) int64 {
	v.lastTime = max(v.lastTime, v.now().UnixNano()) + 1
	if node.info.ChangeTime = v.lastTime; v.HasWholeSeconds {
		node.info.ChangeTime -= v.lastTime % int64(time.Second)
	}
	return node.info.ChangeTime
}

func (v *Volume) notifyChange(entryPath string, isRecursive bool) {
	if v.OnChange != nil {
		v.OnChange(entryPath, isRecursive)
	}
}

func (e entry) getInfo() localfs.Info {
	info := e.inode.info
	info.Name, info.Size = e.name, int64(len(e.inode.data))
	return info
}

// slot is a name in a directory. The inode of its entry is nil if it is unoccupied.
type slot struct {
	entry
	directory *inode
	key, path string
}

func (v *Volume) resolvePath(entryPath string) (slot, error) {
	current := slot{entry: entry{".", v.root}}
	if entryPath == "." {
		return current, nil
	}
	for name := range strings.SplitSeq(entryPath, "/") {
		if current.inode == nil {
			return slot{}, fs.ErrNotExist
		} else if current.inode.info.Kind != localfs.KindDirectory {
			return slot{}, syscall.ENOTDIR
		}
		if v.VolumeTraits.IsCaseInsensitive {
			name = api.FoldName(name)
		}
		current = slot{current.inode.entries[name], current.inode, name, entryPath}
	}
	return current, nil
}

// assignSlots atomically puts each inode, which may be nil, into its slot.
func (v *Volume) assignSlots(slots []slot, inodes ...*inode) {
	store := func(target slot, value entry) {
		if delete(target.directory.entries, target.key); value.inode != nil {
			target.directory.entries[target.key] = value
		}
	}
	for index, target := range slots {
		for _, node := range []*inode{target.inode, inodes[index]} {
			if node != nil {
				v.touchInode(node)
			}
		}
		store(target, entry{path.Base(target.path), inodes[index]})
		target.directory.info.ModifiedTime, target.directory.info.ChangeTime = v.lastTime, v.lastTime
		v.notifyChange(target.path, true)
	}
	v.undoLog = append(v.undoLog, func() {
		for _, target := range slots {
			store(target, target.entry)
		}
	})
}

func (v *Volume) visitInodes(node *inode, visit func(*inode)) {
	visit(node)
	for _, child := range node.entries {
		v.visitInodes(child.inode, visit)
	}
}

// CutPower drops the file data that was not fsynced, and the last lostChangeCount unsynced directory changes.
func (v *Volume) CutPower(lostChangeCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, undo := range slices.Backward(v.undoLog[max(0, len(v.undoLog)-lostChangeCount):]) {
		undo()
	}
	v.undoLog = nil
	v.visitInodes(v.root, func(node *inode) { node.data = slices.Clone(node.durableData) })
}

// Traits implements localfs.Filesystem.
func (v *Volume) Traits() localfs.Traits { return v.VolumeTraits }

// ProbeCapabilities implements localfs.Filesystem.
func (v *Volume) ProbeCapabilities(string) (localfs.Capabilities, error) {
	return localfs.Capabilities{HasExclusiveRename: !v.LacksExclusiveRename, HasChangeTimes: !v.LacksChangeTimes}, nil
}

// GetFreeBytes always reports an unknown amount, so that writes meet CapacityBytes.
func (v *Volume) GetFreeBytes(string) int64 { return cmp.Or(v.FreeBytes, math.MaxInt64) }

// withSlot runs action on the resolved path, under the lock.
func (f FS) withSlot(operation, entryPath string, action func(slot) error) (err error) {
	if f.Intercept != nil {
		if err := f.Intercept(operation, entryPath); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target, err := f.resolvePath(entryPath)
	if err == nil {
		err = action(target)
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: entryPath, Err: err}
	}
	return nil
}

// withEntry is withSlot for an entry that must exist, with one of kinds if any are given.
func (f FS) withEntry(operation, entryPath string, action func(slot) error, kinds ...localfs.Kind) error {
	return f.withSlot(operation, entryPath, func(target slot) error {
		if target.inode == nil || len(kinds) > 0 && !slices.Contains(kinds, target.inode.info.Kind) {
			return fs.ErrNotExist
		}
		return action(target)
	})
}
