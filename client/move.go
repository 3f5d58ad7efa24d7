package client

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/api"
)

// Move moves the file or directory tree at source to destination.Path, and overwrites nothing. Within a
// namespace it is one commit. Between namespaces it is a Copy and then the deletion of source, which
// is refused if source has changed since source.Seq. Repeating an interrupted call resumes it.
// The result is that of the last commit in the source namespace.
func (c *Client) Move(ctx context.Context, source, destination Location) (api.FileResult, error) {
	if source.Path == "" {
		return api.FileResult{}, api.NewProblem(api.CodeInvalidPath, "source is the root directory, which cannot be moved")
	}
	destination.Seq = 0
	state, err := c.newTreeCopy(ctx, source, destination, true)
	if err != nil {
		return api.FileResult{}, err
	}
	if source.Namespace == destination.Namespace {
		return state.applyToSource(ctx, func(file api.FileInfo, suffix string) api.Operation {
			return api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: destination.Path + suffix}
		})
	}
	if err := state.checkSourceIsDeletable(ctx); err != nil {
		return api.FileResult{}, err
	}
	if err := state.copyRoot(ctx); err != nil {
		return api.FileResult{}, fmt.Errorf("copy to the destination namespace: %w", err)
	}
	if err := state.copyConflicts(ctx); err != nil {
		return api.FileResult{}, fmt.Errorf("mark the conflicts in the destination namespace; repeating the move resumes it: %w", err)
	}
	result, err := state.applyToSource(ctx, func(file api.FileInfo, _ string) api.Operation { return api.NewDeleteOperation(file, state.source.Seq) })
	if err != nil {
		err = fmt.Errorf("%q was copied to %q, but its deletion failed; repeating the move resumes it: %w", source.Path, destination.Path, err)
	}
	return result, err
}

// IsMoveUnfinished reports whether the directory at destination was created by a Move of source
// from another namespace. That Move has then not deleted source.
func (c *Client) IsMoveUnfinished(ctx context.Context, source, destination Location) (bool, error) {
	if source.Namespace == destination.Namespace {
		return false, nil
	}
	state, err := c.newTreeCopy(ctx, source, destination, true)
	if err != nil {
		return false, err
	}
	existing, err := state.findDestination(ctx, destination.Path)
	if err != nil {
		return false, err
	}
	renameSeq, err := state.findRenameSeq(ctx, existing)
	return renameSeq != 0, err
}

// applyToSource commits one operation for the root and one for each of its logs, and returns the result of the first.
func (t *treeCopy) applyToSource(ctx context.Context, newOperation func(file api.FileInfo, suffix string) api.Operation) (api.FileResult, error) {
	operations := []api.Operation{newOperation(t.root, "")}
	for _, log := range t.logs {
		operations = append(operations, newOperation(log.FileInfo, log.Suffix))
	}
	return t.client.applyOperation(ctx, t.source.Namespace, operations...)
}

func (c *Client) applyOperation(ctx context.Context, namespace api.NamespaceID, operations ...api.Operation) (api.FileResult, error) {
	result, err := c.Apply(ctx, namespace, operations...)
	if err != nil {
		return api.FileResult{}, err
	}
	return result.Files[0], nil
}

func (t *treeCopy) checkSourceIsDeletable(ctx context.Context) error {
	namespace, err := t.client.GetNamespace(ctx, t.source.Namespace)
	if err != nil {
		return err
	}
	if namespace.Role == api.RoleViewer {
		return api.NewProblem(api.CodeForbidden, "user %q is a viewer of namespace %q and cannot delete from it", t.user, namespace.Name)
	}
	locks, err := t.client.listBlockingLocks(ctx, namespace.ID, map[string]bool{api.FoldName(t.root.Path): true})
	if err != nil {
		return err
	}
	return refuseLocks(locks)
}
