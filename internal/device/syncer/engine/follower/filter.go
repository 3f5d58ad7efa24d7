package follower

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/listings"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The remote tree holds part of the namespace: what is beneath Config.RootID, except in unlisted directories.
// An entry that has a node is followed wherever it moves beneath the root, and counts as deleted when it leaves the root.
// Any other entry counts as created when it enters a listed directory. If it is a directory, it arrives unlisted.

func (f *Follower) isInRemoteTree(fileID api.FileID) bool {
	node := f.Trees.FindByFileID(fileID)
	return node != nil && node.Remote != nil
}

func isPlacement(change api.Change) bool {
	return change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate || change.Op == api.ChangeMkdir || change.Op == api.ChangeMove
}

// convertChange returns change as the remote tree sees it. Its Op is empty if it has no effect there. destinations is the result of listDestinations.
func (f *Follower) convertChange(change api.Change, destinations map[api.FileID]bool) (api.Change, error) {
	isRoot, parent := change.FileID == f.RootID, f.Trees.FindByFileID(change.ParentID)
	isFollowed := f.Trees.FindByFileID(change.FileID) != nil || destinations[change.FileID]
	switch {
	case f.RootID == 0 && !f.Listings.IsPartial(), change.Op == api.ChangeLock, change.Op == api.ChangeUnlock, change.Op == api.ChangeBreakLock:
	case isRoot && change.Op == api.ChangeMkdir:
		return change, fmt.Errorf("the synced directory was deleted and restored: %w", errInconsistentJournal)
	case isPlacement(change) && !isRoot && f.isInRemoteTree(change.ParentID) && (isFollowed || !parent.HasFlag(tree.Unlisted)):
		change.Path = tree.Location{Parent: parent, Name: path.Base(change.Path)}.GetPath(tree.Remote)
	case isPlacement(change) && !isRoot && f.isInRemoteTree(change.FileID):
		if f.RootID == 0 {
			return change, newInconsistencyError(api.FileInfo{FileState: change.FileState})
		}
		change.Op = api.ChangeDelete
	case isRoot || !f.isInRemoteTree(change.FileID):
		if change.Kind == api.KindDirectory && change.Op != api.ChangeMkdir {
			f.isRootVerified = false // It may be an ancestor.
		}
		change.Op = ""
	}
	return change, nil
}

// listDestinations adds to the remote tree, as of the cursor, the directories into which entry puts a followed entry.
// It returns their file IDs, with those that entry itself creates.
func (f *Follower) listDestinations(ctx context.Context, entry api.JournalEntry) (map[api.FileID]bool, error) {
	if !f.Listings.IsPartial() {
		return nil, nil
	}
	destinations, isCreated := map[api.FileID]bool{}, map[api.FileID]bool{}
	for _, change := range entry.Changes {
		if change.Op == api.ChangeMkdir {
			isCreated[change.FileID] = true
		}
	}
	for count := -1; count < len(destinations); { // A destination, and each entry that is listed on the way, may be moved by entry too.
		count = len(destinations)
		for _, change := range entry.Changes {
			isFollowed := f.Trees.FindByFileID(change.FileID) != nil || destinations[change.FileID]
			if !isPlacement(change) || !isFollowed || change.FileID == f.RootID || f.isInRemoteTree(change.ParentID) || destinations[change.ParentID] {
				continue
			}
			if destinations[change.ParentID] = true; !isCreated[change.ParentID] {
				if err := f.listAncestors(ctx, change.ParentID); err != nil {
					return nil, err
				}
			}
		}
	}
	return destinations, nil
}

// rescueMovedDirectories lists the directories that were moved here and that entry deletes. It reports whether entry must wait for their installation.
func (f *Follower) rescueMovedDirectories(ctx context.Context, entry api.JournalEntry) (isWaiting bool, err error) {
	if f.Listings.IsRescuing() {
		return true, nil
	}
	var nodes []*tree.Node
	for _, change := range entry.Changes {
		if change.Op != api.ChangeDelete || !f.isInRemoteTree(change.FileID) {
			continue
		}
		deleted := f.Trees.FindByFileID(change.FileID)
		// A request of this step may have blocked for a whole outage, during which the directory was moved.
		if f.Listings.IsOnDemand && deleted.IsDirectory() && f.postponedSeq != entry.Seq && f.Inbox.HasChanges() {
			f.postponedSeq = entry.Seq
			return true, errScanPending
		}
		for _, node := range f.Listings.ListMovedSubtrees(deleted) {
			if node.HasFlag(tree.Unlisted) {
				if err := f.listDirectories(ctx, []listings.Query{{Directory: node, Depth: listings.Subtree}}); err != nil {
					return false, err
				}
			}
		}
		nodes = append(nodes, f.Listings.ListMovedSubtrees(deleted)...)
	}
	return len(nodes) > 0 && f.Listings.StartRescue(nodes), nil
}

