package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// errLockContended keeps this device's lock file on disk while the server has another device's.
var errLockContended = fmt.Errorf("%w here and on another device", staging.ErrInUse)

// usageMonitor knows which files applications have open, locked or mapped.
type usageMonitor struct {
	*syncedDirectory

	writers  writerState
	lastUses map[*tree.Node]usage // See checkUnused.
	// linkPollTime and contentCheckTime are when pollLinkedFiles and checkVolumeContents next do their work.
	linkPollTime, contentCheckTime time.Time
}

// checkUnused returns staging.ErrInUse while an application uses root or a file beneath it, and for
// RemovalDelay afterwards, because some applications close a document in order to save it.
func (u *usageMonitor) checkUnused(root *tree.Node) error {
	user, err := u.findUsage(root)
	// A single observation may be a brief read, such as this client's own reuse of a block.
	if previous := u.queue.delays[root]; err != nil && previous != nil && previous.class == delayInUse {
		u.lastUses[root] = usage{user, u.config.Now()}
		u.accesses.recordUse(user)
	} else if err == nil && u.config.Now().Sub(u.lastUses[root].time) < u.config.RemovalDelay {
		err = fmt.Errorf("%w until a moment ago", staging.ErrInUse)
	} else if err == nil && u.findHiddenWrites(slices.Values(u.trees.ListSubtree(tree.Local, root))) {
		err = localfs.ErrChanged
	}
	return err
}

// usage is the last observation that an application uses node.
type usage struct {
	node *tree.Node
	time time.Time
}

// findUsage returns an entry of the subtree root that is in use, with the reason.
func (u *usageMonitor) findUsage(root *tree.Node) (*tree.Node, error) {
	// While the same file stays in use, a retry does not visit the rest of the subtree.
	if last := u.lastUses[root].node; last != nil && last != root && last.IsBeneath(root) {
		if err := u.checkEntryUnused(last, u.findLockFile); err != nil {
			return last, fmt.Errorf("%q is %w", last.Local.Name, err)
		}
	}
	if err := u.checkEntryUnused(root, u.findLockFile); err != nil || !root.IsDirectory() {
		return root, err
	}
	for _, directory := range u.trees.ListSubtree(tree.Local, root) {
		if !directory.IsDirectory() {
			continue
		}
		// One listing replaces several lookups for each file, unless it has a name that may be a lock file.
		findLock, path := func(tree.Location) (localfs.Info, bool) { return localfs.Info{}, false }, directory.GetPath(tree.Local)
		entries, _ := u.config.Filesystem.ReadDirectory(path) // The operation that follows reports an error.
		for _, entry := range entries {
			if names.IsRepositoryLock(path + "/" + entry.Name) {
				return directory, fmt.Errorf("%w, according to the lock file %q", staging.ErrInUse, entry.Name)
			} else if names.MayBeLock(entry.Name) {
				findLock = u.findLockFile
			}
		}
		for _, child := range u.trees.ListChildren(tree.Local, directory) {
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

func (u *usageMonitor) checkEntryUnused(node *tree.Node, findLock func(tree.Location) (localfs.Info, bool)) error {
	if node.Kind == localfs.KindFile && (node.HasFlag(tree.HashedWhileOpen) || u.config.Filesystem.IsOpen(node.GetPath(tree.Local), localfs.OpenForReading)) {
		return staging.ErrInUse
	}
	if lock, isLocked := findLock(node.Local.Location); isLocked {
		return fmt.Errorf("%w, according to the lock file %q", staging.ErrInUse, lock.Name)
	}
	return u.checkOmittedLogs(node)
}

// isBeingProduced reports whether node was written here within RemovalDelay. A program that
// renders a sequence of files, or reopens its output, has none of them open in between.
func (u *usageMonitor) isBeingProduced(node *tree.Node) bool {
	isWrittenHere := node.Local.DiffersFrom(node.Synced) || node.HasFlag(tree.AuthoredHere)
	return node.Kind == localfs.KindFile && isWrittenHere && u.config.Now().Sub(time.Unix(0, node.Local.ModifiedTime)).Abs() < u.config.RemovalDelay
}

// isLockFile reports whether the local file of node marks a sibling document as open. In an import, every file is data.
func (u *usageMonitor) isLockFile(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.Local != nil &&
		names.IsLockFile(node.Local.Name, node.Local.Size, func(name string) bool {
			return u.trees.IsOccupied(tree.Local, tree.Location{Parent: node.Local.Parent, Name: name})
		})
}

// isContendedLock reports whether node waits with errLockContended. It then holds no data to sync.
func (u *usageMonitor) isContendedLock(node *tree.Node) bool {
	pending := u.queue.delays[node]
	return pending != nil && pending.reason == errLockContended.Error() && !node.NeedsHash() && node.Local != nil && node.Remote != nil
}

// findLockFile returns the file by which an application on this device marks the document at location as open.
func (u *usageMonitor) findLockFile(location tree.Location) (lock localfs.Info, isFound bool) {
	directory := location.Parent.GetPath(tree.Local)
	lockNames := names.ListLockNames(location.Name)
	if isLockName := names.GetLockMatcher(location.Name); isLockName != nil {
		siblings, _ := u.config.Filesystem.ReadDirectory(directory) // The replacement that follows reports an error.
		for _, sibling := range siblings {
			if isLockName(sibling.Name) {
				lockNames = append(lockNames, sibling.Name)
			}
		}
	}
	for _, name := range lockNames {
		node := u.trees.FindChild(tree.Local, tree.Location{Parent: location.Parent, Name: name})
		if isDownloaded := node != nil && node.Local == node.Synced && !node.HasFlag(tree.AuthoredHere); isDownloaded {
			continue
		}
		if info, err := u.config.Filesystem.Stat(localfs.JoinPath(directory, name)); err == nil {
			return info, true
		}
	}
	return localfs.Info{}, false
}
