package engine

import (
	"fmt"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/names"
	"github.com/tessera-drive/tessera/internal/syncer/staging"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// checkUnused returns staging.ErrInUse while an application has the file open, and for
// RemovalDelay afterwards, because some applications close a document in order to save it.
func (e *Engine) checkUnused(node *tree.Node) (err error) {
	if e.config.Filesystem.IsOpen(node.GetPath(tree.Local), localfs.OpenForReading) {
		err = staging.ErrInUse
	} else if lock, isLocked := e.findLockFile(node.Local.Location); isLocked {
		err = fmt.Errorf("%w, according to the lock file %q", staging.ErrInUse, lock.Name)
	}
	// A single observation may be a brief read, such as this client's own reuse of a block.
	if previous := e.queue.delays[node]; err != nil && previous != nil && previous.class == delayInUse {
		e.jobs.lastUseTimes[node] = e.config.Now()
	} else if err == nil && e.config.Now().Sub(e.jobs.lastUseTimes[node]) < e.config.RemovalDelay {
		err = fmt.Errorf("%w until a moment ago", staging.ErrInUse)
	}
	return err
}

// findLockFile returns the file by which an application on this device marks the document at location as open.
func (e *Engine) findLockFile(location tree.Location) (lock localfs.Info, isFound bool) {
	directory := location.Parent.GetPath(tree.Local)
	lockNames := names.ListLockNames(location.Name)
	if isLockName := names.GetLockMatcher(location.Name); isLockName != nil {
		siblings, _ := e.config.Filesystem.ReadDirectory(directory) // The replacement that follows reports an error.
		for _, sibling := range siblings {
			if isLockName(sibling.Name) {
				lockNames = append(lockNames, sibling.Name)
			}
		}
	}
	for _, name := range lockNames {
		node := e.trees.FindChild(tree.Local, tree.Location{Parent: location.Parent, Name: name})
		if isDownloaded := node != nil && node.Local == node.Synced && !node.HasFlag(tree.AuthoredHere); isDownloaded {
			continue
		}
		if info, err := e.config.Filesystem.Stat(localfs.JoinPath(directory, name)); err == nil {
			return info, true
		}
	}
	return localfs.Info{}, false
}

// rememberStaleEditor records the lock file, if any, of the application whose save of node has just lost a conflict.
func (e *Engine) rememberStaleEditor(node *tree.Node) {
	if lock, isLocked := e.findLockFile(node.Local.Location); isLocked {
		e.conflicts.staleLocks[node] = lock.Identity
	}
}

// isSavedByStaleEditor reports whether that application still has the document open.
// Its next save is then based on the losing version, whatever was on disk in between.
func (e *Engine) isSavedByStaleEditor(node *tree.Node) bool {
	identity, isRemembered := e.conflicts.staleLocks[node]
	if !isRemembered {
		return false
	}
	if lock, isLocked := e.findLockFile(node.Local.Location); !isLocked || lock.Identity != identity {
		delete(e.conflicts.staleLocks, node)
		return false
	}
	return node.Remote != nil && !node.Local.HasSameData(node.Remote.Content) && e.findOwnCopy(node) != nil
}
