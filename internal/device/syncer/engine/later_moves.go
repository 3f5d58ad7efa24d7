package engine

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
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
		if !isKnown || remote.Remote == nil || remote.Local != nil || remote.Remote.Parent.FileID == former.parentID && remote.Remote.Name == former.name ||
			!f.canFollowMove(former, remote) {
			continue
		}
		base, isFound, err := f.findBaseAtFormerLocation(ctx, remote.FileID, former)
		if err != nil {
			return nil, err
		}
		if isFound {
			moves = append(moves, laterMove{former.node, remote, base})
		}
	}
	return moves, nil
}

// canFollowMove is false if the move would split a package, or change which entries this device leaves out.
func (f *journalFollower) canFollowMove(former formerEntry, remote *tree.Node) bool {
	local := former.node
	if local.Local == nil || local.FileID != 0 || local.Fingerprint.Identity != former.identity || local.Kind != remote.Kind {
		return false
	}
	if local.GetPath(tree.Local) == remote.GetPath(tree.Remote) || f.isExcluded(remote) {
		return false
	}
	return planner.FindPackage(tree.Local, local.Local.Parent) == nil && planner.FindPackage(tree.Remote, remote.Remote.Parent) == nil &&
		!f.changesSelection(local.GetPath(tree.Local), remote.GetPath(tree.Remote))
}

func (f *journalFollower) changesSelection(oldPath, newPath string) bool {
	added, _ := ignore.MoveExclusions(slices.Concat(f.config.ExcludedPaths, f.config.OnlyPaths), oldPath, newPath)
	return len(added) > 0
}

// findBaseAtFormerLocation returns the newest revision of fileID that has the location of former, and from which its local entry descends.
func (f *journalFollower) findBaseAtFormerLocation(ctx context.Context, fileID api.FileID, former formerEntry) (base tree.Content, isFound bool, _ error) {
	for query := (client.Query{FileID: fileID}); ; {
		history, err := f.config.Server.ListPage(ctx, f.config.Namespace, client.History, query)
		if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
			return base, false, err
		}
		for _, revision := range history.Files {
			content := convertContent(revision, nil)
			if revision.ParentID == former.parentID && path.Base(revision.Path) == former.name &&
				(former.node.IsDirectory() || f.config.Database.IsFormerVersion(former.node.GetPath(tree.Local), content)) {
				return content, true, nil
			}
		}
		if query.PageToken = history.NextPageToken; query.PageToken == "" {
			return base, false, nil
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
	}
}
