package diskhealth

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// timedFS records the start of each open, directory operation, read, write and fsync in progress. Pebble's
// vfs.WithDiskHealthChecks has a fixed threshold, reports no recovery, and panics on concurrent calls to one file.
type timedFS struct {
	vfs.FS
	reads, writes callTracker
	// hasFailedCall is set by an error that may come from the disk.
	hasFailedCall atomic.Bool
}

func newTimedFS(filesystem vfs.FS) *timedFS {
	return &timedFS{FS: filesystem, reads: callTracker{creationTime: time.Now()}, writes: callTracker{creationTime: time.Now()}}
}

func (f *timedFS) getOldestCallAge() time.Duration {
	return max(f.reads.getOldestCallAge(), f.writes.getOldestCallAge())
}

// noteError returns err.
func (f *timedFS) noteError(err error) error {
	if isDiskFailure(err) && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EINVAL) {
		f.hasFailedCall.Store(true)
	}
	return err
}

func (f *timedFS) noteTransfer(byteCount int, err error) (int, error) {
	return byteCount, f.noteError(err)
}

func (f *timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, f.noteError(err)
	}
	return &timedFile{File: file, filesystem: f}, nil
}

func (f *timedFS) Unwrap() vfs.FS { return f.FS }

func (f *timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.writes.finishCall(f.writes.startCall())
	return f.wrapFile(f.FS.Create(name, category))
}

func (f *timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.reads.finishCall(f.reads.startCall())
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f *timedFS) OpenDir(name string) (vfs.File, error) {
	defer f.writes.finishCall(f.writes.startCall())
	return f.wrapFile(f.FS.OpenDir(name))
}

func (f *timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.writes.finishCall(f.writes.startCall())
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f *timedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.writes.finishCall(f.writes.startCall())
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *timedFS) List(directory string) ([]string, error) {
	defer f.reads.finishCall(f.reads.startCall())
	return f.FS.List(directory)
}

func (f *timedFS) Stat(name string) (vfs.FileInfo, error) {
	defer f.reads.finishCall(f.reads.startCall())
	return f.FS.Stat(name)
}

func (f *timedFS) Remove(name string) error {
	defer f.writes.finishCall(f.writes.startCall())
	return f.FS.Remove(name)
}

type timedFile struct {
	vfs.File
	filesystem *timedFS
}

func (f *timedFile) Read(buffer []byte) (int, error) {
	defer f.filesystem.reads.finishCall(f.filesystem.reads.startCall())
	return f.filesystem.noteTransfer(f.File.Read(buffer))
}

func (f *timedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.filesystem.reads.finishCall(f.filesystem.reads.startCall())
	return f.filesystem.noteTransfer(f.File.ReadAt(buffer, offset))
}

func (f *timedFile) Write(data []byte) (int, error) {
	defer f.filesystem.writes.finishCall(f.filesystem.writes.startCall())
	return f.filesystem.noteTransfer(f.File.Write(data))
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.filesystem.writes.finishCall(f.filesystem.writes.startCall())
	return f.filesystem.noteTransfer(f.File.WriteAt(data, offset))
}

func (f *timedFile) Preallocate(offset, length int64) error {
	defer f.filesystem.writes.finishCall(f.filesystem.writes.startCall())
	return f.File.Preallocate(offset, length)
}

func (f *timedFile) Sync() error {
	defer f.filesystem.writes.finishCall(f.filesystem.writes.startCall())
	return f.filesystem.noteError(f.File.Sync())
}

func (f *timedFile) SyncData() error {
	defer f.filesystem.writes.finishCall(f.filesystem.writes.startCall())
	return f.filesystem.noteError(f.File.SyncData())
}
