package localdb

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrWriteFailed means that a database has stopped writing. It recovers its durable state when it is opened again.
var ErrWriteFailed = errors.New("cannot write the state database")

// FailStopFS changes nothing on disk after the first failed write or fsync, which leaves the files as a crash would.
// A repeated fsync could report success for lost data. Pebble would end the process on such an error,
// so the error is hidden from it, and the owner calls GetFailure after each write that it relies on.
type FailStopFS struct {
	vfs.FS
	failure atomic.Pointer[error]
}

// GetFailure returns nil, or the first error wrapped in ErrWriteFailed.
func (f *FailStopFS) GetFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return fmt.Errorf("%w: %w", ErrWriteFailed, *failure)
	}
	return nil
}

// runWrite reports whether write has run and succeeded.
func (f *FailStopFS) runWrite(write func() error) bool {
	if f.failure.Load() != nil {
		return false
	}
	err := write()
	if err != nil {
		f.failure.CompareAndSwap(nil, &err)
	}
	return err == nil
}

// openWritable returns a file in memory if open fails or does not run.
func (f *FailStopFS) openWritable(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if !f.runWrite(func() (err error) { file, err = open(); return err }) {
		file = vfs.NewMemFile(nil)
	}
	return failStopFile{file, f}, nil
}

// Create implements vfs.FS.
func (f *FailStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openWritable(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (f *FailStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openWritable(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenReadWrite implements vfs.FS.
func (f *FailStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.GetFailure(); err != nil {
		return nil, err
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

// OpenDir implements vfs.FS.
func (f *FailStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopFile{directory, f}, nil
}

// Remove implements vfs.FS. After a failure, the file that replaces name may not be on disk.
func (f *FailStopFS) Remove(name string) error {
	if f.failure.Load() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

// Rename implements vfs.FS.
func (f *FailStopFS) Rename(oldName, newName string) error {
	f.runWrite(func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

// Unwrap implements vfs.FS.
func (f *FailStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	filesystem *FailStopFS
}

func (f failStopFile) Write(data []byte) (int, error) {
	f.filesystem.runWrite(func() error { _, err := f.File.Write(data); return err })
	return len(data), nil
}

func (f failStopFile) Sync() error {
	f.filesystem.runWrite(f.File.Sync)
	return nil
}

func (f failStopFile) SyncData() error {
	f.filesystem.runWrite(f.File.SyncData)
	return nil
}

func (f failStopFile) SyncTo(length int64) (isFullSync bool, _ error) {
	f.filesystem.runWrite(func() (err error) { isFullSync, err = f.File.SyncTo(length); return err })
	return isFullSync, nil
}

func (f failStopFile) Close() error {
	err := f.File.Close()
	f.filesystem.runWrite(func() error { return err })
	return nil
}
