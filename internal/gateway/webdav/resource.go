package webdav

import (
	"context"
	"errors"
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

// describeExisting is describePath for a path that must have a file or a directory. WebDAV has no symlinks.
func (r *Request) describeExisting(ctx context.Context, path string, isForWrite bool) (*resource, error) {
	target, err := r.describePath(ctx, path, isForWrite)
	if err == nil && (target.File == nil || target.File.Kind == api.KindSymlink) {
		return nil, api.NewProblem(api.CodeNotFound, "%q is not a file or a directory", path)
	}
	return target, err
}

// describeCreatable is describePath for a path whose parent must exist.
func (r *Request) describeCreatable(ctx context.Context, path string, isForWrite bool) (*resource, error) {
	target, err := r.describePath(ctx, path, isForWrite)
	switch {
	case err != nil:
		return nil, err
	case target.File == nil && target.ParentID == 0:
		return nil, api.NewProblem(api.CodeInvalidState, "the parent of %q is not a directory", path)
	case target.File != nil && target.File.Kind == api.KindSymlink:
		return nil, api.NewProblem(api.CodeInvalidState, "%q is a symlink, which WebDAV cannot change", path)
	}
	return target, nil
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

func (r *Request) commitOperations(ctx context.Context, operations ...api.Operation) (api.CommitResult, error) {
	defer r.Caller.Monitor.RecordProgress()
	return markStale(r.Files.Commit(ctx, r.Caller, api.CommitRequest{Operations: operations}, nil))
}

// retryStale repeats attempt, which reads, decides and commits, until its decision was current. A conflict that
// persists gets status 409, because clients answer 412 as the failure of a condition that they sent.
func retryStale(attempt func() error) error {
	for count := 1; ; count++ {
		err := attempt()
		stale, isStale := errors.AsType[staleError](err)
		if !isStale {
			return err
		}
		if count == maxAttempts {
			return api.NewProblem(api.CodeInvalidState, "%v", stale.error)
		}
	}
}
