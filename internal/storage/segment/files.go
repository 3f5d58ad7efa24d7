package segment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/pagecache"
)

const (
	// DirectoryName is the directory of the segments inside a storage node's data directory.
	DirectoryName = "segments"
	// FileGlob matches the segment files, relative to a storage node's data directory.
	FileGlob = DirectoryName + "/*" + segmentSuffix

	segmentSuffix = ".seg"
	summarySuffix = ".sum"
	// maxOpenFiles bounds the idle descriptors kept for reads. A 22 TB disk has about 80,000 segments.
	maxOpenFiles = 512
)

// readerPair holds the open descriptors of a segment. direct bypasses the page cache.
type readerPair struct{ buffered, direct vfs.File }

func (p readerPair) close() {
	for _, reader := range []vfs.File{p.buffered, p.direct} {
		if reader != nil {
			reader.Close()
		}
	}
}

type segmentFile struct {
	id uint32
	// inode is 0 until the file is first examined.
	inode atomic.Uint64
	// syncedSize is the length that the file is known to have had.
	syncedSize atomic.Int64
	// intactSize is set once the file was found deleted, replaced or truncated, to the length that remained.
	intactSize atomic.Pointer[int64]
	// isIdentified is set once the file is known to be the one that was indexed.
	isIdentified atomic.Bool
	// verificationExpiry is the time after processStart until which pins rely on the latest check of the file.
	verificationExpiry atomic.Int64
	// writeTime is the time after processStart of this process's last write to the file, or 0.
	writeTime atomic.Int64
	// isActive is set while the writer may add records.
	isActive atomic.Bool
	// isPartiallyIndexed is set if the file may hold the last copy of a block that the index lacks: a
	// scan skipped unreadable sectors, or it is another segment. It gets no summary and is not compacted.
	isPartiallyIndexed atomic.Bool
	// hasUnreadableSectors is constant after Open.
	hasUnreadableSectors bool
	// hasFailedCompaction is set once a read error has kept Compact from deleting the file.
	hasFailedCompaction atomic.Bool

	// These fields are guarded by fileSet.mutex.
	readers     readerPair
	readerCount int
	isRemoved   bool
}

// matchInode reports whether info describes the same file as in the first call.
func (f *segmentFile) matchInode(info fs.FileInfo) bool {
	return f.inode.CompareAndSwap(0, getInode(info)) || f.inode.Load() == getInode(info)
}

// fileSet holds the segments of a directory and a cache of descriptors for reading them.
type fileSet struct {
	filesystem vfs.FS
	directory  string

	mutex     sync.Mutex
	files     map[uint32]*segmentFile
	openFiles map[uint32]*segmentFile
}

func newFileSet(filesystem vfs.FS, directory string) *fileSet {
	return &fileSet{filesystem: filesystem, directory: directory, files: map[uint32]*segmentFile{}, openFiles: map[uint32]*segmentFile{}}
}

func formatFileName(id uint32, suffix string) string { return fmt.Sprintf("%010d%s", id, suffix) }

func (s *fileSet) getPath(id uint32, suffix string) string {
	return s.filesystem.PathJoin(s.directory, formatFileName(id, suffix))
}

func (s *fileSet) add(file *segmentFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[file.id] = file
}

// list returns the segments, oldest first.
func (s *fileSet) list() []*segmentFile {
	s.mutex.Lock()
	files := slices.Collect(maps.Values(s.files))
	s.mutex.Unlock()
	slices.SortFunc(files, func(a, b *segmentFile) int { return cmp.Compare(a.id, b.id) })
	return files
}

func (s *fileSet) get(id uint32) *segmentFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files[id]
}

// remove deletes a sealed segment that no index entry refers to. Reads in progress finish.
func (s *fileSet) remove(file *segmentFile) error {
	if err := s.unlink(file); err != nil {
		return err
	}
	s.mutex.Lock()
	delete(s.files, file.id)
	file.isRemoved = true
	file.readerCount++
	s.mutex.Unlock()
	s.releaseReader(file)
	return nil
}

// unlink leaves a file alone that another program has put at the path of the segment.
func (s *fileSet) unlink(file *segmentFile) error {
	if info, err := s.filesystem.Stat(s.getPath(file.id, segmentSuffix)); err == nil && !file.matchInode(info) {
		return nil
	}
	for _, suffix := range []string{segmentSuffix, summarySuffix} {
		if err := s.filesystem.Remove(s.getPath(file.id, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// readCached reports whether it filled buffer from position without opening a file or waiting for the disk.
func (s *fileSet) readCached(buffer []byte, position location) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.openFiles[position.segmentID]
	return file != nil && file.readers.buffered != nil && readCachedAt(file.readers.buffered, buffer, position.offset)
}

// evictPages calls pagecache.EvictRange on a segment, and reports whether it could be opened.
func (s *fileSet) evictPages(id uint32, offset, length int64) bool {
	file, err := s.filesystem.Open(s.getPath(id, segmentSuffix))
	if err != nil {
		return false
	}
	defer file.Close()
	pagecache.EvictRange(file, offset, length)
	return true
}

// readAt fills buffer from position.
func (s *fileSet) readAt(buffer []byte, position location) error {
	return s.useReader(position.segmentID, false, func(reader vfs.File) error {
		_, err := reader.ReadAt(buffer, int64(position.offset))
		return err
	})
}

// useReader calls read with a descriptor of a segment, which it opens if necessary.
func (s *fileSet) useReader(id uint32, isDirect bool, read func(vfs.File) error) error {
	s.mutex.Lock()
	file := s.files[id]
	if file == nil {
		s.mutex.Unlock()
		return fs.ErrNotExist
	}
	file.readerCount++
	slot := &file.readers.buffered
	if isDirect {
		slot = &file.readers.direct
	}
	reader := *slot
	s.mutex.Unlock()
	defer s.releaseReader(file)

	if reader == nil {
		var err error
		if reader, err = s.filesystem.Open(s.getPath(file.id, segmentSuffix)); err != nil {
			return err
		}
		if isDirect {
			if err := enableDirectReads(reader); err != nil {
				return errors.Join(err, reader.Close())
			}
		}
		if !s.cacheReader(file, slot, reader) {
			defer reader.Close()
		}
	}
	return read(reader)
}

// cacheReader takes ownership of reader unless a concurrent read has opened file too.
func (s *fileSet) cacheReader(file *segmentFile, slot *vfs.File, reader vfs.File) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if *slot != nil {
		return false
	}
	*slot, s.openFiles[file.id] = reader, file
	return true
}

// releaseReader closes the descriptor of file if it was removed, or an arbitrary idle one if the cache is full.
func (s *fileSet) releaseReader(file *segmentFile) {
	s.mutex.Lock()
	file.readerCount--
	var evicted readerPair
	if file.isRemoved {
		evicted = s.evictIfIdleLocked(file)
	} else if len(s.openFiles) > maxOpenFiles {
		for _, candidate := range s.openFiles {
			if evicted = s.evictIfIdleLocked(candidate); evicted != (readerPair{}) {
				break
			}
		}
	}
	s.mutex.Unlock()
	evicted.close()
}

func (s *fileSet) evictIfIdleLocked(file *segmentFile) (evicted readerPair) {
	if file.readerCount == 0 {
		evicted, file.readers = file.readers, readerPair{}
		delete(s.openFiles, file.id)
	}
	return evicted
}

// close closes each descriptor as soon as no read uses it.
func (s *fileSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		file.isRemoved = true
		s.evictIfIdleLocked(file).close()
	}
}