// listAncestors adds the directory fileID to the remote tree, if it is beneath the root at the cursor.
func (f *Follower) listAncestors(ctx context.Context, fileID api.FileID) error {
	var root api.FileInfo
	destination, err := f.Session.StatAtCursor(ctx, fileID)
	if err == nil && f.RootID != 0 {
		root, err = f.Session.StatAtCursor(ctx, f.RootID)
		root.Path += "/"
	}
	if err != nil && !remote.IsGone(err) {
		return err
	}
	relativePath, isInside := strings.CutPrefix(destination.Path, root.Path)
	node := f.Trees.Root()
	for name := range strings.SplitSeq(relativePath, "/") {
		if err != nil || !isInside || node == nil {
			break
		}
		location := tree.Location{Parent: node, Name: name}
		if node.HasFlag(tree.Unlisted) && f.Trees.FindChild(tree.Remote, location) == nil {
			if err := f.listDirectories(ctx, []listings.Query{{Directory: node, Depth: listings.Children}}); err != nil {
				return err
			}
		}
		node = f.Trees.FindChild(tree.Remote, location)
	}
	if f.isInRemoteTree(fileID) {
		return nil
	}
	return f.Session.VerifyHistory(ctx) // The result of a stat does not name its history.
}

// rewindFilter passes on the part of a depth-first listing that the remote tree keeps: each entry
// that has a node, with its ancestors, and the children of the listed directories. Its memory does not grow with the rest.
type rewindFilter struct {
	follower *Follower
	rewind   *fork.Rewind
	// ancestors leads from the root to the last directory.
	ancestors []filteredDirectory
	// isListed has a key for each directory that was passed on.
	isListed map[api.FileID]bool
}

type filteredDirectory struct {
	file       api.FileInfo
	isPassedOn bool
}

func (f *Follower) newRewindFilter(rewind *fork.Rewind) *rewindFilter {
	root := filteredDirectory{api.FileInfo{FileState: api.FileState{FileID: cmp.Or(f.RootID, api.RootID)}}, true}
	rewind.IsPartial = f.Listings.IsPartial()
	return &rewindFilter{follower: f, rewind: rewind, ancestors: []filteredDirectory{root}, isListed: map[api.FileID]bool{root.file.FileID: true}}
}

func (r *rewindFilter) addFile(file api.FileInfo) error {
	for len(r.ancestors) > 0 && r.ancestors[len(r.ancestors)-1].file.FileID != file.ParentID {
		r.ancestors = r.ancestors[:len(r.ancestors)-1]
	}
	if len(r.ancestors) == 0 {
		return newInconsistencyError(file)
	}
	r.ancestors = append(r.ancestors, filteredDirectory{file: file})
	node := r.follower.Trees.FindByFileID(file.FileID)
	if node == nil && !r.isListed[file.ParentID] {
		return nil
	}
	for index, ancestor := range r.ancestors {
		if ancestor.isPassedOn {
			continue
		}
		if listed, isValid := r.follower.convertListedFile(ancestor.file); !isValid || !r.rewind.AddEntry(listed) {
			return newInconsistencyError(ancestor.file)
		}
		if r.ancestors[index].isPassedOn = true; ancestor.file.Kind == api.KindDirectory {
			r.isListed[ancestor.file.FileID] = false
		}
	}
	switch {
	case file.Kind != api.KindDirectory:
	case node != nil:
		r.isListed[file.FileID] = !node.HasFlag(tree.Unlisted)
	default: // The children of a directory whose deletion is lost are lost deletions too.
		r.isListed[file.FileID] = !r.rewind.IsPartial || r.follower.Database.HasLeftLocation(file.FileID, file.ParentID, path.Base(file.Path))
	}
	return nil
}

// markDirectories follows Rewind.Apply.
func (r *rewindFilter) markDirectories() {
	for node := range r.follower.Trees.All() {
		if isListed, isPassedOn := r.isListed[node.FileID]; isPassedOn && !isListed && node.Remote != nil {
			r.follower.Listings.MarkUnlisted(node)
		}
	}
	r.follower.Listings.RequestSweep()
}
