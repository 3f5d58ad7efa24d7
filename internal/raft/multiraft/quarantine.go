package multiraft

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/raft/pebbleengine"
)

const (
	// damagedSuffix marks the most recent quarantined database or log file, which is kept for inspection.
	damagedSuffix = ".damaged"
	// A file counts as damaged once its read error has ended this many consecutive openings of the
	// storage, which takes at least 7 s. btrfs and ZFS report a checksum mismatch as such an error.
	maxReadFailureCount = 6
)

// readOperations are the values of fs.PathError.Op for reads of data, an inode or a directory.
var readOperations = []string{"read", "open", "stat", "lstat", "readdirent"}

// damageQuarantine moves damaged storage aside, so that the node rejoins as with an empty or older disk.
type damageQuarantine struct {
	filesystem    vfs.FS
	dataDirectory string
	probeDisk     func() error // May be nil.

	unreadablePath   string
	readFailureCount int
}

// handleFailure receives the error that ended each opening of the storage.
func (q *damageQuarantine) handleFailure(failure error) error {
	path := q.findUnreadablePath(failure)
	if path != q.unreadablePath {
		q.unreadablePath, q.readFailureCount = path, 0
	}
	q.readFailureCount++
	switch {
	case path != "" && q.readFailureCount >= maxReadFailureCount:
		// If every read fails, the data may be intact, and the next quarantine would replace it with an empty copy.
		if q.probeDisk != nil {
			if err := q.probeDisk(); err != nil {
				return err
			}
		}
		return q.quarantinePath(path)
	case errors.Is(failure, pebbleengine.ErrCorrupt):
		return q.quarantinePath(q.getStatePath())
	case errors.Is(failure, syscall.ENOSPC):
		// Only other replicas need the archive, and they can fetch a snapshot instead.
		return q.filesystem.RemoveAll(q.filesystem.PathJoin(q.getStatePath(), ArchiveDirectory))
	}
	return nil
}

// findUnreadablePath returns the log file or the database in which a read failed with EIO, or "".
func (q *damageQuarantine) findUnreadablePath(failure error) string {
	pathError, isPathError := errors.AsType[*fs.PathError](failure)
	switch {
	case !isPathError || !slices.Contains(readOperations, pathError.Op) || !errors.Is(pathError, syscall.EIO):
		return ""
	case q.filesystem.PathJoin(pathError.Path, StateDirectory) == q.getStatePath():
		return "" // the data directory itself
	case q.filesystem.PathDir(pathError.Path) == q.getStatePath() && q.filesystem.PathBase(pathError.Path) != ArchiveDirectory:
		return q.getStatePath()
	}
	return pathError.Path
}

func (q *damageQuarantine) getStatePath() string {
	return q.filesystem.PathJoin(q.dataDirectory, StateDirectory)
}

func (q *damageQuarantine) quarantinePath(path string) error {
	q.readFailureCount = 0
	if err := q.filesystem.RemoveAll(path + damagedSuffix); err != nil {
		return err
	}
	return q.filesystem.Rename(path, path+damagedSuffix)
}
