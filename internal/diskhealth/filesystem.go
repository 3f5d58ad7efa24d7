package diskhealth

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// timedFS records the start of each open, write and fsync in progress. Pebble's
// vfs.WithDiskHealthChecks has a fixed threshold, reports no recovery, and panics on concurrent calls to one file.
type timedFS struct {
	vfs.FS
	creationTime time.Time

	mutex sync.Mutex
	// startOffsets are relative to creationTime. There is at most one per thread.
	startOffsets []time.Duration
}

func newTimedFS(filesystem vfs.FS) *timedFS {
	return &timedFS{FS: filesystem, creationTime: time.Now()}
}

func (f *timedFS) startCall() time.Duration {
	offset := time.Since(f.creationTime)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.startOffsets = append(f.startOffsets, offset)
	return offset
}

func (f *timedFS) finishCall(offset time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.Index(f.startOffsets, offset)
	f.startOffsets = slices.Delete(f.startOffsets, index, index+1)
}

// getOldestCallAge returns 0 if no call is in progress.
func (f *timedFS) getOldestCallAge() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.startOffsets) == 0 {
		return 0
	}
	return time.Since(f.creationTime) - slices.Min(f.startOffsets)
}

func (f *timedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &timedFile{File: file, filesystem: f}, nil
}

func (f *timedFS) Unwrap() vfs.FS { return f.FS }

func (f *timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.finishCall(f.startCall())
	return f.wrapFile(f.FS.Create(name, category))
}

func (f *timedFS) OpenDir(name string) (vfs.File, error) {
	defer f.finishCall(f.startCall())
	return f.wrapFile(f.FS.OpenDir(name))
}

func (f *timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.finishCall(f.startCall())
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f *timedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer f.finishCall(f.startCall())
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

type timedFile struct {
	vfs.File
	filesystem *timedFS
}

func (f *timedFile) Write(data []byte) (int, error) {
	defer f.filesystem.finishCall(f.filesystem.startCall())
	return f.File.Write(data)
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.filesystem.finishCall(f.filesystem.startCall())
	return f.File.WriteAt(data, offset)
}

func (f *timedFile) Preallocate(offset, length int64) error {
	defer f.filesystem.finishCall(f.filesystem.startCall())
	return f.File.Preallocate(offset, length)
}

func (f *timedFile) Sync() error {
	defer f.filesystem.finishCall(f.filesystem.startCall())
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer f.filesystem.finishCall(f.filesystem.startCall())
	return f.File.SyncData()
}
