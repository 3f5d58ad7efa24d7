package memfs

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Stat implements localfs.Filesystem.
func (f FS) Stat(entryPath string) (info localfs.Info, err error) {
	err = f.withEntry("stat", entryPath, func(target slot) error {
		if info = target.getInfo(); f.ReportsLinks {
			info.HasOtherLinks = len(Descriptor{inode: target.inode}.listPathsLocked(f.root, ".")) > 1
		}
		return nil
	})
	return info, err
}

// ReadDirectory implements localfs.Filesystem.
func (f FS) ReadDirectory(directoryPath string) (entries []localfs.Info, err error) {
	err = f.withEntry("readdir", directoryPath, func(target slot) error {
		for _, child := range target.inode.entries {
			entries = append(entries, child.getInfo())
		}
		slices.SortFunc(entries, func(left, right localfs.Info) int { return strings.Compare(right.Name, left.Name) }) // Repeatable.
		return nil
	}, localfs.KindDirectory)
	return entries, err
}

// ReadLink implements localfs.Filesystem.
func (f FS) ReadLink(linkPath string) (text string, err error) {
	err = f.withEntry("readlink", linkPath, func(target slot) error { text = string(target.inode.data); return nil }, localfs.KindSymlink)
	return text, err
}

func (f FS) createEntry(operation, entryPath string, kind localfs.Kind, data string) error {
	return f.withSlot(operation, entryPath, func(target slot) error {
		if target.inode != nil {
			return fs.ErrExist
		}
		node := f.newInode(kind)
		node.data, node.durableData = []byte(data), []byte(data)
		f.assignSlots([]slot{target}, node)
		return nil
	})
}

// MakeDirectory implements localfs.Filesystem.
func (f FS) MakeDirectory(directoryPath string) error {
	return f.createEntry("mkdir", directoryPath, localfs.KindDirectory, "")
}

// MakeSymlink implements localfs.Filesystem.
func (f FS) MakeSymlink(target, linkPath string) error {
	return f.createEntry("symlink", linkPath, localfs.KindSymlink, target)
}

// withTwoSlots runs action on an existing entry and the slot at newPath, which is what Intercept sees.
func (f FS) withTwoSlots(operation, oldPath, newPath string, action func(source, target slot) error) error {
	return f.withSlot(operation, newPath, func(target slot) error {
		source, err := f.resolvePath(oldPath)
		if err != nil || source.inode == nil {
			return fs.ErrNotExist
		}
		if strings.HasPrefix(newPath, oldPath+"/") || f.VolumeTraits.IsCaseInsensitive && strings.HasPrefix(api.FoldName(newPath), api.FoldName(oldPath)+"/") {
			return fs.ErrInvalid
		}
		return action(source, target)
	})
}

// MakeHardLink implements localfs.Filesystem.
func (f FS) MakeHardLink(oldPath, newPath string) error {
	return f.withTwoSlots("link", oldPath, newPath, func(source, target slot) error {
		if target.inode != nil {
			return fs.ErrExist
		} else if source.inode.info.Kind == localfs.KindDirectory {
			return fs.ErrPermission
		}
		f.assignSlots([]slot{target}, source.inode)
		return nil
	})
}

// Rename implements localfs.Filesystem.
func (f FS) Rename(oldPath, newPath string) error {
	return f.withTwoSlots("rename", oldPath, newPath, func(source, target slot) error {
		if target.inode != nil && (target.directory != source.directory || target.key != source.key) {
			return fs.ErrExist
		}
		f.assignSlots([]slot{source, target}, nil, source.inode)
		return nil
	})
}

// Exchange implements localfs.Filesystem.
func (f FS) Exchange(stagedPath, targetPath string) error {
	return f.withTwoSlots("exchange", stagedPath, targetPath, func(source, target slot) error {
		if target.inode == nil {
			return fs.ErrNotExist
		}
		f.assignSlots([]slot{source, target}, target.inode, source.inode)
		return nil
	})
}

func (f FS) removeEntry(target slot) error {
	if len(target.inode.entries) > 0 {
		return syscall.ENOTEMPTY
	}
	f.assignSlots([]slot{target}, nil)
	return nil
}

// RemoveFile implements localfs.Filesystem.
func (f FS) RemoveFile(filePath string) error {
	return f.withEntry("unlink", filePath, f.removeEntry, localfs.KindFile, localfs.KindSymlink)
}

// RemoveDirectory implements localfs.Filesystem.
func (f FS) RemoveDirectory(directoryPath string) error {
	return f.withEntry("rmdir", directoryPath, f.removeEntry, localfs.KindDirectory)
}

func (f FS) changeAttributes(filePath string, change func(*localfs.Info)) error {
	return f.withEntry("setattr", filePath, func(target slot) error {
		change(&target.inode.info)
		f.touchInode(target.inode)
		f.notifyChange(filePath, false)
		return nil
	}, localfs.KindFile, localfs.KindDirectory)
}

// SetModifiedTime implements localfs.Filesystem.
func (f FS) SetModifiedTime(filePath string, modifiedTime int64) error {
	return f.changeAttributes(filePath, func(info *localfs.Info) { info.ModifiedTime = modifiedTime })
}

// SetPermissions implements localfs.Filesystem.
func (f FS) SetPermissions(filePath string, permissions fs.FileMode) error {
	return f.changeAttributes(filePath, func(info *localfs.Info) { info.Permissions = permissions })
}

// SyncDirectory implements localfs.Filesystem.
func (f FS) SyncDirectory(directoryPath string) error {
	return f.withEntry("fsync", directoryPath, func(slot) error { f.undoLog = nil; return nil }, localfs.KindDirectory)
}

// IsOpen compares usage with what SetUsage has set.
func (f FS) IsOpen(filePath string, usage localfs.Usage) (isOpen bool) {
	_ = FS{Volume: f.Volume}.withEntry("lease", filePath, func(target slot) error { isOpen = target.inode.usage >= usage; return nil })
	return isOpen
}

// SetUsage simulates an application that opens or closes a file.
func (f FS) SetUsage(filePath string, usage localfs.Usage) error {
	return f.withEntry("open", filePath, func(target slot) error { target.inode.usage = usage; return nil }, localfs.KindFile)
}
