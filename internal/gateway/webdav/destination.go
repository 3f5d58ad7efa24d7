package webdav

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// A device has seen a revision if it wrote it, or if the request has its entity tag. New content that would
// replace any other revision goes to a conflict copy. Deleting or moving an unseen file and creating its path again
// is such a replacement: the file first returns to its path, and the new content then meets it there.

const (
	// maxCopyNames bounds the conflict copies of one file, device and day.
	maxCopyNames = 100
	// operationsPerPage keeps a commit of many files within api.MaxRefsPerCommit, unless they average over 128 blocks.
	operationsPerPage = 256
)

var errRestored = staleError{errors.New("the former entry at the path was restored")}

// uploadedFile is the source of a PUT or LOCK.
var uploadedFile = api.FileInfo{FileState: api.FileState{Kind: api.KindFile}}

// destination is the path that receives new content.
type destination struct {
	*resource
	// conflictOf is the unseen entry at the requested path, if the destination is its conflict copy.
	conflictOf api.FileID
}

// selectDestination returns requested or, if that has an unseen occupant, its conflict copy.
func (r *Request) selectDestination(ctx context.Context, requested *resource) (destination, error) {
	if requested.File == nil || requested.IsSeen || r.hasCurrentETag(requested) {
		return destination{resource: requested}, nil
	}
	conflictCopy, err := r.findConflictCopy(ctx, requested)
	return destination{conflictCopy, requested.File.FileID}, err
}

// findConflictCopy returns the conflict copy of original that the device has written today, or else the first unoccupied name for one.
// Repeated saves and retries thus become revisions of one copy.
func (r *Request) findConflictCopy(ctx context.Context, original *resource) (*resource, error) {
	directory, name := path.Split(original.File.Path)
	for attempt := 1; attempt <= maxCopyNames; attempt++ {
		candidate, err := r.describePath(ctx, directory+names.FormatConflictName(name, r.getAuthor(), r.Time.UTC(), attempt), true)
		if err != nil {
			return nil, err
		}
		if candidate.ParentID == 0 {
			return nil, staleError{errors.New("the directory of the conflict copy no longer exists")}
		}
		if candidate.File == nil || candidate.IsSeen && candidate.File.ConflictOf == original.File.FileID {
			return candidate, nil
		}
	}
	return nil, api.NewProblem(api.CodeInvalidState, "%q has %d conflict copies from this device today; resolve them first", original.path, maxCopyNames)
}

// addressOperation directs operation, which creates an entry or replaces one of its kind, to d.
func (d destination) addressOperation(operation api.Operation) api.Operation {
	if operation.ConflictOf = d.conflictOf; d.File == nil {
		operation.ParentID, operation.Path = d.ParentID, path.Base(d.path)
	} else {
		operation.FileID, operation.BaseRevision = d.File.FileID, d.File.Revision
	}
	return operation
}

// clearOccupant returns the deletion of the occupant of d, if it has one, and leaves d unoccupied.
func (d *destination) clearOccupant() []api.Operation {
	if d.File == nil {
		return nil
	}
	deletion, cleared := d.newOperation(api.OpDelete), *d.resource
	cleared.File, d.resource = nil, &cleared
	return []api.Operation{deletion}
}

// restoreDisplaced returns the unseen entry that the device has removed from target to that path, and then gives errRestored.
// It does nothing if there is none, if source, the new entry, has another kind, or if the request itself moves the entry back.
func (r *Request) restoreDisplaced(ctx context.Context, target *resource, source api.FileInfo, isMove bool) (err error) {
	switch displaced, moved := target.Displaced, target.Moved; {
	case displaced == nil || displaced.Kind != source.Kind || isMove && displaced.FileID == source.FileID:
		return nil
	case moved != nil:
		operations := []api.Operation{{Op: api.OpMove, FileID: moved.FileID, BaseRevision: moved.Revision, Destination: target.path}}
		if moved.Kind != api.KindDirectory { // The program expects its backup file.
			operations = append(operations, api.Operation{Op: api.OpCopy, Path: moved.Path, SourceFileID: moved.FileID})
		}
		_, err = r.commitOperations(ctx, operations...)
	case displaced.Kind != api.KindDirectory:
		_, err = r.commitOperations(ctx, api.Operation{Op: api.OpRestore, Path: target.path, SourceRevision: target.DisplacedSeq})
	default:
		err = r.undeleteTree(ctx, shard.Selector{FileID: displaced.FileID, Seq: target.DisplacedSeq})
	}
	if err != nil {
		return err
	}
	r.hasRestored = true
	return errRestored
}

// restoreDisplacedDescendants is restoreDisplaced for each path that the files of the directory source would have at target.
// A program may have emptied the directory at target file by file, which leaves nothing unseen in it.
func (r *Request) restoreDisplacedDescendants(ctx context.Context, source, target *resource, isMove bool) (outcome error) {
	hasHistory := target.isDirectory() && target.IsSeen || target.FormerDirectoryID != 0 && target.FormerDirectoryID != source.File.FileID
	if !source.isDirectory() || !hasHistory {
		return nil
	}
	err := r.visitPages(ctx, source, r.Shards.ListSubtree, operationsPerPage, func(page []api.FileInfo) error {
		for _, file := range page {
			descendant, err := r.describePath(ctx, target.path+strings.TrimPrefix(file.Path, source.File.Path), true)
			if err == nil {
				err = r.restoreDisplaced(ctx, descendant, file, isMove)
			}
			if errors.Is(err, errRestored) {
				outcome = err
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, outcome)
}

func (r *Request) undeleteTree(ctx context.Context, root shard.Selector) error {
	pagination := shard.Pagination{Limit: operationsPerPage}
	for hasMore := true; hasMore; hasMore = pagination.Token != "" {
		page, err := r.Shards.PlanUndeletion(ctx, r.Caller.Scope, root, pagination)
		var operations []api.Operation
		for _, step := range page.Steps {
			operations = append(operations, step.Operation)
		}
		if len(operations) > 0 {
			_, err = r.commitOperations(ctx, operations...)
		}
		if err != nil {
			return err
		}
		pagination.Token = page.NextPageToken
	}
	return nil
}

// recordSeenRevision precedes the removal of target from its path, so that the device may create that path again.
func (r *Request) recordSeenRevision(ctx context.Context, target *resource) error {
	if target.IsSeen || !r.hasCurrentETag(target) {
		return nil
	}
	return r.updateState(ctx, target.File.FileID, &shard.WebDAVCommand{SeenRevision: uint64(target.File.Revision)})
}

// writeOutcome answers a request that has written to d. The Location of a conflict copy differs from the requested URL.
func (r *Request) writeOutcome(d destination, isReplacement bool) error {
	if d.conflictOf != 0 {
		r.Writer.Header().Set("Location", formatHref(r.namespace, d.path, false))
		return r.writeStatus(http.StatusCreated)
	}
	if isReplacement {
		return r.writeStatus(http.StatusNoContent)
	}
	return r.writeStatus(http.StatusCreated)
}
