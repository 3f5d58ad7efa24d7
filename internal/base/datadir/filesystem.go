package datadir

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFS returns the operating system's filesystem with two differences. Paths inside the directory
// resolve through its descriptor, so nothing is written to a disk that is mounted there later. And
// the fsync of a writable file fails unless the file is still at the path under which it was
// opened, so nothing is acknowledged that a restart would not find.
func (d *Directory) NewFS() vfs.FS { return &heldFS{FS: vfs.Default, directory: d} }

type heldFS struct {
	vfs.FS
	directory *Directory
}

func (f *heldFS) Unwrap() vfs.FS { return f.FS }

// openFile passes the resolved form of path to open.
func (f *heldFS) openFile(path string, isWritable bool, open func(resolved string) (vfs.File, error)) (vfs.File, error) {
	resolved := f.directory.resolvePath(path)
	file, err := open(resolved)
	if err != nil {
		return nil, f.directory.restoreErrorPath(err)
	}
	opened := &heldFile{File: file, directory: f.directory, path: path}
	if isWritable {
		// os.SameFile does not accept the result of vfs.File.Stat.
		if opened.info, err = os.Stat(resolved); err != nil {
			return nil, errors.Join(f.directory.restoreErrorPath(err), file.Close())
		}
	}
	return opened, nil
}

func (f *heldFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(name, true, func(resolved string) (vfs.File, error) { return f.FS.Create(resolved, category) })
}

func (f *heldFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, false, func(resolved string) (vfs.File, error) { return f.FS.Open(resolved, options...) })
}

func (f *heldFS) OpenDir(name string) (vfs.File, error) { return f.openFile(name, false, f.FS.OpenDir) }

func (f *heldFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(name, true, func(resolved string) (vfs.File, error) { return f.FS.OpenReadWrite(resolved, category, options...) })
}

func (f *heldFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(newName, true, func(resolved string) (vfs.File, error) {
		return f.FS.ReuseForWrite(f.directory.resolvePath(oldName), resolved, category)
	})
}

func (f *heldFS) Link(oldName, newName string) error {
	return f.FS.Link(f.directory.resolvePath(oldName), f.directory.resolvePath(newName))
}

func (f *heldFS) Rename(oldName, newName string) error {
	return f.FS.Rename(f.directory.resolvePath(oldName), f.directory.resolvePath(newName))
}

func (f *heldFS) Remove(name string) error {
	return f.directory.restoreErrorPath(f.FS.Remove(f.directory.resolvePath(name)))
}

func (f *heldFS) RemoveAll(name string) error {
	return f.directory.restoreErrorPath(f.FS.RemoveAll(f.directory.resolvePath(name)))
}

func (f *heldFS) MkdirAll(name string, mode os.FileMode) error {
	return f.directory.restoreErrorPath(f.FS.MkdirAll(f.directory.resolvePath(name), mode))
}

func (f *heldFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(f.directory.resolvePath(name))
	return lock, f.directory.restoreErrorPath(err)
}

func (f *heldFS) List(name string) ([]string, error) {
	names, err := f.FS.List(f.directory.resolvePath(name))
	return names, f.directory.restoreErrorPath(err)
}

func (f *heldFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(f.directory.resolvePath(name))
	return info, f.directory.restoreErrorPath(err)
}

func (f *heldFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return f.FS.GetDiskUsage(f.directory.resolvePath(path))
}

type heldFile struct {
	vfs.File
	directory *Directory
	path      string
	// info is nil for a read-only file.
	info fs.FileInfo
}

func (f *heldFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.directory.restoreErrorPath(err)
}

func (f *heldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.directory.restoreErrorPath(err)
}

func (f *heldFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.directory.restoreErrorPath(err)
}

func (f *heldFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.directory.restoreErrorPath(err)
}

func (f *heldFile) Sync() error { return f.checkPathAfter(f.File.Sync()) }

func (f *heldFile) SyncData() error { return f.checkPathAfter(f.File.SyncData()) }

func (f *heldFile) checkPathAfter(syncError error) error {
	if syncError != nil || f.info == nil {
		return f.directory.restoreErrorPath(syncError)
	}
	if err := checkSameFile(f.path, f.info, ErrFileReplaced); err != nil {
		return cmp.Or(f.directory.CheckPath(), err)
	}
	return nil
}
