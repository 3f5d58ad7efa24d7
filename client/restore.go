package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// After this many entries of a batch turn out to be moved, its remaining entries are copied too.
const maxMovedEntryRetries = 16

// RestoreAction is what a restore does at one path.
type RestoreAction string

// Actions of a restore.
const (
	// RestoreDelete deletes an entry that was added later, with everything beneath it.
	RestoreDelete RestoreAction = "delete"
	// RestoreRevert gives an existing file its earlier content.
	RestoreRevert RestoreAction = "revert"
	// RestoreUndelete recreates an entry that was deleted or moved away.
	RestoreUndelete RestoreAction = "undelete"
)

// RestoreChange is one step of a RestorePlan.
type RestoreChange struct {
	Action RestoreAction `json:"action"`
	Path   string        `json:"path"`
	Kind   api.Kind      `json:"kind"`

	operation api.Operation
}

// RestorePlan is the preview of a restore.
type RestorePlan struct {
	// Changes starts with the deletions, so that an entry moved within the tree is undeleted at its old path with its file ID.
	Changes []RestoreChange `json:"changes"`
	// Locks are those of other users that prevent changes.
	Locks []api.Lock `json:"locks"`

	client              *Client
	namespace           api.NamespaceID
	historyID           string
	pastSeq, currentSeq api.Seq
	restorations        []RestoreChange
	trees               treePair
}

// Restore is PlanRestore followed by RestorePlan.Apply.
func (c *Client) Restore(ctx context.Context, past Location) (TreeResult, error) {
	plan, err := c.PlanRestore(ctx, past)
	if err != nil {
		return TreeResult{}, err
	}
	return plan.Apply(ctx)
}

// PlanRestore lists the changes that return the file or directory tree at past.Path to its state at past.Seq. It changes nothing.
func (c *Client) PlanRestore(ctx context.Context, past Location) (*RestorePlan, error) {
	namespace, err := c.GetNamespace(ctx, past.Namespace)
	if err != nil {
		return nil, err
	}
	pastRoot, err := c.statLocation(ctx, past)
	if err != nil {
		return nil, err
	}
	currentRoot, err := c.findLocation(ctx, Location{Namespace: past.Namespace, Path: past.Path, Seq: namespace.Seq})
	if err != nil {
		return nil, err
	}
	plan := &RestorePlan{
		Changes: []RestoreChange{}, client: c, namespace: past.Namespace, historyID: namespace.HistoryID, pastSeq: past.Seq, currentSeq: namespace.Seq,
	}
	plan.trees = treePair{c.openTree(ctx, past.Namespace, pastRoot, past.Seq), c.openTree(ctx, past.Namespace, currentRoot, namespace.Seq)}
	defer plan.trees.close()
	if err := plan.compareEntries(pastRoot, currentRoot); err != nil {
		return nil, err
	}
	if pastRoot.Kind == api.KindFile {
		if err := plan.compareCompanions(ctx, pastRoot.Path); err != nil {
			return nil, err
		}
	}
	plan.Changes, plan.restorations = append(plan.Changes, plan.restorations...), nil
	return plan, plan.updateLocks(ctx)
}

func (p *RestorePlan) updateLocks(ctx context.Context) (err error) {
	isChanged := make(map[string]bool, len(p.Changes))
	for _, change := range p.Changes {
		isChanged[api.FoldName(change.Path)] = true
	}
	p.Locks, err = p.client.listBlockingLocks(ctx, p.namespace, isChanged)
	return err
}

func (p *RestorePlan) addDeletion(current api.FileInfo) {
	p.Changes = append(p.Changes, RestoreChange{RestoreDelete, current.Path, current.Kind, api.NewDeleteOperation(current, p.currentSeq)})
}

