package webdav

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// Editors save a directory by renaming it and putting their own version at its name. Only a file can have a supersession mark,
// so a displaced directory with unseen files becomes a conflict copy of its successor, in the commit that gives that the name. It keeps its path.

// findDisplacedDirectory returns the directory with unseen files that the device has moved away from selected, or nil.
// source is what the successor is moved or copied from, or nil. It may be a package of any content, or a directory with entries.
func (r *Request) findDisplacedDirectory(ctx context.Context, source *resource, selected destination) (*resource, error) {
	moved := selected.Moved
	if moved == nil || moved.Kind != api.KindDirectory || moved.ConflictOf != 0 || selected.conflictOf != 0 || isInTrash(moved.Path) {
		return nil, nil
	}
	isSave := names.IsPackage(path.Base(selected.path))
	if source != nil && !isSave { // A file manager creates an empty directory, and then names it.
		children, err := r.Shards.ListChildren(ctx, r.Caller.Scope, shard.Selector{FileID: source.File.FileID, Seq: source.Seq}, shard.Pagination{Limit: 1})
		if err != nil {
			return nil, err
		}
		isSave = len(children.Files) > 0
	}
	if !isSave {
		return nil, nil
	}
	backup, err := r.describePath(ctx, moved.Path, true)
	if err != nil {
		return nil, err
	}
	if backup.File == nil || backup.File.FileID != moved.FileID {
		return nil, staleError{fmt.Errorf("the directory is no longer at %q", moved.Path)}
	}
	if unseen, err := r.findUnseenFile(ctx, backup, nil); err != nil || unseen == nil {
		return nil, err
	}
	return backup, nil
}

func newConflictLink(backup *resource, successorID api.FileID) api.Operation {
	move := newMoveOperation(backup, backup.ParentID, path.Base(backup.path))
	move.ConflictOf = successorID
	return move
}

// planDirectoryConflict returns the link, if any, for the move of source to selected. Only the device's own version is a successor.
func (r *Request) planDirectoryConflict(ctx context.Context, source *resource, selected destination) ([]api.Operation, error) {
	if !source.isDirectory() || selected.Moved == nil || isWithin(source.path, selected.Moved.Path) {
		return nil, nil
	}
	backup, err := r.findDisplacedDirectory(ctx, source, selected)
	if err != nil || backup == nil {
		return nil, err
	}
	if unseen, err := r.findUnseenFile(ctx, source, nil); err != nil || unseen != nil {
		return nil, err
	}
	return []api.Operation{newConflictLink(backup, source.File.FileID)}, nil
}

// createDirectory replaces the occupant of selected with an empty directory, and returns its ID. source is what will be copied into it, or nil.
// A link needs that ID before the commit, so a successor is first created under a temporary name.
func (r *Request) createDirectory(ctx context.Context, source *resource, selected destination) (_ api.FileID, err error) {
	var backup *resource
	if source == nil || selected.Moved != nil && !isWithin(source.path, selected.Moved.Path) {
		if backup, err = r.findDisplacedDirectory(ctx, source, selected); err != nil {
			return 0, err
		}
	}
	deletions, name := selected.clearOccupant(), path.Base(selected.path)
	creation := selected.addressOperation(api.Operation{Op: api.OpMkdir})
	if backup == nil {
		result, err := r.commitOperations(ctx, append(deletions, creation)...)
		if err != nil {
			return 0, err
		}
		return result.Files[len(deletions)].FileID, nil
	}
	creation.Path = names.FormatTemporaryName(name, int(rand.Int32()))
	result, err := r.commitOperations(ctx, creation)
	if err != nil {
		return 0, err
	}
	created := api.FileInfo{FileState: api.FileState{FileID: result.Files[0].FileID, Kind: api.KindDirectory}, Revision: result.Files[0].Revision}
	temporary := &resource{PathDescription: shard.PathDescription{File: &created, Seq: created.Revision}}
	_, err = r.continueCommit(ctx, slices.Concat(deletions, []api.Operation{newMoveOperation(temporary, selected.ParentID, name), newConflictLink(backup, created.FileID)})...)
	if err != nil {
		_, _ = r.continueCommit(ctx, temporary.newOperation(api.OpDelete)) // It conflicts if the move was applied.
	}
	return created.FileID, err
}
