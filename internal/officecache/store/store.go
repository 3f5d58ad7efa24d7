// Package store keeps the encrypted blocks of an office cache on a bounded disk.
//
//	tessera-cache-1     empty marker, which names the layout's version and holds the lock
//	blocks/AB/ABCD…     one block, named by its ID; the modification time is that of its last grant
//	incoming/           files that are being written
//
// Nothing is synced, and nothing has a checksum: a device verifies each block, and has the cache discard a wrong one.
// A file appears by a rename, so a killed process leaves only whole blocks.
package store

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/block"
)

const (
	markerName, blocksName, incomingName = "tessera-cache-1", "blocks", "incoming"

	// allocationUnit is the size of a filesystem block, to which the size of each file is rounded up.
	allocationUnit = 4096
	// maxBlockCount bounds the index at about 800 MB of memory.
	maxBlockCount = 4 << 20
	// timePrecision bounds how much earlier than its retention a block is deleted after a restart.
	timePrecision = time.Minute
)

// Store is safe for concurrent use.
type Store struct {
	directory string
	capacity  atomic.Int64
	lock      *flock.Flock

	mutex    sync.Mutex
	elements map[block.Hash]*list.Element
	entries  list.List // Of *entry, by grantUnixNano, the oldest first.
	// usedBytes includes the files that are being written.
	usedBytes int64
}

type entry struct {
	ref                         block.Ref
	grantUnixNano, fileUnixNano int64
}

func getAllocatedSize(ref block.Ref) int64 {
	return (int64(ref.Size) + allocationUnit - 1) / allocationUnit * allocationUnit
}

// Open creates or opens the store in directory, and evicts the blocks that exceed capacity bytes.
func Open(directory string, capacity int64, now time.Time) (*Store, error) {
	if err := checkDirectory(directory); err != nil {
		return nil, err
	}
	s := &Store{directory: directory, lock: flock.New(filepath.Join(directory, markerName)), elements: map[block.Hash]*list.Element{}}
	if isLocked, err := s.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	} else if !isLocked {
		return nil, fmt.Errorf("another cache is using data directory %s", directory)
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(directory, incomingName)), s.loadEntries(now)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.SetCapacity(capacity)
	return s, nil
}

// checkDirectory creates directory, and refuses one with other data, because a store deletes files.
func checkDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	children, err := os.ReadDir(directory)
	if err != nil || slices.ContainsFunc(children, func(child fs.DirEntry) bool { return child.Name() == markerName }) {
		return err
	}
	for _, child := range children {
		if child.Name() != "lost+found" {
			return fmt.Errorf("data directory %s contains %q and no file %s; use an empty directory", directory, child.Name(), markerName)
		}
	}
	return nil
}

func (s *Store) loadEntries(now time.Time) error {
	var entries []*entry
	err := filepath.WalkDir(filepath.Join(s.directory, blocksName), func(path string, child fs.DirEntry, err error) error {
		if err != nil || child.IsDir() {
			return err
		}
		info, err := child.Info()
		if err != nil {
			return err
		}
		ref := block.Ref{Size: uint32(info.Size())}
		if ref.Hash.UnmarshalText([]byte(child.Name())) != nil || path != s.getPath(ref) || ref.Validate() != nil {
			return os.Remove(path) // A power loss leaves empty files.
		}
		unixNano := min(info.ModTime().UnixNano(), now.UnixNano())
		entries = append(entries, &entry{ref: ref, grantUnixNano: unixNano, fileUnixNano: unixNano})
		return nil
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	slices.SortFunc(entries, func(left, right *entry) int { return cmp.Compare(left.grantUnixNano, right.grantUnixNano) })
	for _, loaded := range entries {
		s.elements[loaded.ref.Hash] = s.entries.PushBack(loaded)
		s.usedBytes += getAllocatedSize(loaded.ref)
	}
	return nil
}

// Close releases the directory's lock.
func (s *Store) Close() error { return s.lock.Close() }

func (s *Store) getPath(ref block.Ref) string {
	name := ref.Hash.String()
	return filepath.Join(s.directory, blocksName, name[:2], name)
}

// GetUsage returns the number of blocks and the bytes that they occupy.
func (s *Store) GetUsage() (blockCount int, usedBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.elements), s.usedBytes
}

// HasBlock reports whether ref is stored.
func (s *Store) HasBlock(ref block.Ref) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.elements[ref.Hash] != nil
}

// RecordGrant reports whether ref is stored, and restarts its retention.
func (s *Store) RecordGrant(ref block.Ref, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element := s.elements[ref.Hash]
	if element != nil {
		element.Value.(*entry).grantUnixNano = now.UnixNano()
		s.entries.MoveToBack(element)
	}
	return element != nil
}

