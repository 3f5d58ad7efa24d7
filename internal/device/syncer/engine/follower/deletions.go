package follower

import (
	"errors"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// scanTimeout bounds the wait of one journal entry for the scan of a directory that has changed on disk.
const scanTimeout = 5 * time.Second

// removeUnlistedDirectories precedes the application of entry. A directory cannot be listed after its deletion, so a later local move
// would keep it empty. It is therefore removed from the disk first. If a move precedes that, the result is errScanPending, and a rescue follows.
func (f *Follower) removeUnlistedDirectories(entry api.JournalEntry) error {
	if !f.Listings.IsOnDemand {
		return nil
	}
	isPlaced, hasChanged := map[api.FileID]bool{}, false
	for _, change := range entry.Changes {
		isPlaced[change.FileID] = isPlaced[change.FileID] || isPlacement(change)
	}
	var removeSubtree func(node *tree.Node)
	removeSubtree = func(node *tree.Node) {
		if !node.IsDirectory() || node.ID == tree.RootID || isPlaced[node.FileID] || node.IsMoved(tree.Local) {
			return
		}
		children := f.Trees.ListChildren(tree.Remote, node)
		isIncomplete := node.HasFlag(tree.Unlisted) || node.HasFlag(tree.Installing) && len(children) > 0
		if !isIncomplete || node.Local == nil || node.Local != node.Synced || len(f.Trees.ListChildren(tree.Local, node)) > 0 || tree.FindPackage(tree.Local, node) != nil {
			for _, child := range children {
				removeSubtree(child)
			}
		} else if err := f.Disk.DeleteLocal(node); err == nil {
			f.Listings.ForgetRemovedDirectory(node)
		} else if errors.Is(err, localfs.ErrChanged) || localfs.IsAbsent(err) { // The planner reports any other error.
			hasChanged = true
		}
	}
	for _, change := range entry.Changes {
		if change.Op == api.ChangeDelete && f.isInRemoteTree(change.FileID) {
			removeSubtree(f.Trees.FindByFileID(change.FileID))
		}
	}
	if !hasChanged {
		f.scanWaitTime = time.Time{}
		return nil
	} else if f.scanWaitTime.IsZero() {
		f.scanWaitTime = f.Session.Now()
	} else if f.Session.Now().Sub(f.scanWaitTime).Abs() > scanTimeout {
		f.scanWaitTime = time.Time{}
		return nil
	}
	f.Session.RequestJournalRead()
	return errScanPending
}
