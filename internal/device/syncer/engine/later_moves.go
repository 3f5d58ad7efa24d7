package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A new history may have moved a file away from the location at which this device has it.
// Matched by path, the local entry would count as new, and its upload would bring the old path back.

// laterMove pairs the local and the remote node of one file, which had the content base at the local location.
type laterMove struct {
	local, remote *tree.Node
	base          tree.Content
}

// findLaterMoves runs after the last page of a listing, and before finishListing. It changes no tree.
func (f *journalFollower) findLaterMoves(ctx context.Context) (moves []laterMove, _ error) {
	for remote := range f.trees.All() {
		former, isKnown := f.formerEntries[remote.FileID]
		if !isKnown || remote.Remote == nil || remote.Local != nil || remote.Remote.Parent.FileID == former.ParentID && remote.Remote.Name == former.Name ||
			!f.canFollowMove(former, remote) {
			continue
		}
		base, isFound, err := f.findBaseAtFormerLocation(ctx, remote.FileID, former)
		if err != nil {
			return nil, err
		}
		if isFound {
			moves = append(moves, laterMove{former.Node, remote, base})
		}
	}
	return moves, nil
}

// canFollowMove is false if the move would end in a package, or change which entries this device leaves out.
func (f *journalFollower) canFollowMove(former statedb.FormerEntry, remote *tree.Node) bool {
	local := former.Node
	if local.Local == nil || local.FileID != 0 || local.Fingerprint.Identity != former.Identity || local.Kind != remote.Kind {
		return false
	}
	if local.GetPath(tree.Local) == remote.GetPath(tree.Remote) || f.isExcluded(remote) {
		return false
	}
	isMember := planner.FindPackage(tree.Local, local.Local.Parent) != nil || planner.FindPackage(tree.Remote, remote.Remote.Parent) != nil
	return (!isMember || f.canLeavePackage(local, remote, tree.Remote)) && !f.changesSelection(local.GetPath(tree.Local), remote.GetPath(tree.Remote))
}

func (f *journalFollower) changesSelection(oldPath, newPath string) bool {
	added, _ := ignore.MoveExclusions(slices.Concat(f.config.ExcludedPaths, f.config.OnlyPaths), oldPath, newPath)
	return len(added) > 0
}

// findBaseAtFormerLocation returns the base of the local entry of former among the revisions of fileID, if one of its ancestors there has its location.
func (f *journalFollower) findBaseAtFormerLocation(ctx context.Context, fileID api.FileID, former statedb.FormerEntry) (base tree.Content, isFound bool, _ error) {
	localPath, hasBase, isSeen := former.Node.GetPath(tree.Local), false, false
	for query := (client.Query{FileID: fileID}); ; {
		history, err := f.config.Server.ListPage(ctx, f.config.Namespace, client.History, query)
		if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
			return base, false, err
		}
		for _, revision := range history.Files {
			content := convertContent(revision, nil)
			if !former.Node.IsDirectory() && !f.config.Database.IsFormerVersion(localPath, content) {
				continue
			}
			// A newer revision that is an earlier ancestor is a rollback.
			if !hasBase || !isSeen && f.config.Database.IsLaterFormerVersion(localPath, content, base) {
				base, hasBase = content, true
			}
			isSeen = localfs.ConvertTime(revision.Time) <= f.state.FormerCursorTime
			if isFound = isFound || revision.ParentID == former.ParentID && path.Base(revision.Path) == former.Name; isFound && isSeen {
				return base, true, nil
			}
		}
		if query.PageToken = history.NextPageToken; query.PageToken == "" {
			return base, isFound, nil
		}
	}
}

// applyLaterMoves binds the nodes of each of moves, which the planner then sees as a remote move.
func (f *journalFollower) applyLaterMoves(moves []laterMove) {
	for _, move := range moves {
		move.remote.Base, move.remote.ReadPath = move.local.Base, move.local.ReadPath
		move.remote.SetFlag(tree.HashedWhileOpen, move.local.HasFlag(tree.HashedWhileOpen))
		f.transferLocal(move.local, move.remote)
	}
	for _, move := range moves { // The transfer of a directory has changed the locations of its children.
		f.trees.SetSynced(move.remote, move.remote.Local.WithContent(move.base))
		f.moveFormerVersions(move.remote, move.remote.GetPath(tree.Remote))
	}
}

// moveFormerVersions files the archived versions of the unbound files beneath directory under newPath, unless a local entry has their path there.
func (f *journalFollower) moveFormerVersions(directory *tree.Node, newPath string) {
	for _, child := range f.trees.ListChildren(tree.Local, directory) {
		switch childPath := newPath + "/" + child.Local.Name; {
		case child.Remote != nil:
		case child.IsDirectory():
			f.moveFormerVersions(child, childPath)
		case f.findByPath(tree.Local, childPath) == nil:
			f.config.Database.MoveFormerVersions(child.GetPath(tree.Local), childPath)
		}
	}
}
