package webdav

import (
	"cmp"
	"context"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// operationsPerPage keeps a commit of many files within api.MaxRefsPerCommit, unless they average over 128 blocks.
const operationsPerPage = 256

var errRoot = api.NewProblem(api.CodeForbidden, "the root directory of a namespace cannot be deleted, moved, copied or replaced")

func (r *Request) createCollection(ctx context.Context) error {
	if count, _ := r.Exchange.Read(make([]byte, 1)); count > 0 {
		return newStatusProblem(http.StatusUnsupportedMediaType, "MKCOL accepts no request body")
	}
	return retryStale(func() error {
		target, err := r.describeCreatable(ctx, r.path, names.IsPackage(path.Base(r.path))) // Only a package can displace a directory.
		if err != nil {
			return err
		}
		if target.File != nil {
			return r.refuseMethod("%q already exists", r.path)
		}
		if err := cmp.Or(r.checkConditions(ctx, target), r.checkLeases(target, true), r.checkPackage(ctx, target)); err != nil {
			return err
		}
		if _, err := r.createDirectory(ctx, nil, destination{resource: target}); err != nil {
			return err
		}
		return r.writeStatus(http.StatusCreated)
	})
}

func (r *Request) deleteResource(ctx context.Context) error {
	if r.path == "" {
		return errRoot
	}
	return retryStale(func() error {
		target, err := r.describeExisting(ctx, r.path, true)
		if err != nil {
			return err
		}
		if err := cmp.Or(r.checkConditions(ctx, target), r.checkLeases(target, true)); err != nil {
			return err
		}
		if err := r.checkDeletion(ctx, target); err != nil {
			return err
		}
		if err := r.recordSeenRevision(ctx, target); err != nil {
			return err
		}
		if _, err := r.commitOperations(ctx, target.newOperation(api.OpDelete)); err != nil {
			return err
		}
		return r.writeStatus(http.StatusNoContent)
	})
}

// transfer is a COPY or MOVE.
type transfer struct {
	*Request
	isMove, isRecursive, mayOverwrite bool
	destinationPath                   string
}

func (r *Request) transferResource(ctx context.Context) error {
	depth, err := r.getDepth("0", "infinity")
	if err != nil {
		return err
	}
	overwrite := strings.ToUpper(cmp.Or(r.HTTP.Header.Get("Overwrite"), "T"))
	if overwrite != "T" && overwrite != "F" {
		return api.NewProblem(api.CodeInvalidRequest, "Overwrite is %.50q, expected T or F", overwrite)
	}
	destinationPath, isInNamespace, err := r.resolveURL(ctx, r.HTTP.Header.Get("Destination"))
	switch {
	case err != nil:
		return err
	case !isInNamespace:
		return newStatusProblem(http.StatusBadGateway, "Destination is outside namespace %q; download and upload the files instead", r.namespace)
	case r.path == "" || destinationPath == "":
		return errRoot
	}
	t := transfer{Request: r, isMove: r.HTTP.Method == "MOVE", isRecursive: depth != "0", mayOverwrite: overwrite == "T", destinationPath: destinationPath}
	return retryStale(func() error { return t.runAttempt(ctx) })
}

func (t *transfer) runAttempt(ctx context.Context) error {
	source, err := t.describePath(ctx, t.path, t.isMove)
	if err != nil {
		return err
	}
	requested, err := t.describePath(ctx, t.destinationPath, true)
	if err != nil {
		return err
	}
	if t.isMove && hasFollowedDatabase(source, requested) {
		return t.writeStatus(http.StatusCreated)
	}
	if err := source.checkExisting(); err != nil {
		return err
	}
	if isRespelling := t.isMove && t.path != t.destinationPath && requested.File != nil && requested.File.FileID == source.File.FileID; isRespelling {
		requested.File = nil
	} else if isWithin(t.path, t.destinationPath) || isWithin(t.destinationPath, t.path) {
		return api.NewProblem(api.CodeForbidden, "one of %q and %q contains the other", t.path, t.destinationPath)
	}
	if err := cmp.Or(requested.checkCreatable(), t.checkConditions(ctx, source, requested), t.checkLeases(requested, requested.File == nil)); err != nil {
		return err
	}
	if requested.File != nil && !t.mayOverwrite {
		return api.NewProblem(api.CodeConflict, "%q exists, and Overwrite is F", t.destinationPath)
	}
	if t.isMove {
		if err := cmp.Or(t.checkLeases(source, true), t.checkDocument(ctx, source)); err != nil {
			return err
		}
	}
	if err := t.checkDocument(ctx, requested); err != nil {
		return err
	}
	selected, err := t.selectDestination(ctx, requested, !source.isDirectory())
	if err != nil {
		return err
	}
	if t.isMove {
		err = t.moveEntry(ctx, source, selected)
	} else {
		err = t.copyEntry(ctx, source, selected)
	}
	if err != nil {
		return err
	}
	return t.writeOutcome(selected, selected.File != nil)
}

// isWithin reports whether entryPath is, or is beneath, directoryPath.
func isWithin(entryPath, directoryPath string) bool {
	return strings.HasPrefix(api.FoldName(entryPath)+"/", api.FoldName(directoryPath)+"/")
}

func newCopyOperation(source *api.FileInfo) api.Operation {
	return api.Operation{Op: api.OpCopy, SourceFileID: source.FileID, SourceRevision: source.Revision}
}

func newMoveOperation(source *resource, parentID api.FileID, name string) api.Operation {
	move := source.newOperation(api.OpMove)
	move.DestinationParentID, move.Destination = parentID, name
	return move
}

func (t *transfer) moveEntry(ctx context.Context, source *resource, selected destination) error {
	if err := t.recordSeenRevision(ctx, source); err != nil {
		return err
	}
	// An editor that saves through a temporary file keeps the file's ID, history and lock. A copy would make an unseen source count as seen.
	if source.IsSeen && !source.isDirectory() && selected.File != nil && !selected.isDirectory() {
		_, err := t.commitOperations(ctx, selected.addressOperation(newCopyOperation(source.File)), source.newOperation(api.OpDelete))
		return err
	}
	move := newMoveOperation(source, selected.ParentID, path.Base(selected.path))
	if move.ConflictOf = selected.conflictOf; source.IsSeen && !source.isDirectory() {
		selected.markDisplacedFile(&move)
	}
	logMoves, err := t.planLogMoves(ctx, source, selected)
	if err != nil {
		return err
	}
	directoryConflict, err := t.planDirectoryConflict(ctx, source, selected)
	if err != nil {
		return err
	}
	if _, err := t.commitOperations(ctx, slices.Concat(selected.clearOccupant(), []api.Operation{move}, logMoves, directoryConflict)...); err != nil {
		return err
	}
	// A WebDAV lock does not move with its file. One that stays after a failure expires.
	for _, lease := range source.State.Leases {
		if lease.Token != "" {
			_ = t.updateState(ctx, source.File.FileID, &shard.WebDAVCommand{ReleasedToken: lease.Token})
		}
	}
	return nil
}

// copyFile returns the ID of the copy.
func (t *transfer) copyFile(ctx context.Context, source *resource, selected destination) (api.FileID, error) {
	var operations []api.Operation
	if selected.isDirectory() {
		operations = selected.clearOccupant()
	}
	result, err := t.commitOperations(ctx, append(operations, selected.addressOperation(newCopyOperation(source.File)))...)
	if err != nil {
		return 0, err
	}
	return result.Files[len(operations)].FileID, nil
}

func (t *transfer) copyEntry(ctx context.Context, source *resource, selected destination) error {
	createCopy := t.copyFile
	if source.isDirectory() {
		createCopy = t.createDirectory
	}
	copyID, err := createCopy(ctx, source, selected)
	if err != nil {
		return err
	}
	if len(source.State.Properties) > 0 {
		err = t.updateState(ctx, copyID, &shard.WebDAVCommand{Properties: source.State.Properties})
	}
	if err != nil || !source.isDirectory() || !t.isRecursive {
		return err
	}
	return t.copyDescendants(ctx, source, copyID)
}

// copyDescendants commits one page at a time. A concurrent change beneath copyID ends it with the earlier pages in place.
func (t *transfer) copyDescendants(ctx context.Context, source *resource, copyID api.FileID) error {
	return t.visitPages(ctx, source, t.Shards.ListSubtree, operationsPerPage, func(page []api.FileInfo) error {
		operations := make([]api.Operation, len(page))
		for index, file := range page {
			if operations[index] = newCopyOperation(&file); file.Kind == api.KindDirectory {
				operations[index] = api.Operation{Op: api.OpMkdir}
			}
			operations[index].ParentID, operations[index].Path = copyID, strings.TrimPrefix(file.Path, source.File.Path+"/")
		}
		_, err := t.continueCommit(ctx, operations...)
		if api.GetCode(err) == api.CodeConflict {
			return api.NewProblem(api.CodeInvalidState, "the copy is incomplete: %v", err)
		}
		return err
	})
}

type listFunc func(context.Context, shard.Scope, shard.Selector, shard.Pagination) (api.Listing, error)

// visitPages passes visit each page of the listing of directory that is not empty. All describe the seq at which directory was read.
func (r *Request) visitPages(ctx context.Context, directory *resource, list listFunc, pageLength int, visit func([]api.FileInfo) error) error {
	pagination := shard.Pagination{Limit: pageLength}
	for hasMore := directory.Seq != 0; hasMore; hasMore = pagination.Token != "" {
		page, err := list(ctx, r.Caller.Scope, shard.Selector{FileID: directory.File.FileID, Seq: directory.Seq}, pagination)
		if err == nil && len(page.Files) > 0 {
			err = visit(page.Files)
		}
		if err != nil {
			return err
		}
		r.Caller.Monitor.RecordProgress()
		pagination.Token = page.NextPageToken
	}
	return nil
}
