package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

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
	// RestoreRevert gives an existing file its earlier content, or an entry the earlier case of its name.
	RestoreRevert RestoreAction = "revert"
	// RestoreUndelete recreates an entry that was deleted or moved away.
	RestoreUndelete RestoreAction = "undelete"
)

// RestoreChange is one step of a RestorePlan.
type RestoreChange struct {
	Action RestoreAction `json:"action"`
	Path   string        `json:"path"`
	Kind   api.Kind      `json:"kind"`
	// IsContentPurged reports that the change needs a purged version, which prevents the whole restore.
	IsContentPurged bool `json:"content_purged,omitempty"`

	// operations are committed together, because they have the same base revision.
	operations []api.Operation
	// sourceID is the entry that a RestoreUndelete recreates. It is 0 if the server has already chosen between a restore and a copy.
	sourceID api.FileID
	// isInOversizedPackage means that the changes of its package exceed one commit.
	isInOversizedPackage bool
}

// RestorePlan is the preview of a restore.
type RestorePlan struct {
	// Changes starts with the deletions, so that an entry moved within the tree is undeleted at its old path with its file ID.
	// The changes of one package, or of a database and its log, are adjacent, and Apply commits them together.
	Changes []RestoreChange `json:"changes"`
	// Locks are those of other users that prevent changes.
	Locks []api.Lock `json:"locks"`
	// EarlierDeletionCount is the number of entries that were deleted from an undeleted directory before it, and stay deleted.
	EarlierDeletionCount int `json:"earlier_deletion_count,omitempty"`
	// OmittedPaths stay deleted, because another version of the file, database or package exists.
	OmittedPaths []string `json:"omitted_paths,omitempty"`

	client              *Client
	namespace           api.NamespaceID
	historyID           string
	pastSeq, currentSeq api.Seq
	// visit and trees are set while the changes of a restore to a seq are listed.
	visit changeVisitor
	trees treePair
	// checksLogs is set for an undeletion, which leaves existing logs as they are. Other plans include them, possibly in another commit.
	checksLogs bool
	// movedRoot is the past state of the restored directory if that now has another path.
	movedRoot api.FileInfo
}

// GetPastSeq returns the seq whose state the plan restores.
func (p *RestorePlan) GetPastSeq() api.Seq { return p.pastSeq }

// Restore is NewRestoreJob followed by RestoreJob.Run.
func (c *Client) Restore(ctx context.Context, past Location) (TreeResult, error) {
	job, err := c.NewRestoreJob(ctx, past)
	if err != nil {
		return TreeResult{}, err
	}
	result, err := job.Run(ctx)
	return result.TreeResult, err
}

// PlanRestore is NewRestoreJob followed by RestoreJob.Plan. It changes nothing.
func (c *Client) PlanRestore(ctx context.Context, past Location) (*RestorePlan, error) {
	job, err := c.NewRestoreJob(ctx, past)
	if err != nil {
		return nil, err
	}
	return job.Plan(ctx)
}

func (c *Client) newRestorePlan(namespace api.Namespace, pastSeq api.Seq) RestorePlan {
	return RestorePlan{
		Changes: []RestoreChange{}, client: c, namespace: namespace.ID, historyID: namespace.HistoryID, pastSeq: pastSeq, currentSeq: namespace.Seq,
	}
}

// NewRestoreJob prepares to return the file or directory tree at past.Path to its state at past.Seq,
// which StatRevision selects. An entry that has been moved since keeps its path. It changes nothing.
func (c *Client) NewRestoreJob(ctx context.Context, past Location) (*RestoreJob, error) {
	namespace, err := c.GetNamespace(ctx, past.Namespace)
	if err != nil {
		return nil, err
	}
	pastRoot, err := c.StatRevision(ctx, past)
	if err != nil {
		return nil, err
	}
	currentRoot, err := c.findLocation(ctx, Location{Namespace: namespace.ID, Path: past.Path, Seq: namespace.Seq})
	if err != nil {
		return nil, err
	}
	job := &RestoreJob{template: c.newRestorePlan(namespace, past.Seq), targetPath: past.Path}
	if api.FoldName(pastRoot.Path) == api.FoldName(past.Path) {
		job.targetPath = pastRoot.Path
	} else if currentRoot.FileID == pastRoot.FileID {
		if job.targetPath = currentRoot.Path; pastRoot.Kind == api.KindDirectory {
			job.template.movedRoot = pastRoot
		}
	}
	job.listChanges = func(ctx context.Context, plan *RestorePlan, visit changeVisitor) error {
		plan.visit, plan.trees = visit, treePair{c.openTree(ctx, namespace.ID, pastRoot, past.Seq), c.openTree(ctx, namespace.ID, currentRoot, namespace.Seq)}
		defer plan.trees.close()
		if err := plan.compareEntries(pastRoot, currentRoot, job.targetPath); err != nil || pastRoot.Kind != api.KindFile {
			return err
		}
		return plan.compareCompanions(ctx, pastRoot, currentRoot, job.targetPath)
	}
	return job, nil
}

