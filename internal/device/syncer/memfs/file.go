package memfs

import (
	"bytes"
	"io/fs"
	"slices"
	"syscall"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// Open implements localfs.Filesystem.
func (f FS) Open(filePath string) (opened localfs.File, err error) {
	err = f.withEntry("open", filePath, func(target slot) error { opened = file{f.Volume, target}; return nil }, localfs.KindFile)
	return opened, err
}

// OpenWritable implements localfs.Filesystem.
func (f FS) OpenWritable(filePath string) (opened localfs.File, err error) {
	err = f.withSlot("create", filePath, func(target slot) error {
		if target.inode == nil {
			node := f.newInode(localfs.KindFile)
			f.assignSlots([]slot{target}, node)
			target.inode = node
		} else if target.inode.info.Kind != localfs.KindFile {
			return fs.ErrExist
		}
		opened = file{f.Volume, target}
		return nil
	})
	return opened, err
}

// WriteFile durably creates or overwrites a file in place.
func (f FS) WriteFile(filePath string, data []byte) error {
	opened, err := f.OpenWritable(filePath)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	opened.(file).inode.data, f.undoLog = nil, nil
	f.mutex.Unlock()
	if _, err := opened.WriteAt(data, 0); err != nil {
		return err
	}
	return opened.Sync()
}

// ReadFile returns the data of a file, or the target of a symlink.
func (f FS) ReadFile(filePath string) (data []byte, err error) {
	err = f.withEntry("open", filePath, func(target slot) error { data = slices.Clone(target.inode.data); return nil }, localfs.KindFile, localfs.KindSymlink)
	return data, err
}

type file struct {
	volume *Volume
	slot
}

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return bytes.NewReader(f.inode.data).ReadAt(buffer, offset)
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	growth := max(0, int(offset)+len(data)-len(f.inode.data))
	if f.volume.CapacityBytes > 0 {
		usedBytes := int64(growth)
		f.volume.visitInodes(f.volume.root, func(node *inode) { usedBytes += int64(len(node.data)) })
		if usedBytes > f.volume.CapacityBytes {
			return 0, syscall.ENOSPC
		}
	}
	f.inode.data = append(f.inode.data, make([]byte, growth)...)
	f.inode.info.ModifiedTime = f.volume.touchInode(f.inode)
	f.volume.notifyChange(f.path, false)
	return copy(f.inode.data[offset:], data), nil
}

func (f file) Truncate(size int64) error {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.inode.data = append(f.inode.data, make([]byte, max(0, int(size)-len(f.inode.data)))...)[:size]
	f.inode.info.ModifiedTime = f.volume.touchInode(f.inode)
	f.volume.notifyChange(f.path, false)
	return nil
}

func (f file) Stat() (localfs.Info, error) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	return f.getInfo(), nil
}

func (f file) Sync() error {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.inode.durableData = slices.Clone(f.inode.data)
	return nil
}

func (file) Close() error              { return nil }
func (file) StartWriteback(_, _ int64) {}
func (file) Preallocate(_, _ int64)    {}
