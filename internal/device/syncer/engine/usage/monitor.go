// Package usage finds the files that applications have open, locked or mapped.
// No entry is replaced, moved or removed for a remote change while it reports that entry as in use.
package usage

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// ErrLockContended keeps this device's lock file on disk while the server has another device's.
var ErrLockContended = fmt.Errorf("%w here and on another device", staging.ErrInUse)

// Config holds the dependencies of a Monitor.
type Config struct {
	Trees        *tree.Tree
	State        *statedb.State
	Scanner      *scanner.Scanner
	Transfers    *transfer.Manager
	Retained     *retention.Store
	Accesses     interface{ RecordUse(node *tree.Node) }
	Volumes      *volumes.Table
	Filesystem   localfs.Filesystem
	Now          func() time.Time
	Delays       saves.Delays
	RemovalDelay time.Duration
	Inbox        inbox.ScanRequester
	Queue        interface {
		GetReason(node *tree.Node) string
		HasDelay(node *tree.Node, class workqueue.DelayClass) bool
	}
}

// Monitor knows which files applications have open, locked or mapped.
type Monitor struct {
	Config
	// descriptorChecks caches the search for a read-write descriptor, which is slow.
	descriptorChecks map[*tree.Node]descriptorCheck
	lastUses         map[*tree.Node]usage // See CheckUnused.
	// lockAbsenceTimes holds when the lock file of a stale editor was first found absent, by its identity.
	lockAbsenceTimes map[uint64]time.Time
	// linkPollTime and contentCheckTime are when PollLinkedFiles and CheckVolumeContents next do their work.
	linkPollTime, contentCheckTime time.Time
}

// NewMonitor returns a Monitor that tracks no node yet.
func NewMonitor(config Config) *Monitor {
	return &Monitor{Config: config, descriptorChecks: map[*tree.Node]descriptorCheck{}, lastUses: map[*tree.Node]usage{}, lockAbsenceTimes: map[uint64]time.Time{}}
}

// CheckUnused returns staging.ErrInUse while an application uses root or a file beneath it, and for
// RemovalDelay afterwards, because some applications close a document in order to save it.
func (u *Monitor) CheckUnused(root *tree.Node) error {
	user, err := u.FindUsage(root)
	// A single observation may be a brief read, such as this client's own reuse of a block.
	if err != nil && u.Queue.HasDelay(root, workqueue.DelayInUse) {
		u.lastUses[root] = usage{user, u.Now()}
		u.Accesses.RecordUse(user)
	} else if err == nil && u.Now().Sub(u.lastUses[root].time) < u.RemovalDelay {
		err = fmt.Errorf("%w until a moment ago", staging.ErrInUse)
	} else if err == nil && u.findHiddenWrites(slices.Values(u.Trees.ListSubtree(tree.Local, root))) {
		err = localfs.ErrChanged
	}
	return err
}

// ForgetNode takes a node that is in sync.
func (u *Monitor) ForgetNode(node *tree.Node) { delete(u.lastUses, node) }

// usage is the last observation that an application uses node.
type usage struct {
	node *tree.Node
	time time.Time
}

// FindUsage returns an entry of the subtree root that is in use, with the reason.
func (u *Monitor) FindUsage(root *tree.Node) (*tree.Node, error) {
	// While the same file stays in use, a retry does not visit the rest of the subtree.
	if last := u.lastUses[root].node; last != nil && last != root && last.IsBeneath(root) {
		if err := u.checkEntryUnused(last, u.findLockFile); err != nil {
			return last, fmt.Errorf("%q is %w", last.Local.Name, err)
		}
	}
	if err := u.checkEntryUnused(root, u.findLockFile); err != nil || !root.IsDirectory() {
		return root, err
	}
	for _, directory := range u.Trees.ListSubtree(tree.Local, root) {
		if !directory.IsDirectory() {
			continue
		}
		// One listing replaces several lookups for each file, unless it has a name that may be a lock file.
		findLock, path := func(tree.Location) (localfs.Info, bool) { return localfs.Info{}, false }, directory.GetPath(tree.Local)
		entries, _ := u.Filesystem.ReadDirectory(path) // The operation that follows reports an error.
		for _, entry := range entries {
			if names.IsRepositoryLock(path + "/" + entry.Name) {
				return directory, fmt.Errorf("%w, according to the lock file %q", staging.ErrInUse, entry.Name)
			} else if names.MayBeLock(entry.Name) {
				findLock = u.findLockFile
			}
		}
		for _, child := range u.Trees.ListChildren(tree.Local, directory) {
			err := u.checkEntryUnused(child, findLock)
			if err == nil && u.isBeingProduced(child) {
				err = fmt.Errorf("%w, which wrote it a moment ago", staging.ErrInUse)
			}
			if err != nil {
				return child, fmt.Errorf("%q is %w", child.Local.Name, err)
			}
		}
	}
	return nil, nil
}

