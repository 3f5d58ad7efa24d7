package follower

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// With Config.RootID, the remote tree holds one directory of the namespace, wherever that is moved.
// An entry that leaves it counts as deleted, and one that enters it as created.

func (f *Follower) isInRemoteTree(fileID api.FileID) bool {
	node := f.Trees.FindByFileID(fileID)
	return node != nil && node.Remote != nil
}

// verifyRoot returns an error while the synced subdirectory is absent from the server. With
// requiresSamePath it must not have moved either, because in another history its ID may mean another directory.
func (f *Follower) verifyRoot(ctx context.Context, requiresSamePath bool) error {
	if f.RootID == 0 {
		return nil
	}
	root, err := f.Session.StatEntry(ctx, f.RootID, "")
	isReplaced := err == nil && requiresSamePath && f.State.RootPath != "" && root.Path != f.State.RootPath
	if api.GetCode(err) == api.CodeNotFound || isReplaced {
		return fmt.Errorf("the synced directory %q is no longer on the server; restore it, or delete .tessera and sync again", f.State.RootPath)
	}
	var ancestorIDs []api.FileID
	for ancestor := root; err == nil && ancestor.ParentID > api.RootID && !slices.Contains(ancestorIDs, ancestor.ParentID); {
		ancestorIDs = append(ancestorIDs, ancestor.ParentID)
		ancestor, err = f.Session.StatEntry(ctx, ancestor.ParentID, "")
	}
	if err == nil {
		f.State.RootPath, f.State.RootAncestorIDs, f.isRootVerified = root.Path, ancestorIDs, true
	}
	return err
}

// checkRootPath returns an error while a directory on RootPath existed at forkSeq, and is no ancestor of the lost root.
// A lost commit has then moved or deleted that directory, and the device that made the commit has yet to repeat it.
func (f *Follower) checkRootPath(ctx context.Context, forkSeq api.Seq) error {
	for entryPath := f.State.RootPath; entryPath != "." && forkSeq != 0; entryPath = path.Dir(entryPath) {
		directory, err := f.Session.StatEntry(ctx, 0, entryPath)
		if err == nil && directory.Kind == api.KindDirectory && !slices.Contains(f.State.RootAncestorIDs, directory.FileID) {
			if err = f.Session.CheckDirectory(ctx, directory.FileID, forkSeq); err == nil {
				return fmt.Errorf("the restored server lacks the synced directory %q, and has an older directory at %q; sync continues once "+
					"that directory is moved away again, or the device that moved it is online", f.State.RootPath, entryPath)
			}
		}
		if err != nil && api.GetCode(err) != api.CodeNotFound {
			return err
		}
	}
	return nil
}

// replaceLostRoot binds the root to the directory at its path if the history of current has never had the synced
// subdirectory. It creates that directory if it is absent, and returns its revision. It returns 0 if the root stays.
func (f *Follower) replaceLostRoot(ctx context.Context, current api.ForkList, forkSeq api.Seq) (api.Seq, error) {
	if f.RootID == 0 || f.State.RootPath == "" || slices.Contains(current.PurgedFileIDs, f.RootID) {
		return 0, nil
	}
	if err := f.Session.CheckHistory(ctx, f.RootID, ""); api.GetCode(err) != api.CodeNotFound {
		return 0, err
	}
	if err := f.checkRootPath(ctx, forkSeq); err != nil {
		return 0, err
	}
	root, err := f.Session.StatEntry(ctx, 0, f.State.RootPath)
	if api.GetCode(err) == api.CodeNotFound {
		if err = f.Commits.CreateRoot(ctx, f.State.RootPath, current.HistoryID); err == nil {
			root, err = f.Session.StatEntry(ctx, 0, f.State.RootPath)
		}
	}
	if err == nil && root.Kind != api.KindDirectory {
		err = fmt.Errorf("its path is a %s", root.Kind)
	}
	if err == nil { // After a crash here, the next start rewinds to the new root.
		err = f.StoreRootID(root.FileID)
	}
	if err != nil {
		return 0, fmt.Errorf("create the synced directory %q, which the restored server lacks: %w", f.State.RootPath, err)
	}
	f.RootID = root.FileID
	f.Trees.SetRootFileID(root.FileID)
	return root.Revision, nil
}

// convertChange returns change as the subdirectory sees it. Its Op is empty if it has no effect there.
func (f *Follower) convertChange(change api.Change) (api.Change, error) {
	isPlacement := change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate || change.Op == api.ChangeMkdir || change.Op == api.ChangeMove
	isRoot := change.FileID == f.RootID
	switch {
	case f.RootID == 0:
	case isRoot && change.Op == api.ChangeMkdir:
		return change, fmt.Errorf("the synced directory was deleted and restored: %w", errInconsistentJournal)
	case isPlacement && !isRoot && f.isInRemoteTree(change.ParentID):
		change.Path = tree.Location{Parent: f.Trees.FindByFileID(change.ParentID), Name: path.Base(change.Path)}.GetPath(tree.Remote)
	case isPlacement && !isRoot && f.isInRemoteTree(change.FileID):
		change.Op = api.ChangeDelete
	case isRoot || !f.isInRemoteTree(change.FileID):
		if change.Kind == api.KindDirectory && change.Op != api.ChangeMkdir {
			f.isRootVerified = false // It may be an ancestor.
		}
		change.Op = ""
	}
	return change, nil
}

// listArrivals returns what is beneath the directories that entry moves into the subdirectory, parents first.
// It runs before any change of entry is applied, so that a failure leaves the trees as they were.
func (f *Follower) listArrivals(ctx context.Context, entry api.JournalEntry) (files []api.FileInfo, err error) {
	if f.RootID == 0 {
		return nil, nil
	}
	hasEntered := map[api.FileID]bool{}
	var hasDeparture, hasArrival bool
	for _, change := range entry.Changes {
		isInside := f.isInRemoteTree(change.ParentID) || hasEntered[change.ParentID]
		if hasEntered[change.FileID] = hasEntered[change.FileID] || isInside; change.Op != api.ChangeMove {
			continue
		}
		if hasDeparture = hasDeparture || !isInside; !isInside || f.isInRemoteTree(change.FileID) && !hasDeparture {
			continue
		}
		if hasArrival = true; change.Kind != api.KindDirectory {
			continue
		}
		for page, err := range f.Session.ListTree(ctx, change.FileID, entry.Seq) {
			if err != nil && api.GetCode(err) != api.CodeNotFound { // A later change of entry may delete it.
				return nil, err
			}
			files = append(files, page.Files...)
		}
	}
	if hasArrival {
		f.Permissions.DiscardLocks() // It omits the locks outside the subdirectory.
	}
	return files, f.Permissions.ListServerLocks(ctx)
}

// applyArrivals takes the result of listArrivals, once the changes of its entry are applied.
func (f *Follower) applyArrivals(files []api.FileInfo) error {
	for _, file := range files {
		if f.isInRemoteTree(file.ParentID) {
			if err := f.applyFileState(file); err != nil {
				return err
			}
		}
	}
	return nil
}
