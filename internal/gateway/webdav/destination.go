package webdav

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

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
	operationsPerPage  = 256
	maxConcurrentReads = 32
)

var errRestored = staleError{errors.New("the former entry at the path was restored")}

// uploadedFile is the source of a PUT or LOCK.
var uploadedFile = &api.FileInfo{FileState: api.FileState{Kind: api.KindFile}}

// destination is the path that receives new content.
type destination struct {
	*resource
	// conflictOf is the unseen entry at the requested path, if the destination is its conflict copy.
	conflictOf api.FileID
}

func (r *Request) hasSeen(target *resource) bool { return target.IsSeen || r.hasCurrentETag(target) }

// selectDestination returns requested or, if that has an unseen occupant, its conflict copy.
func (r *Request) selectDestination(ctx context.Context, requested *resource) (destination, error) {
	if requested.File == nil || r.hasSeen(requested) {
		return destination{resource: requested}, nil
	}
	conflictCopy, err := r.findConflictCopy(ctx, requested)
	return destination{conflictCopy, requested.File.FileID}, err
}

// prepareDestination is selectDestination for a write. If another device took the path after this one had removed an unseen file
// from it, that file cannot return, and first becomes a conflict copy. The name of that copy identifies the revision, so it is made once.
func (r *Request) prepareDestination(ctx context.Context, requested *resource) (destination, error) {
	if former := requested.Predecessor; former != nil && former.Kind == api.KindFile && !r.hasSeen(requested) {
		directory, name := path.Split(requested.File.Path)
		author := names.Author{User: former.User, Device: fmt.Sprint("revision ", former.Revision)}
		preserved, err := r.describePath(ctx, directory+names.FormatConflictName(name, author, former.Time.UTC(), 1), true)
		if err == nil && preserved.ParentID != 0 && preserved.File == nil && !preserved.HasFormerOccupant {
			_, err = r.commitOperations(ctx, destination{preserved, requested.File.FileID}.addressOperation(newCopyOperation(former)))
		}
		if err != nil {
			return destination{}, err
		}
	}
	return r.selectDestination(ctx, requested)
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

// hasDisplaced reports whether source would take the path of an unseen entry that the device has removed from t.
func (t *resource) hasDisplaced(source *api.FileInfo, isMove bool) bool {
	return t.Displaced != nil && t.Displaced.Kind == source.Kind && (!isMove || t.Displaced.FileID != source.FileID)
}

// planRestoration returns the operations that move the displaced entry back to t or, if it is a deleted file, undelete it as of seq.
func (t *resource) planRestoration(seq api.Seq) []api.Operation {
	if t.Moved == nil {
		return []api.Operation{{Op: api.OpRestore, Path: t.path, SourceRevision: seq}}
	}
	operations := []api.Operation{{Op: api.OpMove, FileID: t.Moved.FileID, BaseRevision: t.Moved.Revision, Destination: t.path}}
	if t.Moved.Kind != api.KindDirectory { // The program expects its backup file.
		operations = append(operations, api.Operation{Op: api.OpCopy, Path: t.Moved.Path, SourceFileID: t.Moved.FileID})
	}
	return operations
}

// restoreDisplaced returns the displaced entry of target, which is unoccupied, to its path. It gives errRestored on success.
func (r *Request) restoreDisplaced(ctx context.Context, target *resource) (err error) {
	if target.Displaced.Kind == api.KindDirectory && target.Moved == nil {
		err = r.undeleteTree(ctx, shard.Selector{FileID: target.Displaced.FileID, Seq: target.DisplacedSeq})
	} else {
		var operations []api.Operation
		if operations, err = r.planCompanionRestoration(ctx, target); err == nil {
			_, err = r.commitOperations(ctx, append(operations, target.planRestoration(target.DisplacedSeq)...)...)
		}
	}
	if err != nil {
		return err
	}
	r.hasRestored = true
	return errRestored
}

// restoreDisplacedTree restores what source and, for a directory, its files would replace at target and beneath it: a program may
// have emptied a directory file by file. It first deletes the occupant of target, which the request was to overwrite.
func (r *Request) restoreDisplacedTree(ctx context.Context, source, target *resource, isMove bool) (outcome error) {
	restoreEntry := func(displaced *resource) error {
		if target.File == nil {
			return r.restoreDisplaced(ctx, displaced)
		}
		r.hasRestored = true
		return cmp.Or[error](r.deleteOccupant(ctx, target), errRestored)
	}
	switch {
	case target.File != nil && !r.hasSeen(target):
		return nil
	case target.hasDisplaced(source.File, isMove):
		return restoreEntry(target)
	case !source.isDirectory() || target.File == nil && !target.HasFormerOccupant:
		return nil
	}
	err := r.visitPages(ctx, source, r.Shards.ListSubtree, operationsPerPage, func(page []api.FileInfo) error {
		page = slices.DeleteFunc(page, func(file api.FileInfo) bool { return file.Kind == api.KindDirectory })
		descendants, reads := make([]*resource, len(page)), new(errgroup.Group)
		reads.SetLimit(maxConcurrentReads)
		for index, file := range page {
			reads.Go(func() (err error) {
				descendants[index], err = r.describePath(ctx, target.path+strings.TrimPrefix(file.Path, source.File.Path), true)
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for index, descendant := range descendants {
			if descendant.hasDisplaced(&page[index], isMove) {
				if outcome = restoreEntry(descendant); target.File != nil || !errors.Is(outcome, errRestored) {
					return outcome
				}
			}
		}
		return nil
	})
	return cmp.Or(err, outcome)
}

// deleteOccupant deletes the entry at target unless it has changed.
func (r *Request) deleteOccupant(ctx context.Context, target *resource) error {
	if err := r.recordSeenRevision(ctx, target); err != nil {
		return err
	}
	_, err := r.commitOperations(ctx, target.newOperation(api.OpDelete))
	return err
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