// compareCompanions restores the files that are valid only with the file at primaryPath. A later write-ahead log would corrupt a restored database.
func (p *RestorePlan) compareCompanions(ctx context.Context, primaryPath string) error {
	for _, name := range companions.ListCompanionNames(path.Base(primaryPath)) {
		companionPath := path.Join(path.Dir(primaryPath), name)
		if len(name) > api.MaxNameBytes || len(companionPath) > api.MaxPathBytes {
			continue
		}
		past, pastError := p.client.findLocation(ctx, Location{p.namespace, companionPath, p.pastSeq})
		current, currentError := p.client.findLocation(ctx, Location{p.namespace, companionPath, p.currentSeq})
		err := errors.Join(pastError, currentError)
		if err == nil && past.Kind == api.KindFile && current.Kind != api.KindDirectory {
			err = p.compareEntries(past, current)
		} else if err == nil && current.Kind == api.KindFile {
			p.addDeletion(current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareEntries plans the changes that turn current, which is zero if absent, into past.
func (p *RestorePlan) compareEntries(past, current api.FileInfo) error {
	if current.FileID != 0 && current.Kind != past.Kind {
		p.addDeletion(current)
		current = api.FileInfo{}
	}
	operation := api.Operation{Op: api.OpRestore, FileID: current.FileID, Path: past.Path, BaseRevision: current.Revision, SourceRevision: p.pastSeq}
	if current.FileID == 0 {
		p.restorations = append(p.restorations, RestoreChange{RestoreUndelete, past.Path, past.Kind, operation})
	} else if past.Kind != api.KindDirectory && !hasSameContent(past, current) {
		if current.FileID != past.FileID {
			// A restore would prefer the past state of current, which was at another path.
			operation.Op, operation.Source = api.OpCopy, past.Path
		}
		p.restorations = append(p.restorations, RestoreChange{RestoreRevert, past.Path, past.Kind, operation})
	}
	if past.Kind != api.KindDirectory {
		return nil
	}
	return p.trees.forEachChild(past, current, func(pastChild, currentChild api.FileInfo) error {
		if pastChild.FileID == 0 {
			p.addDeletion(currentChild)
			return nil
		}
		return p.compareEntries(pastChild, currentChild)
	})
}

// CheckLocks returns a problem with api.CodeLocked if the plan has Locks.
func (p *RestorePlan) CheckLocks() error { return refuseLocks(p.Locks) }

// Apply makes the changes by adding revisions. If the plan has Locks, it changes nothing. It skips an
// entry that was edited, locked or purged after the plan was made, completes the rest, and then returns
// an error that names each skipped entry. After any failure, another restore makes the remaining changes.
func (p *RestorePlan) Apply(ctx context.Context) (TreeResult, error) {
	if err := p.CheckLocks(); err != nil {
		return TreeResult{}, err
	}
	run := restoreRun{plan: p}
	for batch := range slices.Chunk(p.Changes, treeBatchLength) {
		if err := run.commitBatch(ctx, slices.Clone(batch)); err != nil {
			return run.result, fmt.Errorf("restore stopped after %d of %d changes, and repeating it continues: %w", run.result.OperationCount, len(p.Changes), err)
		}
		reportTreeProgress(ctx, run.result.OperationCount+len(run.skips), len(p.Changes))
	}
	if len(run.skips) > 0 {
		return run.result, fmt.Errorf("restore made %d changes and skipped %d:\n%w", run.result.OperationCount, len(run.skips), errors.Join(run.skips...))
	}
	return run.result, nil
}

// restoreRun is the state of one RestorePlan.Apply.
type restoreRun struct {
	plan   *RestorePlan
	result TreeResult
	skips  []error
}

// commitBatch commits batch, which it modifies. It splits a batch that exceeds a limit of one commit.
func (r *restoreRun) commitBatch(ctx context.Context, batch []RestoreChange) error {
	for retryCount := 0; len(batch) > 0; retryCount++ {
		commit := Commit{HistoryID: r.plan.historyID, KeepLogs: true} // The plan includes the logs, possibly in another commit.
		for _, change := range batch {
			commit.Operations = append(commit.Operations, change.operation)
		}
		result, err := r.plan.client.Commit(ctx, r.plan.namespace, commit)
		if err == nil {
			r.result = TreeResult{Revision: result.Seq, OperationCount: r.result.OperationCount + len(batch)}
			return nil
		}
		if half := len(batch) / 2; api.GetCode(err) == api.CodeTooLarge && half > 0 {
			if err := r.commitBatch(ctx, batch[:half]); err != nil {
				return err
			}
			return r.commitBatch(ctx, batch[half:])
		}
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem || problem.OperationIndex == nil || !slices.Contains([]api.Code{api.CodeConflict, api.CodeLocked, api.CodePurged}, problem.Code) {
			return err
		}
		refusedIndex := *problem.OperationIndex
		if problem.Code != api.CodeConflict || !batch[refusedIndex].convertUndeleteToCopy() {
			r.skips = append(r.skips, fmt.Errorf("skipped %q: %w", batch[refusedIndex].Path, problem))
			batch = slices.Delete(batch, refusedIndex, refusedIndex+1)
			continue
		}
		for index := refusedIndex; retryCount >= maxMovedEntryRetries && index < len(batch); index++ {
			batch[index].convertUndeleteToCopy()
		}
	}
	return nil
}

// convertUndeleteToCopy is for an entry that was moved out of the tree, and so cannot be undeleted.
func (c *RestoreChange) convertUndeleteToCopy() (wasUndelete bool) {
	operation := &c.operation
	wasUndelete = operation.Op == api.OpRestore && operation.BaseRevision == 0
	if wasUndelete && c.Kind == api.KindDirectory {
		operation.Op, operation.SourceRevision = api.OpMkdir, 0
	} else if wasUndelete {
		operation.Op, operation.Source = api.OpCopy, operation.Path
	}
	return wasUndelete
}