func (u *Monitor) checkEntryUnused(node *tree.Node, findLock func(tree.Location) (localfs.Info, bool)) error {
	if node.Kind == localfs.KindFile && (node.HasFlag(tree.HashedWhileOpen) || u.Filesystem.IsOpen(node.GetPath(tree.Local), localfs.OpenForReading)) {
		return staging.ErrInUse
	}
	if lock, isLocked := findLock(node.Local.Location); isLocked {
		return fmt.Errorf("%w, according to the lock file %q", staging.ErrInUse, lock.Name)
	}
	return u.checkOmittedLogs(node)
}

// isBeingProduced reports whether node was written here within RemovalDelay. A program that
// renders a sequence of files, or reopens its output, has none of them open in between.
func (u *Monitor) isBeingProduced(node *tree.Node) bool {
	isWrittenHere := node.Local.DiffersFrom(node.Synced) || node.HasFlag(tree.AuthoredHere)
	return node.Kind == localfs.KindFile && isWrittenHere && u.Now().Sub(time.Unix(0, node.Local.ModifiedTime)).Abs() < u.RemovalDelay
}

// IsLockFile reports whether the local file of node marks a sibling document as open. In an import, every file is data.
func (u *Monitor) IsLockFile(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.Local != nil &&
		names.IsLockFile(node.Local.Name, node.Local.Size, func(name string) bool {
			return u.Trees.IsOccupied(tree.Local, tree.Location{Parent: node.Local.Parent, Name: name})
		})
}

// IsContendedLock reports whether node waits with ErrLockContended. It then holds no data to sync.
func (u *Monitor) IsContendedLock(node *tree.Node) bool {
	return u.Queue.GetReason(node) == ErrLockContended.Error() && !node.NeedsHash() && node.Local != nil && node.Remote != nil
}

// findLockFile returns the file by which an application on this device marks the document at location as open.
func (u *Monitor) findLockFile(location tree.Location) (lock localfs.Info, isFound bool) {
	directory := location.Parent.GetPath(tree.Local)
	lockNames := names.ListLockNames(location.Name)
	if isLockName := names.GetLockMatcher(location.Name); isLockName != nil {
		siblings, _ := u.Filesystem.ReadDirectory(directory) // The replacement that follows reports an error.
		for _, sibling := range siblings {
			if isLockName(sibling.Name) {
				lockNames = append(lockNames, sibling.Name)
			}
		}
	}
	for _, name := range lockNames {
		node := u.Trees.FindChild(tree.Local, tree.Location{Parent: location.Parent, Name: name})
		if isDownloaded := node != nil && node.Local == node.Synced && !node.HasFlag(tree.AuthoredHere); isDownloaded {
			continue
		}
		if info, err := u.Filesystem.Stat(localfs.JoinPath(directory, name)); err == nil {
			return info, true
		}
	}
	return localfs.Info{}, false
}

// A connection finds its log by path, and applies it to whichever database is there.

// checkOmittedLogs returns staging.ErrInUse if node is a database with transactions in a log that is not synced. A finished rollback journal starts with zeros.
func (u *Monitor) checkOmittedLogs(node *tree.Node) error {
	for _, name := range companions.ListCompanionNames(node.Local.Name) {
		location := tree.Location{Parent: node.Local.Parent, Name: name}
		if u.Scanner.HasOmittedEntry(location.Parent, name) && u.Volumes.ReadDatabaseHeader(location) != (names.DatabaseHeader{}) && u.Volumes.IsLocalDatabase(node) {
			return fmt.Errorf("%w, according to its unsynced log %q; open and close the database", staging.ErrInUse, name)
		}
	}
	return nil
}

// CheckDisplaceable is CheckUnused for a subtree that is about to be replaced or removed.
func (u *Monitor) CheckDisplaceable(root *tree.Node) error {
	if err := u.CheckUnused(root); err != nil {
		return err
	}
	return u.checkRetentionCapacity(root)
}

// checkRetentionCapacity returns an error if a file of the subtree root would stay retained on a volume that has reached its bound.
func (u *Monitor) checkRetentionCapacity(root *tree.Node) error {
	err := u.Retained.CheckCapacity(u.Volumes.GetVolumePath(root.Local.Parent))
	if err == nil {
		return nil
	}
	for _, member := range u.Trees.ListSubtree(tree.Local, root) {
		if member.Kind == localfs.KindFile && !u.Filesystem.IsKnownClosed(member.GetPath(tree.Local)) {
			return err
		}
	}
	return nil
}
