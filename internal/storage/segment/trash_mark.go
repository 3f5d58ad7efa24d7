package segment

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

const trashMarkPrefix = "trash+"

var errTrashMarked = errors.New("the trash mark must be changed before a block is restored")

// trashMark is a file without which Open restores all the trash. It holds a log; see trash_log.go. Before cluster version 4,
// or without space for a log, it is empty, and exists only while no block has left the trash since the last flush of the index.
type trashMark struct {
	// mutex guards name, loggedCount and the file. Trash holds it too, so that the log has the order of the changes.
	mutex sync.Mutex
	// name identifies the history in which the trashed blocks have no references.
	name string
	// mayExist is set before the file is created, and cleared once its removal is durable.
	mayExist atomic.Bool
	// restorationCount is raised under the index's mutex, before mayExist is read.
	restorationCount atomic.Uint64

	// loaded is the log that Open has read and not yet applied.
	loaded *loggedTrash
	// loggedCount is the number of entries in the file, or 0 unless it is a log that can be continued.
	loggedCount int64
	unwritten   trashEntryQueue
	// loggedRestoration is the block whose restoration is durable and is about to change the index.
	loggedRestoration atomic.Pointer[block.Hash]
}

func formatTrashMarkName(historyID string) string {
	digest := block.Sum([]byte(historyID))
	return fmt.Sprintf("%s%x", trashMarkPrefix, digest[:16])
}

func (s *Store) getTrashMarkPath() string {
	return s.options.FS.PathJoin(s.options.Directory, s.trashMark.name)
}

// loadTrashMark precedes every flush of the index.
func (s *Store) loadTrashMark() error {
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, trashMarkPrefix) })
	if len(names) == 1 {
		s.trashMark.name = names[0]
		s.trashMark.mayExist.Store(true)
		if s.trashMark.loaded, err = readTrashLog(s.options.FS, s.getTrashMarkPath()); err != nil {
			s.options.Logger.Warn("the trash log is unreadable, so the next GC cycle trashes its blocks again", "error", err)
			return errors.Join(s.removeTrashMarkLocked(), s.restoreAllTrash())
		}
		if s.trashMark.loaded != nil || s.index.GetTotals().Trashed.BlockCount > 0 {
			return nil
		}
		return s.removeTrashMarkLocked() // It may belong to an index that only a later Open can load.
	}
	for _, name := range names {
		if err := s.removeMarkFile(name); err != nil {
			return err
		}
	}
	s.trashMark.name = formatTrashMarkName("")
	// A process may have ended between the removal of the mark and its fsync.
	s.trashMark.mayExist.Store(s.index.GetTotals().Trashed.BlockCount > 0)
	return s.restoreAllTrash()
}

// saveTrashMark follows a flush that began after restorationCount was read.
func (s *Store) saveTrashMark(restorationCount uint64) {
	// Flushes must continue while SetHistory restores the trash.
	if s.trashMark.loaded != nil || !s.trashMark.mutex.TryLock() {
		return
	}
	defer s.trashMark.mutex.Unlock()
	if s.index.GetTotals().Trashed.BlockCount == 0 {
		_ = s.removeTrashMarkLocked() // Otherwise the next Open removes it.
		return
	}
	if (s.trashMark.loggedCount > 0 || s.options.AllowsTrashLog != nil && s.options.AllowsTrashLog()) && s.saveTrashLogLocked() == nil {
		return
	}
	s.trashMark.unwritten.takeEntries()
	if s.trashMark.mayExist.Store(true); s.trashMark.restorationCount.Load() != restorationCount {
		return
	}
	if _, err := s.options.FS.Stat(s.getTrashMarkPath()); err != nil {
		// The next flush repeats what fails.
		_ = errors.Join(s.createMarkFile(s.trashMark.name), atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory))
	}
}

func (s *Store) removeTrashMarkLocked() error {
	s.trashMark.loggedCount = 0
	s.trashMark.unwritten.takeEntries()
	if !s.trashMark.mayExist.Load() {
		return nil
	}
	err := errors.Join(s.removeMarkFile(s.trashMark.name), atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory))
	s.trashMark.mayExist.Store(err != nil)
	return err
}

// admitRestoration runs inside a visit, and reports whether the block may leave the trash now.
func (s *Store) admitRestoration(hash block.Hash) bool {
	s.trashMark.restorationCount.Add(1)
	if logged := s.trashMark.loggedRestoration.Load(); logged != nil && *logged == hash {
		return true
	}
	if s.trashMark.mayExist.Load() {
		return false
	}
	s.hasUnsyncedRemovals.Store(true)
	wait.SendSignal(s.quarantineSignal) // The flush renews the mark.
	return true
}

// updateForRestoration is index.Update for a change that may restore a block. It first logs that, or removes the mark.
func (s *Store) updateForRestoration(hash block.Hash, change func(*index.Entry)) error {
	s.trashMark.mutex.Lock()
	defer s.trashMark.mutex.Unlock()
	if s.trashMark.loggedCount > 0 && s.appendTrashEntriesLocked(trashEntry{kind: entryRestored, hash: hash}) == nil {
		s.trashMark.loggedRestoration.Store(&hash)
		defer s.trashMark.loggedRestoration.Store(nil)
	} else if err := s.removeTrashMarkLocked(); err != nil {
		return err
	}
	return s.index.Update(hash, change)
}

// SetHistory restores the blocks that were trashed under another historyID, also by earlier processes.
// Restored or recovered metadata may reference them. It must precede Trash and EmptyTrash.
func (s *Store) SetHistory(historyID string) error {
	s.trashMark.mutex.Lock()
	defer s.trashMark.mutex.Unlock()
	name := formatTrashMarkName(historyID)
	if name == s.trashMark.name {
		return nil
	}
	if err := s.removeTrashMarkLocked(); err != nil {
		return err
	}
	s.trashMark.name = name
	return s.restoreAllTrash()
}

// RestoreTrash makes every trashed block live.
func (s *Store) RestoreTrash() error {
	s.trashMark.mutex.Lock()
	defer s.trashMark.mutex.Unlock()
	if err := s.removeTrashMarkLocked(); err != nil {
		return err
	}
	return s.restoreAllTrash()
}

func (s *Store) restoreAllTrash() error {
	restoreEntry := func(found *index.Entry) {
		s.trashMark.restorationCount.Add(1)
		found.Flags, found.TrashTime = found.Flags&^index.FlagTrashed, 0
	}
	return s.scanTrash(func(listed *index.Entry) { s.visitEntry(listed.Hash, restoreEntry) })
}

func (s *Store) scanTrash(visit func(*index.Entry)) error {
	for _, partition := range s.index.ListPartitionsWithTrash() {
		if err := s.index.Scan(s.GetRange(partition), func(listed *index.Entry) bool {
			if listed.HasAnyFlag(index.FlagTrashed) {
				visit(listed)
			}
			return true
		}); err != nil {
			return err
		}
	}
	return s.index.GetError()
}
