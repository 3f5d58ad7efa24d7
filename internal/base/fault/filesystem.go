//go:build faults

package fault

import (
	"log"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/fault/powerloss"
)

// WrapFS returns a filesystem that is subject to the disk faults in Conditions.
// If FileVariable is set, it also keeps the undo log of package powerloss.
func WrapFS(filesystem vfs.FS) vfs.FS {
	if faultFile := os.Getenv(FileVariable); faultFile != "" {
		var err error
		if filesystem, err = powerloss.WrapFS(filesystem, powerloss.GetLogPath(faultFile)); err != nil {
			log.Fatalf("open the undo log beside %s=%s: %v", FileVariable, faultFile, err)
		}
	}
	return &faultyFS{FS: filesystem}
}

type faultyFS struct {
	vfs.FS

	mutex     sync.Mutex
	busyUntil time.Time // When the writes queued under the bandwidth cap end.
}

func (f *faultyFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, filesystem: f}, nil
}

func (f *faultyFS) Unwrap() vfs.FS { return f.FS }

func (f *faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f *faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f *faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f *faultyFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if conditions.Load().IsDiskFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// admitWrite fails on a full disk and sleeps for the transfer time of size bytes under the bandwidth cap.
func (f *faultyFS) admitWrite(size int) error {
	current := conditions.Load()
	if current.IsDiskFull {
		return syscall.ENOSPC
	}
	if current.WriteBytesPerSecond > 0 {
		f.mutex.Lock()
		delay := max(time.Until(f.busyUntil), 0) + time.Duration(size)*time.Second/time.Duration(current.WriteBytesPerSecond)
		f.busyUntil = time.Now().Add(delay)
		f.mutex.Unlock()
		time.Sleep(delay)
	}
	return nil
}

func admitRead() error {
	current := conditions.Load()
	if time.Sleep(current.ReadDelay); current.IsReadFailing {
		return syscall.EIO
	}
	return nil
}

type faultyFile struct {
	vfs.File
	filesystem *faultyFS
}

func (f *faultyFile) Read(buffer []byte) (int, error) {
	if err := admitRead(); err != nil {
		return 0, err
	}
	return f.File.Read(buffer)
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := admitRead(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *faultyFile) Write(data []byte) (int, error) {
	if err := f.filesystem.admitWrite(len(data)); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.filesystem.admitWrite(len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Preallocate(offset, length int64) error {
	if err := f.filesystem.admitWrite(0); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *faultyFile) Sync() error { return runSync(f.File.Sync) }

func (f *faultyFile) SyncData() error { return runSync(f.File.SyncData) }

func runSync(syncFile func() error) error {
	current := conditions.Load()
	time.Sleep(current.SyncDelay)
	if current.IsSyncFailing {
		return syscall.EIO
	}
	return syncFile()
}
