package webdav

import (
	"context"
	"errors"
	"path"
	"reflect"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// resource is the state of one path of the request's namespace. Its leases exclude the expired ones.
type resource struct {
	shard.PathDescription
	path string
}

func (t *resource) isDirectory() bool { return t.File != nil && t.File.Kind == api.KindDirectory }

// newOperation returns an operation on the occupant of t that conflicts if that has changed since it was read.
func (t *resource) newOperation(op api.Op) api.Operation {
	operation := api.NewDeleteOperation(*t.File, t.Seq)
	operation.Op = op
	return operation
}

// listCoveringLeases returns the leases that protect the occupant of t, or would protect a new one.
func (t *resource) listCoveringLeases() []*shard.Lease {
	inherited := slices.DeleteFunc(slices.Clone(t.AncestorLeases), func(lease *shard.Lease) bool { return !lease.IsRecursive })
	return slices.Concat(t.State.GetLeases(), inherited)
}

// describePath reads path. With isForWrite it also determines what the device has seen, and releases the expired leases.
func (r *Request) describePath(ctx context.Context, path string, isForWrite bool) (*resource, error) {
	scope := r.Caller.Scope
	if !isForWrite {
		scope.Device = ""
	}
	description, err := r.Shards.DescribePath(ctx, scope, path)
	if err != nil {
		return nil, err
	}
	description.AncestorLeases = slices.DeleteFunc(description.AncestorLeases, r.isExpired)
	if description.File != nil {
		if isForWrite && slices.ContainsFunc(description.State.Leases, r.isExpired) {
			err = r.updateState(ctx, description.File.FileID, &shard.WebDAVCommand{})
		}
		r.prepareLeases(description.File, description.State)
	}
	return &resource{description, path}, err
}

// Names are unique without regard to case and Unicode normalization, but WebDAV clients take two spellings for two entries,
// and delete one after they have found or written the other. A path therefore selects an entry only in its stored spelling.

// getStoredPath returns the path of t with the stored spelling of the entries that exist.
func (t *resource) getStoredPath() string {
	switch {
	case t.File != nil:
		return t.File.Path
	case t.ParentPath != "":
		return t.ParentPath + "/" + path.Base(t.path)
	}
	return t.path
}

// checkExisting refuses t unless it has a file or a directory. WebDAV has no symlinks.
func (t *resource) checkExisting() error {
	switch {
	case t.File == nil || t.File.Kind == api.KindSymlink:
		return api.NewProblem(api.CodeNotFound, "%q is not a file or a directory", t.path)
	case t.getStoredPath() != t.path:
		return api.NewProblem(api.CodeNotFound, "%+q does not exist in this spelling, but %+q does", t.path, t.getStoredPath())
	}
	return nil
}

// checkCreatable refuses t unless it can receive an entry.
func (t *resource) checkCreatable() error {
	switch {
	case t.File == nil && t.ParentID == 0:
		return api.NewProblem(api.CodeInvalidState, "the parent of %q is not a directory", t.path)
	case t.File != nil && t.File.Kind == api.KindSymlink:
		return api.NewProblem(api.CodeInvalidState, "%q is a symlink, which WebDAV cannot change", t.path)
	case t.getStoredPath() != t.path:
		return api.NewProblem(api.CodeInvalidState, "%+q is another spelling of %+q; use that spelling, or rename the existing entry first", t.path, t.getStoredPath())
	}
	return nil
}

// describeExisting is describePath with checkExisting.
func (r *Request) describeExisting(ctx context.Context, path string, isForWrite bool) (*resource, error) {
	target, err := r.describePath(ctx, path, isForWrite)
	if err != nil {
		return nil, err
	}
	return target, target.checkExisting()
}

// describeCreatable is describePath with checkCreatable.
func (r *Request) describeCreatable(ctx context.Context, path string, isForWrite bool) (*resource, error) {
	target, err := r.describePath(ctx, path, isForWrite)
	if err != nil {
		return nil, err
	}
	return target, target.checkCreatable()
}

func (r *Request) isExpired(lease *shard.Lease) bool {
	return lease.ExpiryUnixNano <= r.Time.UnixNano()
}

// prepareLeases removes the expired leases from the state of file, and names file in the others.
func (r *Request) prepareLeases(file *api.FileInfo, state *shard.WebDAVState) {
	state.Leases = slices.DeleteFunc(state.Leases, r.isExpired)
	for _, lease := range state.Leases {
		lease.FileId, lease.Path = uint64(file.FileID), file.Path
	}
}

func (r *Request) updateState(ctx context.Context, fileID api.FileID, update *shard.WebDAVCommand) error {
	if err := r.Exchange.ConfirmClientIsWaiting(ctx); err != nil {
		return err
	}
	update.FileId = uint64(fileID)
	return r.Shards.UpdateWebDAVState(ctx, r.Caller.Scope, update)
}

// staleError reports that the namespace has changed since the request read it.
type staleError struct{ error }

func (e staleError) Unwrap() error { return e.error }

// markStale makes retryStale repeat a decision whose commit has conflicted.
func markStale(result api.CommitResult, err error) (api.CommitResult, error) {
	if api.GetCode(err) == api.CodeConflict {
		err = staleError{err}
	}
	return result, err
}

// commitOperations commits a decision. A request names no base of its own, so one that arrives after its client has given up
// would change what that client saved next. The client is therefore confirmed after the reads that give the base revisions.
func (r *Request) commitOperations(ctx context.Context, operations ...api.Operation) (api.CommitResult, error) {
	if err := r.Exchange.ConfirmClientIsWaiting(ctx); err != nil {
		return api.CommitResult{}, err
	}
	return r.continueCommit(ctx, operations...)
}

// continueCommit is commitOperations for a later part of a request that has already changed the namespace.
func (r *Request) continueCommit(ctx context.Context, operations ...api.Operation) (api.CommitResult, error) {
	defer r.Caller.Monitor.RecordProgress()
	return markStale(r.Files.Commit(ctx, r.Caller, api.CommitRequest{Operations: operations}, nil))
}

// retryStale repeats attempt, which reads, decides and commits, until its decision was current. The same conflict twice has
// no concurrent cause. It gets status 409, because clients answer 412 as the failure of a condition that they sent.
func retryStale(attempt func() error) error {
	var previous staleError
	for count := 1; ; count++ {
		err := attempt()
		stale, isStale := errors.AsType[staleError](err)
		if !isStale {
			return err
		}
		if count == maxAttempts || reflect.DeepEqual(stale, previous) {
			return api.NewProblem(api.CodeInvalidState, "%v", stale.error)
		}
		previous = stale
	}
}
