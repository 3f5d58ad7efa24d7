package engine

import (
	"context"
	"fmt"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// With Config.RootID, the remote tree holds one directory of the namespace, wherever that is moved.
// An entry that leaves it counts as deleted, and one that enters it as created.

func (f *journalFollower) isInRemoteTree(fileID api.FileID) bool {
	node := f.trees.FindByFileID(fileID)
	return node != nil && node.Remote != nil
}

// verifyRoot returns an error while the synced subdirectory is absent from the server. With
// requiresSamePath it must not have moved either, because in another history its ID may mean another directory.
func (f *journalFollower) verifyRoot(ctx context.Context, requiresSamePath bool) error {
	if f.config.RootID == 0 {
		return nil
	}
	root, err := f.config.Server.Stat(ctx, f.config.Namespace, client.Query{FileID: f.config.RootID})
	isReplaced := err == nil && requiresSamePath && f.state.RootPath != "" && root.Path != f.state.RootPath
	if api.GetCode(err) == api.CodeNotFound || isReplaced {
		return fmt.Errorf("the synced directory %q is no longer on the server; restore it, or delete .tessera and sync again", f.state.RootPath)
	}
	if err == nil {
		f.state.RootPath, f.remote.isRootVerified = root.Path, true
	}
	return err
}

// convertChange returns change as the subdirectory sees it. Its Op is empty if it has no effect there.
func (f *journalFollower) convertChange(change api.Change) (api.Change, error) {
	isPlacement := change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate || change.Op == api.ChangeMkdir || change.Op == api.ChangeMove
	isRoot := change.FileID == f.config.RootID
	switch {
	case f.config.RootID == 0:
	case isRoot && change.Op == api.ChangeMkdir:
		return change, fmt.Errorf("the synced directory was deleted and restored: %w", errInconsistentJournal)
	case isPlacement && !isRoot && f.isInRemoteTree(change.ParentID):
		change.Path = tree.Location{Parent: f.trees.FindByFileID(change.ParentID), Name: path.Base(change.Path)}.GetPath(tree.Remote)
	case isPlacement && !isRoot && f.isInRemoteTree(change.FileID):
		change.Op = api.ChangeDelete
	case isRoot || !f.isInRemoteTree(change.FileID):
		if change.Kind == api.KindDirectory && change.Op != api.ChangeMkdir {
			f.remote.isRootVerified = false // It may be an ancestor.
		}
		change.Op = ""
	}
	return change, nil
}

// listArrivals returns what is beneath the directories that entry moves into the subdirectory, parents first.
// It runs before any change of entry is applied, so that a failure leaves the trees as they were.
func (f *journalFollower) listArrivals(ctx context.Context, entry api.JournalEntry) (files []api.FileInfo, err error) {
	if f.config.RootID == 0 {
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
		hasArrival = true
		for query := (client.Query{FileID: change.FileID, Seq: entry.Seq, Limit: listingPageLength}); change.Kind == api.KindDirectory; {
			page, err := f.config.Server.ListPage(ctx, f.config.Namespace, client.Tree, query)
			if err != nil && api.GetCode(err) != api.CodeNotFound { // A later change of entry may delete it.
				return nil, err
			}
			if files, query.PageToken = append(files, page.Files...), page.NextPageToken; query.PageToken == "" {
				break
			}
		}
	}
	if hasArrival {
		f.state.Locks = nil // It omits the locks outside the subdirectory.
	}
	return files, f.permissions.listServerLocks(ctx)
}

// applyArrivals takes the result of listArrivals, once the changes of its entry are applied.
func (f *journalFollower) applyArrivals(files []api.FileInfo) error {
	for _, file := range files {
		if f.isInRemoteTree(file.ParentID) {
			if err := f.applyFileState(file); err != nil {
				return err
			}
		}
	}
	return nil
}
