package localdb

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const stallRetryInterval = 250 * time.Millisecond

// StallingFS retries writes while the volume is full or the directory is absent or unwritable.
// Pebble treats a failed log write as fatal, so without it a full disk would end the process.
type StallingFS struct {
	vfs.FS
	// OnStall, if set, is called before each retry, and may free space.
	OnStall func()

	stalledCount atomic.Int32
	lastError    atomic.Pointer[error]
}

// GetStallError returns the error on which a write is now blocked, or nil.
func (s *StallingFS) GetStallError() error {
	if s.stalledCount.Load() == 0 {
		return nil
	}
	return *s.lastError.Load()
}

func (s *StallingFS) retryOperation(operation func() error) error {
	isRetryable := func(err error) bool {
		return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, fs.ErrNotExist) ||
			errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
	}
	err := operation()
	if isRetryable(err) {
		s.lastError.Store(new(err))
		s.stalledCount.Add(1)
		defer s.stalledCount.Add(-1)
	}
	for isRetryable(err) {
		if s.OnStall != nil {
			s.OnStall()
		}
		time.Sleep(stallRetryInterval)
		err = operation()
	}
	return err
}

// Create implements vfs.FS.
func (s *StallingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = s.retryOperation(func() (err error) {
		file, err = s.FS.Create(name, category)
		return err
	})
	return s.wrapFile(file, err)
}

// ReuseForWrite implements vfs.FS, which allows it to remove oldName and create newName.
func (s *StallingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if file, err := s.FS.ReuseForWrite(oldName, newName, category); err == nil {
		return s.wrapFile(file, nil)
	}
	file, err := s.Create(newName, category)
	_ = s.Remove(oldName) // Pebble removes an obsolete log at its next start.
	return file, err
}

// Unwrap implements vfs.FS.
func (s *StallingFS) Unwrap() vfs.FS { return s.FS }

func (s *StallingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return stallingFile{File: file, filesystem: s}, nil
}

type stallingFile struct {
	vfs.File
	filesystem *StallingFS
}

func (f stallingFile) Write(data []byte) (written int, err error) {
	err = f.filesystem.retryOperation(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	return written, err
}

// Preallocate does nothing: Pebble would reserve 13 MiB in every synced directory.
func (stallingFile) Preallocate(_, _ int64) error { return nil }
