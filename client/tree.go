package client

import (
	"context"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
)

// treeBatchLength bounds the operations in one commit of a copy or restore.
const treeBatchLength = 1024

// Location is a path in a namespace as of Seq. An empty path is the root.
type Location struct {
	Namespace api.NamespaceID
	Path      string
	Seq       api.Seq
}

// TreeResult summarizes a Copy or Restore.
type TreeResult struct {
	// Revision is the Seq of the last commit, or 0 if nothing had to change.
	Revision       api.Seq `json:"revision"`
	OperationCount int     `json:"operation_count"`
}

func (c *Client) statLocation(ctx context.Context, location Location) (api.FileInfo, error) {
	if location.Path == "" {
		return api.FileInfo{FileState: api.FileState{FileID: api.RootID, Kind: api.KindDirectory}}, nil
	}
	return c.Stat(ctx, location.Namespace, Query{Path: location.Path, Seq: location.Seq})
}

// findLocation is statLocation that returns the zero value for an absent or purged entry.
func (c *Client) findLocation(ctx context.Context, location Location) (api.FileInfo, error) {
	file, err := c.statLocation(ctx, location)
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged {
		return api.FileInfo{}, nil
	}
	return file, err
}

type treeProgressKey struct{}

// WithTreeProgress makes a Copy, Move or restore with the returned context call report after each of its commits.
// The totalCount of a large restore grows as it lists its changes.
func WithTreeProgress(ctx context.Context, report func(doneCount, totalCount int)) context.Context {
	return context.WithValue(ctx, treeProgressKey{}, report)
}

func reportTreeProgress(ctx context.Context, doneCount, totalCount int) {
	if report, isSet := ctx.Value(treeProgressKey{}).(func(int, int)); isSet {
		report(doneCount, totalCount)
	}
}

func hasSameContent(a, b api.FileInfo) bool {
	return a.ContentID == b.ContentID && a.IsExecutable == b.IsExecutable && a.Target == b.Target
}

// listBlockingLocks returns the locks of other users at or beneath the folded paths in isChanged.
func (c *Client) listBlockingLocks(ctx context.Context, namespace api.NamespaceID, isChanged map[string]bool) ([]api.Lock, error) {
	locks, err := c.listForeignLocks(ctx, namespace)
	return selectBlockingLocks(locks, isChanged), err
}

func (c *Client) listForeignLocks(ctx context.Context, namespace api.NamespaceID) ([]api.Lock, error) {
	locks, err := c.ListLocks(ctx, namespace)
	if err != nil || len(locks) == 0 {
		return locks, err
	}
	identity, err := c.GetIdentity(ctx)
	return slices.DeleteFunc(locks, func(lock api.Lock) bool { return lock.User == identity.User }), err
}

// selectBlockingLocks keeps the locks at or beneath the folded paths in isChanged, in place.
func selectBlockingLocks(locks []api.Lock, isChanged map[string]bool) []api.Lock {
	return slices.DeleteFunc(locks, func(lock api.Lock) bool {
		ancestor := api.FoldName(lock.Path)
		for ancestor != "." && !isChanged[ancestor] {
			ancestor = path.Dir(ancestor)
		}
		return ancestor == "."
	})
}

// refuseLocks returns a problem with api.CodeLocked, unless locks is empty.
func refuseLocks(locks []api.Lock) error {
	if len(locks) == 0 {
		return nil
	}
	problem := api.NewProblem(api.CodeLocked, "%q is locked by user %q (locked files: %d); nothing was changed", locks[0].Path, locks[0].User, len(locks))
	problem.Lock = &locks[0]
	return problem
}
