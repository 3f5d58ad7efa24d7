// Package segmenttest provides a simulated disk for tests of the block store.
package segmenttest

import (
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Directory is the only directory whose files count against a Disk's capacity.
const Directory = "/segments"

// Disk is a crashable in-memory filesystem with a capacity, slow reads, and slow or failing fsyncs.
type Disk struct {
	*vfs.MemFS
	// CapacityBytes is unlimited if zero.
	CapacityBytes atomic.Int64
	// SyncDelay and ReadDelay are in nanoseconds. ReadDelay applies to ReadAt on a result of Open.
	SyncDelay, ReadDelay atomic.Int64
	// WriteBytesPerSecond is unlimited if zero. An fsync waits for the bytes that were written since the previous one.
	WriteBytesPerSecond atomic.Int64
	// PendingReadCount is the number of those reads in progress. On a real disk each occupies a thread.
	PendingReadCount atomic.Int64
	// IsSyncFailing makes an fsync of data fail and, as Linux may, discard the unsynced writes.
	IsSyncFailing atomic.Bool
	// UnreadablePath, if set, makes ReadAt fail with EIO on each result of Open whose path starts with it.
	UnreadablePath atomic.Pointer[string]
}

// NewDisk returns an empty disk without faults.
func NewDisk() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// GetUsedBytes returns the size of the files in Directory.
func (d *Disk) GetUsedBytes() (usedBytes int64) {
	names, _ := d.List(Directory) // A missing directory is empty.
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(Directory, name)); err == nil {
			usedBytes += info.Size()
		}
	}
	return usedBytes
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacity, used := d.CapacityBytes.Load(), d.GetUsedBytes()
	return vfs.DiskUsage{TotalBytes: uint64(capacity), UsedBytes: uint64(used), AvailBytes: uint64(max(capacity-used, 0))}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := d.MemFS.Create(name, category)
	return &file{File: created, disk: d}, err
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.MemFS.Open(name, options...)
	return &readOnlyFile{File: opened, disk: d, path: name}, err
}

type readOnlyFile struct {
	vfs.File
	disk *Disk
	path string
}

func (f *readOnlyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.PendingReadCount.Add(1)
	defer f.disk.PendingReadCount.Add(-1)
	time.Sleep(time.Duration(f.disk.ReadDelay.Load()))
	if prefix := f.disk.UnreadablePath.Load(); prefix != nil && strings.HasPrefix(f.path, *prefix) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

type file struct {
	vfs.File
	disk             *Disk
	size, syncedSize int64
}

func (f *file) Write(data []byte) (int, error) { return f.WriteAt(data, f.size) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	newSize := max(f.size, offset+int64(len(data)))
	if capacity := f.disk.CapacityBytes.Load(); capacity > 0 && f.disk.GetUsedBytes()+newSize-f.size > capacity {
		return 0, syscall.ENOSPC
	}
	f.size = newSize
	return f.File.WriteAt(data, offset)
}

func (f *file) SyncData() error {
	time.Sleep(time.Duration(f.disk.SyncDelay.Load()))
	if rate := f.disk.WriteBytesPerSecond.Load(); rate > 0 {
		time.Sleep(time.Duration(f.size-f.syncedSize) * time.Second / time.Duration(rate))
	}
	unsyncedOffset := f.syncedSize
	f.syncedSize = f.size
	if !f.disk.IsSyncFailing.Load() {
		return f.File.SyncData()
	}
	if _, err := f.File.WriteAt(make([]byte, f.size-unsyncedOffset), unsyncedOffset); err != nil {
		return err
	}
	return syscall.EIO
}