func (p *RestorePlan) updateLocks(ctx context.Context) (err error) {
	isChanged := make(map[string]bool, len(p.Changes))
	for _, change := range p.Changes {
		isChanged[api.FoldName(change.Path)] = true
	}
	p.Locks, err = p.client.listBlockingLocks(ctx, p.namespace, isChanged)
	return err
}

func (p *RestorePlan) addDeletion(current api.FileInfo) error {
	return p.visit(RestoreChange{
		Action: RestoreDelete, Path: current.Path, Kind: current.Kind, operations: []api.Operation{api.NewDeleteOperation(current, p.currentSeq)},
	})
}

// compareCompanions restores the files that are valid only with the file at primaryPath, which changes
// from currentPrimary to pastPrimary. A later write-ahead log would corrupt a restored database.
func (p *RestorePlan) compareCompanions(ctx context.Context, pastPrimary, currentPrimary api.FileInfo, primaryPath string) error {
	findCompanion := func(companionPath string, seq api.Seq) (api.FileInfo, error) {
		if api.ValidatePath(companionPath) != nil {
			return api.FileInfo{}, nil
		}
		return p.client.findLocation(ctx, Location{p.namespace, companionPath, seq})
	}
	for _, name := range companions.ListCompanionNames(path.Base(primaryPath)) {
		companionPath := path.Join(path.Dir(primaryPath), name)
		past, pastError := findCompanion(companions.RenameCompanion(name, pastPrimary.Path), p.pastSeq)
		current, currentError := findCompanion(companionPath, p.currentSeq)
		if err := errors.Join(pastError, currentError); err != nil {
			return err
		}
		if past.Kind != api.KindFile && current.Kind != api.KindFile {
			continue
		}
		isCompanion, err := ConfirmCompanion(ctx, p.client, p.namespace, name, []api.FileInfo{pastPrimary, currentPrimary}, []api.FileInfo{past, current})
		if isCompanion && past.Kind == api.KindFile && current.Kind != api.KindDirectory {
			err = p.compareEntries(past, current, companionPath)
		} else if isCompanion && current.Kind == api.KindFile {
			err = p.addDeletion(current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareEntries plans the changes that turn current, the entry at targetPath or zero, into past.
func (p *RestorePlan) compareEntries(past, current api.FileInfo, targetPath string) (err error) {
	if current.FileID != 0 && current.Kind != past.Kind {
		if err := p.addDeletion(current); err != nil {
			return err
		}
		current = api.FileInfo{}
	}
	if current.FileID == 0 {
		err = p.addUndeletion(past, targetPath)
	} else {
		err = p.addReversion(past, current, targetPath)
	}
	if err != nil || past.Kind != api.KindDirectory {
		return err
	}
	return p.trees.forEachChild(past, current, func(pastChild, currentChild api.FileInfo) error {
		if pastChild.FileID == 0 {
			return p.addDeletion(currentChild)
		}
		return p.compareEntries(pastChild, currentChild, path.Join(targetPath, path.Base(pastChild.Path)))
	})
}

func (p *RestorePlan) addUndeletion(past api.FileInfo, targetPath string) error {
	operations := []api.Operation{{Op: api.OpRestore, Path: targetPath, SourceRevision: p.pastSeq, ConflictOf: past.ConflictOf}}
	change := RestoreChange{Action: RestoreUndelete, Path: targetPath, Kind: past.Kind, IsContentPurged: past.IsContentPurged, operations: operations, sourceID: past.FileID}
	// The path of an api.OpRestore selects both its source and its target.
	if operation := &change.operations[0]; p.movedRoot.FileID != 0 {
		operation.ParentID, operation.Path = p.movedRoot.FileID, strings.TrimPrefix(past.Path, p.movedRoot.Path+"/")
	} else if api.FoldName(past.Path) != api.FoldName(targetPath) {
		change.convertUndeleteToCopy()
	}
	return p.visit(change)
}

func (p *RestorePlan) addReversion(past, current api.FileInfo, targetPath string) error {
	change := RestoreChange{Action: RestoreRevert, Path: targetPath, Kind: past.Kind}
	if past.Kind != api.KindDirectory && !hasSameContent(past, current) {
		operation := api.Operation{Op: api.OpRestore, FileID: current.FileID, BaseRevision: current.Revision, SourceRevision: p.pastSeq}
		if current.FileID != past.FileID {
			operation.Op, operation.SourceFileID = api.OpCopy, past.FileID
		}
		change.operations, change.IsContentPurged = append(change.operations, operation), past.IsContentPurged
	}
	if pastName, name := path.Base(past.Path), path.Base(current.Path); pastName != name && api.FoldName(pastName) == api.FoldName(name) {
		change.operations = append(change.operations, api.Operation{
			Op: api.OpMove, FileID: current.FileID, BaseRevision: current.Revision, DestinationParentID: current.ParentID, Destination: pastName,
		})
	}
	if len(change.operations) == 0 {
		return nil
	}
	return p.visit(change)
}

// CheckLocks returns a problem with api.CodeLocked if the plan has Locks.
func (p *RestorePlan) CheckLocks() error { return refuseLocks(p.Locks) }

// CheckPurges returns a problem with api.CodePurged if a change needs a purged version.
func (p *RestorePlan) CheckPurges() error {
	for _, change := range p.Changes {
		if err := change.checkPurge(); err != nil {
			return err
		}
	}
	return nil
}

// checkPurge refuses the whole restore, because its other changes would mix two versions of a package,
// replace the log of a current database, or delete a moved file that cannot return to its earlier path.
func (c RestoreChange) checkPurge() error {
	if !c.IsContentPurged {
		return nil
	}
	return api.NewProblem(api.CodePurged,
		"an administrator has purged the earlier version of %q; nothing was changed. Restore a later state, or only entries that have no purged version", c.Path)
}

// Apply makes the changes by adding revisions. If CheckLocks or CheckPurges fails, it changes nothing. It skips an
// entry that was edited, locked or purged after the plan was made, completes the rest, and then returns
// an error that names each skipped entry. After any failure, another restore makes the remaining changes.
func (p *RestorePlan) Apply(ctx context.Context) (TreeResult, error) {
	if err := cmp.Or(p.CheckLocks(), p.CheckPurges()); err != nil {
		return TreeResult{}, err
	}
	run := restoreRun{plan: p}
	for remaining := p.Changes; len(remaining) > 0; {
		batch := remaining[:findBatchEnd(remaining, treeBatchLength)]
		remaining = remaining[len(batch):]
		if err := run.commitBatch(ctx, slices.Clone(batch)); err != nil {
			return run.result, run.describeOutcome(err, "", len(p.Changes))
		}
		reportTreeProgress(ctx, run.countHandledChanges(), len(p.Changes))
	}
	return run.result, run.describeOutcome(nil, "", len(p.Changes))
}

// restoreRun is the state of one RestorePlan.Apply or RestoreJob.Run.
type restoreRun struct {
	plan   *RestorePlan
	result TreeResult
	skips  []error
}

func (r *restoreRun) countHandledChanges() int { return r.result.OperationCount + len(r.skips) }

// describeOutcome returns the error of a run that ended with err, which may be nil. countPrefix qualifies totalCount.
func (r *restoreRun) describeOutcome(err error, countPrefix string, totalCount int) error {
	if err != nil {
		return fmt.Errorf("restore stopped after %d of %s%d changes, and repeating it continues: %w", r.result.OperationCount, countPrefix, totalCount, err)
	}
	if len(r.skips) > 0 {
		return fmt.Errorf("restore made %d changes and skipped %d:\n%w", r.result.OperationCount, len(r.skips), errors.Join(r.skips...))
	}
	return nil
}

// commitBatch commits batch, which it modifies. It splits a batch that exceeds a limit of one commit.
func (r *restoreRun) commitBatch(ctx context.Context, batch []RestoreChange) error {
	for retryCount := 0; len(batch) > 0; retryCount++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		commit := Commit{HistoryID: r.plan.historyID, KeepLogs: !r.plan.checksLogs}
		var changeIndexes []int // Of each operation.
		for index, change := range batch {
			for _, operation := range change.operations {
				commit.Operations, changeIndexes = append(commit.Operations, operation), append(changeIndexes, index)
			}
		}
		result, err := r.plan.client.Commit(ctx, r.plan.namespace, commit)
		if err == nil {
			r.result = TreeResult{Revision: result.Seq, OperationCount: r.result.OperationCount + len(batch)}
			return nil
		}
		if half := len(batch) / 2; api.GetCode(err) == api.CodeTooLarge && half > 0 {
			if end := findBatchEnd(batch, half); end < len(batch) {
				half = end
			}
			if err := r.commitBatch(ctx, batch[:half]); err != nil {
				return err
			}
			return r.commitBatch(ctx, batch[half:])
		}
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem || problem.OperationIndex == nil || !slices.Contains([]api.Code{api.CodeConflict, api.CodeLocked, api.CodePurged}, problem.Code) {
			return err
		}
		refusedIndex := changeIndexes[*problem.OperationIndex]
		if problem.Code != api.CodeConflict || !batch[refusedIndex].convertUndeleteToCopy() {
			start, end := findDocument(batch, refusedIndex) // The other changes alone would mix two versions.
			for _, skipped := range batch[start:end] {
				r.skips = append(r.skips, fmt.Errorf("skipped %q: %w", skipped.Path, problem))
			}
			batch = slices.Delete(batch, start, end)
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
	operation := c.operations[0]
	if c.sourceID == 0 || operation.Op != api.OpRestore {
		return false
	}
	if c.Kind == api.KindDirectory {
		operation.Op, operation.SourceRevision = api.OpMkdir, 0
	} else {
		operation.Op, operation.SourceFileID = api.OpCopy, c.sourceID
	}
	c.operations = []api.Operation{operation} // The plan shares the previous slice.
	return true
}
