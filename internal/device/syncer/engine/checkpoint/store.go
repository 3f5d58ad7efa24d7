// Package checkpoint writes the engine's state. It fsyncs the files and directories
// that the state describes first, so that a power loss never turns a recorded entry into an apparent edit or deletion.
package checkpoint

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/stub"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Config holds the dependencies of a Store.
type Config struct {
	Trees               *tree.Tree
	State               *statedb.State
	Scanner             *scanner.Scanner
	Database            *statedb.Database
	Filesystem          localfs.Filesystem
	Logger              *slog.Logger
	Now                 func() time.Time
	MaxConcurrentFsyncs int
	IsReadOnly          bool
	Inbox               inbox.ScanRequester
	// Stubs is nil unless the directory is an on-demand one.
	Stubs *stub.Filesystem
}

// Store writes the state, after making durable what it records.
type Store struct {
	Config
	durableCursor api.Seq
	// hasNewListing means that the remote tree has grown since the last durable save, without a change of the cursor.
	hasNewListing bool
	// unsyncedDirectories have entries that the engine changed and has not fsynced.
	unsyncedDirectories tree.Set
	// editedDirectories have entries that an application changed, and may not have fsynced.
	editedDirectories  tree.Set
	isDirectorySyncDue bool
}

// NewStore returns a Store that tracks no node yet.
func NewStore(config Config) *Store {
	return &Store{Config: config, unsyncedDirectories: tree.Set{}, editedDirectories: tree.Set{}}
}

// Most applications do not fsync a save. If the state recorded one that a power loss then undid, the
// next scan would take the earlier bytes, or their absence, for an edit. The engine therefore fsyncs it first.

// runFsyncs calls fsync with each index below count. Concurrent calls share the flushes of the volume.
func (s *Store) runFsyncs(count int, fsync func(index int)) {
	var group errgroup.Group
	group.SetLimit(s.MaxConcurrentFsyncs)
	for index := range count {
		if !group.TryGo(func() error { fsync(index); return nil }) {
			fsync(index)
		}
	}
	_ = group.Wait() // No function fails.
}

// syncDirectories returns the result of an fsync of each of directories, which is nil if it has left the local tree.
func (s *Store) syncDirectories(directories []*tree.Node) []error {
	results := make([]error, len(directories))
	s.runFsyncs(len(directories), func(index int) {
		if directories[index].IsInLocalTree() {
			results[index] = s.Filesystem.SyncDirectory(directories[index].GetPath(tree.Local))
		}
	})
	return results
}

// SyncHashedFiles runs in a hash job. It sets Err of each file that it cannot make durable.
func (s *Store) SyncHashedFiles(files []*transfer.File) {
	s.runFsyncs(len(files), func(index int) {
		file := files[index]
		if file.Err != nil {
			return
		}
		var source localfs.File
		if source, file.Err = localfs.OpenExpected(s.Filesystem, file.Path, file.Fingerprint); file.Err != nil {
			return
		}
		defer source.Close()
		if err := source.Sync(); !localfs.IsSyncUnsupported(err) {
			file.Err = err
		}
	})
}

// TrackLocalChange schedules an fsync of the directories in which an application has created, moved or deleted node.
func (s *Store) TrackLocalChange(node *tree.Node) {
	s.isDirectorySyncDue = s.isDirectorySyncDue || node.Local == node.Synced
	if node.Local == node.Synced || node.NeedsHash() { // The end of its hash job schedules it for a file.
		return
	}
	for _, entry := range [...]*tree.Entry{node.Local, node.Synced} {
		if entry != nil {
			s.MarkEdited(entry.Parent)
		}
	}
}

// syncEditedDirectories precedes each write of the state that has a commit, or may call a local entry synced.
func (s *Store) syncEditedDirectories() error {
	if !s.isDirectorySyncDue && s.State.Commit == nil {
		return nil
	}
	s.isDirectorySyncDue = false
	directories := tree.ListSortedNodes(s.editedDirectories)
	for index, err := range s.syncDirectories(directories) {
		if localfs.IsAbsent(err) {
			continue // It is retried at the path where a scan finds it.
		} else if err != nil && !localfs.IsSyncUnsupported(err) {
			return err
		}
		delete(s.editedDirectories, directories[index])
	}
	return nil
}

// SaveState makes the changes to directories durable, and then records them.
func (s *Store) SaveState() error {
	if s.IsReadOnly {
		return nil
	}
	if err := s.syncEditedDirectories(); err != nil {
		return err
	}
	isDurable := len(s.unsyncedDirectories) > 0 || s.State.Commit != nil || !s.IsCursorDurable()
	directories := tree.ListSortedNodes(s.unsyncedDirectories)
	for index, err := range s.syncDirectories(directories) {
		directory := directories[index]
		switch {
		case localfs.IsAbsent(err) && s.State.Commit == nil:
			// The directory has just moved. Nothing is saved until a scan has found it.
			s.Inbox.RequestScan(directory.GetPath(tree.Local), false)
			return nil
		case localfs.IsAbsent(err), localfs.IsSyncUnsupported(err):
			// A directory that cannot be fsynced must not stop the others from syncing.
		case err != nil:
			return err
		}
		delete(s.unsyncedDirectories, directory)
	}
	if isDurable && s.Stubs != nil { // The identities in the state may be aliases.
		if err := s.Stubs.SyncRecords(); err != nil {
			return err
		}
	}
	s.durableCursor, s.hasNewListing = s.State.Cursor, false
	return errors.Join(s.Database.Save(s.State, isDurable), s.Database.GetFailure())
}

// SaveStateDurably is SaveState with an fsync of the state in any case.
func (s *Store) SaveStateDurably() error {
	s.MarkUnsynced(s.Trees.Root())
	return s.SaveState()
}

// MarkUnsynced takes a directory whose entries the engine changes. The next SaveState fsyncs it, and is durable.
func (s *Store) MarkUnsynced(directory *tree.Node) {
	s.unsyncedDirectories[directory] = struct{}{}
}

// MarkEdited takes a directory whose entries an application has changed, and may not have fsynced.
func (s *Store) MarkEdited(directory *tree.Node) {
	s.editedDirectories[directory] = struct{}{}
}

// IsCursorDurable reports whether every applied journal entry and listing is fsynced.
func (s *Store) IsCursorDurable() bool { return s.State.Cursor == s.durableCursor && !s.hasNewListing }

// TrackListing precedes the application of a listing at the cursor.
func (s *Store) TrackListing() { s.hasNewListing = true }

// TransferLocal gives the local entry of source to target, with any fsync that is pending for it.
func (s *Store) TransferLocal(source, target *tree.Node) {
	if s.unsyncedDirectories.Contains(source) {
		s.MarkUnsynced(target)
	}
	s.Scanner.TransferFindings(source, target)
	s.Trees.TransferLocal(source, target, source.Local.Location)
}

// AddNotice logs a message and keeps it for status.
func (s *Store) AddNotice(path, message string) {
	s.Logger.Info("notice", "path", path, "message", message)
	notices := slices.DeleteFunc(s.State.Notices, func(notice status.Notice) bool { return notice.Path == path && notice.Message == message })
	notices = append(notices, status.Notice{Time: s.Now(), Path: path, Message: message})
	s.State.Notices = notices[max(0, len(notices)-status.MaxItemCount):]
}
