package content

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const (
	// ReservedSize is the free space that writes leave for the databases, unless the volume is small.
	ReservedSize = 64 << 20
	// The free space is checked spaceCheckCount times while that much is written.
	spaceCheckCount = 8
)

// Store holds the drafts of a mount. A draft is a sparse file with the written bytes at their own offsets.
type Store struct {
	*Fetcher
	filesystem vfs.FS
	directory  string
	lastID     atomic.Uint64
	// uncheckedSize may be written before the next check of the free space.
	uncheckedSize atomic.Int64
	// restored is used only before RemoveUnusedDrafts.
	restored map[uint64]*draft
}

// OpenStore opens the drafts in directory.
func OpenStore(fetcher *Fetcher, filesystem vfs.FS, directory string) (*Store, error) {
	return &Store{Fetcher: fetcher, filesystem: filesystem, directory: directory, restored: map[uint64]*draft{}}, filesystem.MkdirAll(directory, 0o700)
}

// RemoveUnusedDrafts deletes the drafts that were not passed to RestoreFile. Call it before the first write.
func (s *Store) RemoveUnusedDrafts() error {
	names, err := s.filesystem.List(s.directory)
	for _, name := range names {
		if id, _ := strconv.ParseUint(name, 10, 64); s.restored[id] == nil {
			err = errors.Join(err, s.filesystem.Remove(s.filesystem.PathJoin(s.directory, name)))
		}
	}
	s.restored = nil
	return err
}

// SyncDirectory makes the names of all drafts durable.
func (s *Store) SyncDirectory() error { return atomicfile.SyncDirectoryOn(s.filesystem, s.directory) }

// GetDiskUsage describes the volume of the drafts.
func (s *Store) GetDiskUsage() (vfs.DiskUsage, error) { return s.filesystem.GetDiskUsage(s.directory) }

// reserveSpace evicts cached blocks if size more bytes would leave less than ReservedSize, and fails with ENOSPC if that is not enough.
func (s *Store) reserveSpace(size int64) error {
	if s.uncheckedSize.Add(-size) >= 0 {
		return nil
	}
	for {
		usage, err := s.GetDiskUsage()
		reservedSize := min(ReservedSize, int64(usage.TotalBytes/8))
		if err != nil || usage.AvailBytes >= uint64(reservedSize+size) { // The write itself reports a broken volume.
			s.uncheckedSize.Store(reservedSize / spaceCheckCount)
			return nil
		}
		if !s.cache.FreeSpace(ReservedSize) {
			return syscall.ENOSPC
		}
	}
}

// draft is deleted when its last File or Snapshot releases it.
type draft struct {
	store          *Store
	id             uint64
	referenceCount atomic.Int64
	// overwriteCount changes before and after each write that may alter the bytes of a snapshot.
	overwriteCount atomic.Uint64

	mutex sync.Mutex
	// file is open while userCount is positive.
	file      vfs.File
	userCount int
	// writtenEnd is the end of the highest write.
	writtenEnd int64
	// syncErr is permanent, because the kernel drops the pages that it failed to write.
	syncErr error
	// earlyRefs holds, by offset, the full blocks that were hashed during writing. A zero ref is being hashed.
	earlyRefs      map[int64]*block.Ref
	earlyBlockSize int64
	earlyEnd       int64
}

func (d *draft) getPath() string {
	return d.store.filesystem.PathJoin(d.store.directory, strconv.FormatUint(d.id, 10))
}

func (d *draft) retain() *draft {
	if d != nil {
		d.referenceCount.Add(1)
	}
	return d
}

func (d *draft) release() {
	if d != nil && d.referenceCount.Add(-1) == 0 {
		d.store.startTask(func() { _ = d.store.filesystem.Remove(d.getPath()) }) // The next start removes it otherwise.
	}
}

func (d *draft) openFile() (file vfs.File, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.userCount == 0 {
		if d.file, err = d.store.filesystem.OpenReadWrite(d.getPath(), vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
	}
	d.userCount++
	return d.file, nil
}

func (d *draft) closeFile() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.userCount--; d.userCount == 0 {
		_ = d.file.Close() // syncFile reports write errors.
	}
}

func (d *draft) readAt(buffer []byte, offset int64) error {
	file, err := d.openFile()
	if err != nil {
		return err
	}
	defer d.closeFile()
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(buffer), offset, d.getPath(), err)
	}
	return nil
}

func (d *draft) writeAt(data []byte, offset int64) error {
	if err := d.store.reserveSpace(int64(len(data))); err != nil {
		return err
	}
	file, err := d.openFile()
	if err != nil {
		return err
	}
	defer d.closeFile()
	end := offset + int64(len(data))
	d.mutex.Lock()
	isOverwrite := offset < d.writtenEnd
	d.writtenEnd = max(d.writtenEnd, end)
	d.mutex.Unlock()
	if isOverwrite {
		d.invalidateRange(offset, end)
		defer d.invalidateRange(offset, end)
	}
	_, err = file.WriteAt(data, offset)
	return err
}

func (d *draft) invalidateRange(start, end int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.overwriteCount.Add(1)
	if len(d.earlyRefs) > 0 {
		for offset := start - start%d.earlyBlockSize; offset < end; offset += d.earlyBlockSize {
			delete(d.earlyRefs, offset)
		}
	}
}

// startWriteback shortens the fsync that follows the close.
func (d *draft) startWriteback(end int64) {
	if file, err := d.openFile(); err == nil {
		defer d.closeFile()
		if _, err := file.SyncTo(end); err != nil { // The kernel reports an error only once.
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.syncErr = err
		}
	}
}

func (d *draft) syncFile() error {
	file, err := d.openFile()
	if err != nil {
		return err
	}
	defer d.closeFile()
	err = file.SyncData()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.syncErr == nil {
		d.syncErr = err
	}
	return d.syncErr
}
