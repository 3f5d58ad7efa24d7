package webdav

import (
	"context"
	"errors"
	"net/http"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// maxCopyNames bounds the conflict copies of one file, device and day.
const maxCopyNames = 100

// destination is the path that receives new content.
type destination struct {
	*resource
	// conflictOf is the unseen entry at the requested path, if the destination is its conflict copy.
	conflictOf api.FileID
}

// selectDestination returns requested or, if that has an unseen occupant, its conflict copy. isFile tells that the new entry is a file.
func (r *Request) selectDestination(ctx context.Context, requested *resource, isFile bool) (destination, error) {
	unseen, err := r.findUnseenFile(ctx, requested, nil)
	if err != nil || unseen == nil {
		return destination{resource: requested}, err
	}
	conflictCopy, err := r.findConflictCopy(ctx, requested, isFile && !requested.isDirectory())
	return destination{conflictCopy, requested.File.FileID}, err
}

// findConflictCopy returns the first unoccupied name for a conflict copy of original. With mayReuse it prefers
// the copy that the device has written today, so that repeated saves and retries become revisions of one file.
func (r *Request) findConflictCopy(ctx context.Context, original *resource, mayReuse bool) (*resource, error) {
	directory, name := path.Split(original.File.Path)
	for attempt := 1; attempt <= maxCopyNames; attempt++ {
		candidate, err := r.describePath(ctx, directory+names.FormatConflictName(name, r.getAuthor(), r.Time.UTC(), attempt), true)
		if err != nil {
			return nil, err
		}
		if candidate.ParentID == 0 {
			return nil, staleError{errors.New("the directory of the conflict copy no longer exists")}
		}
		if candidate.File == nil || mayReuse && candidate.IsSeen && candidate.File.Kind == api.KindFile && candidate.File.ConflictOf == original.File.FileID {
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
	if operation.Op != api.OpMkdir {
		d.markDisplacedFile(&operation)
	}
	return operation
}

// markDisplacedFile adds a supersession mark to operation, which writes a file at d, if the device has moved an unseen file
// away from d. Editors save in that way, so the new file may lack the other's last change.
func (d destination) markDisplacedFile(operation *api.Operation) {
	if d.File == nil && d.conflictOf == 0 && d.Moved != nil && d.Displaced.Kind == api.KindFile && !isInTrash(d.Moved.Path) {
		operation.SupersededFileID, operation.SupersededRevision = d.Displaced.FileID, d.Displaced.Revision
	}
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
