package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
)

const (
	// A copy or restore of at most this many entries is one atomic commit.
	treeBatchLength = 1024
	// After this many entries of a batch turn out to be moved, its remaining entries are copied too.
	maxMovedEntryRetries = 16
)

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

func (c *Client) forEachChild(ctx context.Context, directory Location, visit func(api.FileInfo) error) error {
	for child, err := range c.List(ctx, directory.Namespace, Children, Query{Path: directory.Path, Seq: directory.Seq, Limit: api.MaxListLimit}) {
		if err == nil {
			err = visit(child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Restore returns the file or directory tree at past.Path to its state at
// past.Seq, by adding revisions. It deletes entries that were added since. If it
// fails midway, for example on a concurrent edit, calling it again completes it.
func (c *Client) Restore(ctx context.Context, past Location) (result TreeResult, err error) {
	namespace, err := c.GetNamespace(ctx, past.Namespace)
	if err != nil {
		return result, err
	}
	pastRoot, err := c.statLocation(ctx, past)
	if err != nil {
		return result, err
	}
	currentRoot, err := c.statLocation(ctx, Location{Namespace: past.Namespace, Path: past.Path, Seq: namespace.Seq})
	if err != nil && api.GetCode(err) != api.CodeNotFound && api.GetCode(err) != api.CodePurged {
		return result, err
	}
	plan := restorePlan{
		client: c, namespace: past.Namespace, historyID: namespace.HistoryID,
		pastSeq: past.Seq, currentSeq: namespace.Seq, isDirectory: map[string]bool{},
	}
	if err := plan.compareEntries(ctx, pastRoot, currentRoot); err != nil {
		return result, err
	}
	// Deletions come first, so that an entry moved within the tree is undeleted at its old path with its file ID.
	for batch := range slices.Chunk(slices.Concat(plan.deletions, plan.restorations), treeBatchLength) {
		if result.Revision, err = plan.commitBatch(ctx, batch); err != nil {
			return result, fmt.Errorf("restore stopped after %d operations: %w", result.OperationCount, err)
		}
		result.OperationCount += len(batch)
	}
	return result, nil
}

type restorePlan struct {
	client                  *Client
	namespace               api.NamespaceID
	historyID               string
	pastSeq, currentSeq     api.Seq
	deletions, restorations []api.Operation
	isDirectory             map[string]bool // By path at pastSeq.
}

// compareEntries plans the operations that turn current, which is zero if absent, into past.
func (p *restorePlan) compareEntries(ctx context.Context, past, current api.FileInfo) error {
	if current.FileID != 0 && current.Kind != past.Kind {
		p.deletions = append(p.deletions, api.NewDeleteOperation(current, p.currentSeq))
		current = api.FileInfo{}
	}
	isUnchanged := current.ContentID == past.ContentID && current.IsExecutable == past.IsExecutable && current.Target == past.Target
	if current.FileID == 0 || (!isUnchanged && past.Kind != api.KindDirectory) {
		operation := api.Operation{Op: api.OpRestore, FileID: current.FileID, Path: past.Path, BaseRevision: current.Revision, SourceRevision: p.pastSeq}
		if current.FileID != 0 && current.FileID != past.FileID {
			// A restore would prefer the past state of current, which was at another path.
			operation.Op, operation.Source = api.OpCopy, past.Path
		}
		p.restorations = append(p.restorations, operation)
	}
	if past.Kind != api.KindDirectory {
		return nil
	}
	p.isDirectory[past.Path] = true
	currentByName := map[string]api.FileInfo{}
	if current.FileID != 0 {
		err := p.client.forEachChild(ctx, Location{p.namespace, current.Path, p.currentSeq}, func(child api.FileInfo) error {
			currentByName[api.FoldName(path.Base(child.Path))] = child
			return nil
		})
		if err != nil {
			return err
		}
	}
	err := p.client.forEachChild(ctx, Location{p.namespace, past.Path, p.pastSeq}, func(child api.FileInfo) error {
		name := api.FoldName(path.Base(child.Path))
		defer delete(currentByName, name)
		return p.compareEntries(ctx, child, currentByName[name])
	})
	for _, added := range currentByName {
		p.deletions = append(p.deletions, api.NewDeleteOperation(added, p.currentSeq))
	}
	return err
}

// commitBatch commits batch. An entry that was moved out of the tree cannot be undeleted, so it is copied.
func (p *restorePlan) commitBatch(ctx context.Context, batch []api.Operation) (api.Seq, error) {
	for retryCount := 0; ; retryCount++ {
		result, err := p.client.Commit(ctx, p.namespace, Commit{Operations: batch, HistoryID: p.historyID})
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem || problem.Code != api.CodeConflict || problem.OperationIndex == nil || !p.convertUndeleteToCopy(&batch[*problem.OperationIndex]) {
			return result.Seq, err
		}
		for index := *problem.OperationIndex; retryCount >= maxMovedEntryRetries && index < len(batch); index++ {
			p.convertUndeleteToCopy(&batch[index])
		}
	}
}

func (p *restorePlan) convertUndeleteToCopy(operation *api.Operation) bool {
	isUndelete := operation.Op == api.OpRestore && operation.BaseRevision == 0
	if isUndelete && p.isDirectory[operation.Path] {
		operation.Op, operation.SourceRevision = api.OpMkdir, 0
	} else if isUndelete {
		operation.Op, operation.Source = api.OpCopy, operation.Path
	}
	return isUndelete
}