// OpenBlock returns the file of ref, which stays readable after an eviction. It discards a block that is unreadable or has another size.
func (s *Store) OpenBlock(ref block.Ref) (*os.File, error) {
	file, err := os.Open(s.getPath(ref))
	if err == nil {
		var info fs.FileInfo
		if info, err = file.Stat(); err == nil && info.Size() == int64(ref.Size) {
			s.saveGrantTime(ref)
			return file, nil
		} else if err == nil {
			err = fmt.Errorf("file %s has %d bytes, expected %d", file.Name(), info.Size(), ref.Size)
		}
		file.Close()
	}
	s.Discard(ref)
	return nil, err
}

func (s *Store) saveGrantTime(ref block.Ref) {
	var grantTime time.Time
	s.mutex.Lock()
	if element := s.elements[ref.Hash]; element != nil {
		if stored := element.Value.(*entry); time.Duration(stored.grantUnixNano-stored.fileUnixNano) >= timePrecision {
			stored.fileUnixNano, grantTime = stored.grantUnixNano, time.Unix(0, stored.grantUnixNano)
		}
	}
	s.mutex.Unlock()
	if !grantTime.IsZero() {
		_ = os.Chtimes(s.getPath(ref), grantTime, grantTime) // After a failure, a restart deletes the block earlier.
	}
}

// Put stores data as ref, after it has evicted the blocks with the oldest grants to make room. The caller serializes the calls for one block.
func (s *Store) Put(ref block.Ref, data []byte, now time.Time) error {
	size := getAllocatedSize(ref)
	if size > s.capacity.Load() {
		return fmt.Errorf("block has %d bytes, and the cache's size is %d", ref.Size, s.capacity.Load())
	}
	s.Discard(ref)
	s.mutex.Lock()
	s.usedBytes += size
	s.mutex.Unlock()
	var err error
	if !s.evictWhile(func(*entry) bool { return s.isOverLimitLocked() }) {
		err = fmt.Errorf("concurrent writes fill the cache's size of %d bytes", s.capacity.Load())
	} else if err = s.writeFile(ref, data); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		// The filesystem has less room than capacity. Without this eviction, the cache would keep its oldest blocks.
		neededBytes := 2 * size
		s.evictWhile(func(oldest *entry) bool {
			isNeeded := neededBytes > 0 && oldest != nil
			if isNeeded {
				neededBytes -= getAllocatedSize(oldest.ref)
			}
			return isNeeded
		})
		err = s.writeFile(ref, data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.usedBytes -= size
		return err
	}
	if concurrent := s.elements[ref.Hash]; concurrent != nil { // It claimed another size for the same ID.
		s.usedBytes -= getAllocatedSize(s.entries.Remove(concurrent).(*entry).ref)
	}
	s.elements[ref.Hash] = s.entries.PushBack(&entry{ref: ref, grantUnixNano: now.UnixNano(), fileUnixNano: now.UnixNano()})
	return nil
}

func (s *Store) writeFile(ref block.Ref, data []byte) error {
	path := s.getPath(ref)
	temporaryPath := filepath.Join(s.directory, incomingName, filepath.Base(path))
	err := retryWithDirectory(temporaryPath, func() error { return os.WriteFile(temporaryPath, data, 0o600) })
	if err == nil {
		err = retryWithDirectory(path, func() error { return os.Rename(temporaryPath, path) })
	}
	if err != nil {
		_ = os.Remove(temporaryPath) // Open removes what remains.
	}
	return err
}

// retryWithDirectory calls create again after it has made the missing parent of path.
func retryWithDirectory(path string, create func() error) error {
	if err := create(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return create()
}

// Discard deletes ref, and reports whether it was stored.
func (s *Store) Discard(ref block.Ref) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	element := s.elements[ref.Hash]
	if element != nil {
		s.removeLocked(element)
	}
	return element != nil
}

// DeleteUnused deletes the blocks whose last grant precedes cutoff.
func (s *Store) DeleteUnused(cutoff time.Time) {
	s.evictWhile(func(oldest *entry) bool { return oldest != nil && oldest.grantUnixNano < cutoff.UnixNano() })
}

func (s *Store) isOverLimitLocked() bool {
	return s.usedBytes > s.capacity.Load() || len(s.elements) > maxBlockCount
}

// evictWhile deletes the oldest block until shouldEvict, which runs under the mutex, returns false.
// oldest is nil in an empty store. The result is false if shouldEvict asked for more than was stored.
func (s *Store) evictWhile(shouldEvict func(oldest *entry) bool) bool {
	for {
		s.mutex.Lock()
		var oldest *entry
		element := s.entries.Front()
		if element != nil {
			oldest = element.Value.(*entry)
		}
		isRequested := shouldEvict(oldest)
		if isRequested && oldest != nil {
			s.removeLocked(element)
		}
		s.mutex.Unlock()
		if !isRequested || oldest == nil {
			return !isRequested
		}
	}
}

// removeLocked unlinks the file under the mutex, so that it cannot unlink the file of a later Put, and usedBytes never understates the disk.
func (s *Store) removeLocked(element *list.Element) {
	ref := s.entries.Remove(element).(*entry).ref
	delete(s.elements, ref.Hash)
	s.usedBytes -= getAllocatedSize(ref)
	_ = os.Remove(s.getPath(ref)) // Open indexes a file that remains.
}
