package memfs

import (
	"math"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Descriptor is an application's open file that FS.IsOpen does not detect, like one of another user or machine.
type Descriptor struct {
	volume *Volume
	inode  *inode
}

// OpenHidden returns a descriptor of the file at filePath. It follows the inode, and has no effect once that is unlinked.
func (f FS) OpenHidden(filePath string) (descriptor Descriptor, err error) {
	err = f.withEntry("open", filePath, func(target slot) error {
		target.inode.hiddenDescriptorCount++
		descriptor = Descriptor{f.Volume, target.inode}
		return nil
	}, localfs.KindFile)
	return descriptor, err
}

// Rewrite durably replaces the data, and returns the previous data. With keepsModifiedTime, only the ctime shows it.
func (d Descriptor) Rewrite(data []byte, keepsModifiedTime bool) (previous []byte) {
	d.volume.mutex.Lock()
	defer d.volume.mutex.Unlock()
	previous, d.inode.data, d.inode.durableData = d.inode.data, slices.Clone(data), slices.Clone(data)
	if changeTime := d.volume.touchInode(d.inode); !keepsModifiedTime {
		d.inode.info.ModifiedTime = changeTime
	}
	for _, filePath := range d.listPathsLocked(d.volume.root, ".") {
		d.volume.notifyChange(filePath, false)
	}
	return previous
}

// ListPaths returns the current names of the inode, in order.
func (d Descriptor) ListPaths() []string {
	d.volume.mutex.Lock()
	defer d.volume.mutex.Unlock()
	return d.listPathsLocked(d.volume.root, ".")
}

func (d Descriptor) listPathsLocked(current *inode, currentPath string) (paths []string) {
	if current == d.inode {
		return []string{currentPath}
	}
	for _, child := range current.entries {
		paths = append(paths, d.listPathsLocked(child.inode, localfs.JoinPath(currentPath, child.name))...)
	}
	slices.Sort(paths)
	return paths
}

// Close ends the descriptor.
func (d Descriptor) Close() {
	d.volume.mutex.Lock()
	defer d.volume.mutex.Unlock()
	d.inode.hiddenDescriptorCount--
}

// IsKnownClosed is an exact probe, unless LacksExactProbe is set.
func (f FS) IsKnownClosed(filePath string) bool { return !f.LacksExactProbe && f.isClosed(filePath) }

// SeemsClosed is exact too, unless LacksInexactProbe is set.
func (f FS) SeemsClosed(filePath string) bool { return !f.LacksInexactProbe && f.isClosed(filePath) }

func (f FS) isClosed(filePath string) (isClosed bool) {
	_ = FS{Volume: f.Volume}.withEntry("lease", filePath, func(target slot) error {
		isClosed = target.inode.usage == localfs.Unused && target.inode.hiddenDescriptorCount == 0
		return nil
	})
	return isClosed
}

// DescribeVolume implements localfs.Filesystem.
func (v *Volume) DescribeVolume(string) localfs.Volume {
	if v.CapacityBytes > 0 {
		return localfs.Volume{TotalBytes: v.CapacityBytes, BootKey: v.BootKey}
	}
	return localfs.Volume{TotalBytes: math.MaxInt64, BootKey: v.BootKey}
}
