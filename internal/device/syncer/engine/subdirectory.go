package engine

import (
	"context"
	"fmt"
	"path"
	"slices"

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

// replaceLostRoot binds the root to the directory at its path if the history of current has never had the synced
// subdirectory. It creates that directory if it is absent, and returns its revision. It returns 0 if the root stays.
func (f *journalFollower) replaceLostRoot(ctx context.Context, current api.ForkList) (api.Seq, error) {
	if f.config.RootID == 0 || f.state.RootPath == "" || slices.Contains(current.PurgedFileIDs, f.config.RootID) {
		return 0, nil
	}
	server, namespace := f.config.Server, f.config.Namespace
	if _, err := server.ListPage(ctx, namespace, client.History, client.Query{FileID: f.config.RootID, Limit: 1}); api.GetCode(err) != api.CodeNotFound {
		return 0, err
	}
	root, err := server.Stat(ctx, namespace, client.Query{Path: f.state.RootPath})
	if api.GetCode(err) == api.CodeNotFound {
		commit := client.Commit{Operations: []api.Operation{{Op: api.OpMkdir, Path: f.state.RootPath}}, HistoryID: current.HistoryID, IdempotencyKey: client.NewIdempotencyKey()}
		if _, err = server.Commit(ctx, namespace, commit); err == nil {
			root, err = server.Stat(ctx, namespace, client.Query{Path: f.state.RootPath})
		}
	}
	if err == nil && root.Kind != api.KindDirectory {
		err = fmt.Errorf("its path is a %s", root.Kind)
	}
	if err == nil { // After a crash here, the next start rewinds to the new root.
		err = f.config.StoreRootID(root.FileID)
	}
	if err != nil {
		return 0, fmt.Errorf("create the synced directory %q, which the restored server lacks: %w", f.state.RootPath, err)
	}
	f.config.RootID = root.FileID
	f.trees.SetRootFileID(root.FileID)
	return root.Revision, nil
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
