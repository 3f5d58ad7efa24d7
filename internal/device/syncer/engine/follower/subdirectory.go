package follower

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/remote"
)

// With Config.RootID, the remote tree holds one directory of the namespace, wherever that is moved.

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
			if _, err = f.Session.ListPage(ctx, remote.PageRequest{FileID: directory.FileID, Seq: forkSeq, Limit: 1}); err == nil {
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
