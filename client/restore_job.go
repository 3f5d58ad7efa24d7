package client

import (
	"context"
	"errors"
	"path"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
)

// maxBufferedChangeCount bounds the changes that a running RestoreJob holds.
const maxBufferedChangeCount = 16 * treeBatchLength

// errStopListing ends a listing of changes whose visitor needs no more.
var errStopListing = errors.New("the listing of changes was stopped")

// changeVisitor receives the changes of a restore in the order of the tree.
type changeVisitor func(RestoreChange) error

// RestoreJob is a restore or an undeletion whose changes have not been listed yet.
// Its progress is the state of the namespace, so a new job with the same arguments continues an interrupted one.
type RestoreJob struct {
	// template is a plan without changes.
	template RestorePlan
	// listChanges compares fixed seqs, except that an undeletion starts at the current one. It also fills the fields of plan about omitted entries.
	listChanges func(ctx context.Context, plan *RestorePlan, visit changeVisitor) error
	// explainEmptyPlan is set for an undeletion, which fails if it has no changes. An undeletion deletes and replaces nothing.
	explainEmptyPlan func(*RestorePlan) error
	// targetPath contains all changes, unless it names a file.
	targetPath string
}

// RestoreResult summarizes a RestoreJob or a RestorePlan.
type RestoreResult struct {
	TreeResult
	// OmittedPaths and EarlierDeletionCount are those of RestorePlan.
	OmittedPaths         []string `json:"omitted_paths,omitempty"`
	EarlierDeletionCount int      `json:"earlier_deletion_count,omitempty"`
	// ChangeCounts has the number of changes of each action.
	ChangeCounts map[RestoreAction]int `json:"-"`
}

// GetPastSeq returns the seq whose state the job restores.
func (j *RestoreJob) GetPastSeq() api.Seq { return j.template.pastSeq }

// Plan lists all changes in memory, and changes nothing.
func (j *RestoreJob) Plan(ctx context.Context) (*RestorePlan, error) { return j.buildPlan(ctx, -1) }

// buildPlan gives errStopListing if there are more than maxChangeCount changes. A negative value is no limit.
func (j *RestoreJob) buildPlan(ctx context.Context, maxChangeCount int) (*RestorePlan, error) {
	plan := new(j.template)
	var restorations []RestoreChange
	grouper := documentGrouper{visit: func(changes documentChanges) error {
		switch {
		case maxChangeCount >= 0 && len(plan.Changes)+len(restorations)+len(changes) > maxChangeCount:
			return errStopListing
		case changes.hasAction(RestoreRevert) || changes.hasAction(RestoreUndelete):
			restorations = append(restorations, changes...)
		default:
			plan.Changes = append(plan.Changes, changes...)
		}
		return nil
	}}
	if err := j.listDocuments(ctx, plan, &grouper); err != nil {
		return nil, err
	}
	if plan.Changes = append(plan.Changes, restorations...); len(plan.Changes) == 0 && j.explainEmptyPlan != nil {
		return nil, j.explainEmptyPlan(plan)
	}
	return plan, plan.updateLocks(ctx)
}

// listDocuments passes all changes through grouper.
func (j *RestoreJob) listDocuments(ctx context.Context, plan *RestorePlan, grouper *documentGrouper) error {
	if err := j.listChanges(ctx, plan, grouper.addChange); err != nil {
		return err
	}
	return grouper.finish()
}

// Run has the effect of Plan followed by RestorePlan.Apply. It commits a large restore while it lists the changes, in bounded memory.
func (j *RestoreJob) Run(ctx context.Context) (RestoreResult, error) {
	plan, err := j.buildPlan(ctx, maxBufferedChangeCount)
	if errors.Is(err, errStopListing) {
		return j.streamChanges(ctx)
	} else if err != nil {
		return RestoreResult{}, err
	}
	result := plan.Summarize()
	result.TreeResult, err = plan.Apply(ctx)
	return result, err
}

// Summarize returns the result that the plan would have, without its TreeResult.
func (p *RestorePlan) Summarize() RestoreResult {
	result := RestoreResult{OmittedPaths: p.OmittedPaths, EarlierDeletionCount: p.EarlierDeletionCount, ChangeCounts: map[RestoreAction]int{}}
	for _, change := range p.Changes {
		result.ChangeCounts[change.Action]++
	}
	return result
}

func (j *RestoreJob) streamChanges(ctx context.Context) (RestoreResult, error) {
	if err := j.checkLocks(ctx); err != nil {
		return RestoreResult{}, err
	}
	if j.explainEmptyPlan == nil { // The plan of an undeletion has no purged versions.
		if err := j.listChanges(ctx, new(j.template), RestoreChange.checkPurge); err != nil {
			return RestoreResult{}, err
		}
	}
	plan, changeCounts := new(j.template), map[RestoreAction]int{}
	batches := make(chan []RestoreChange, maxBufferedChangeCount/treeBatchLength)
	var listedCount atomic.Int64
	listContext, stopListing := context.WithCancel(ctx)
	var lister errgroup.Group
	lister.Go(func() error {
		defer close(batches)
		var batch []RestoreChange
		sendBatch := func() error {
			select {
			case batches <- batch:
				batch = nil
				return nil
			case <-listContext.Done():
				return listContext.Err()
			}
		}
		if err := j.listInCommitOrder(listContext, plan, func(changes documentChanges) (err error) {
			for _, change := range changes {
				changeCounts[change.Action]++
			}
			if listedCount.Add(int64(len(changes))); len(batch) > 0 && len(batch)+len(changes) > treeBatchLength {
				err = sendBatch()
			}
			batch = append(batch, changes...)
			return err
		}); err != nil {
			return err
		}
		return sendBatch()
	})
	run := restoreRun{plan: &j.template}
	var err error
	for batch := range batches {
		if err = run.commitBatch(ctx, batch); err != nil {
			stopListing()
			break
		}
		reportTreeProgress(ctx, run.countHandledChanges(), int(listedCount.Load()))
	}
	if listError := lister.Wait(); err == nil {
		err = listError
	}
	stopListing()
	result := plan.Summarize()
	result.TreeResult, result.ChangeCounts = run.result, changeCounts
	return result, run.describeOutcome(err, "at least ", int(listedCount.Load()))
}

// listInCommitOrder lists the documents with undeletions last, so that an entry moved within the tree gets its file ID back.
func (j *RestoreJob) listInCommitOrder(ctx context.Context, plan *RestorePlan, visit func(documentChanges) error) error {
	hasUndeletions := j.explainEmptyPlan != nil
	if !hasUndeletions {
		firstPass, grouper := new(j.template), &documentGrouper{}
		grouper.visit = func(changes documentChanges) error {
			if !changes.hasAction(RestoreUndelete) {
				return visit(changes)
			}
			hasUndeletions = true
			return nil
		}
		err := j.listChanges(ctx, firstPass, func(change RestoreChange) error {
			if err := grouper.addChange(change); err != nil || change.Action != RestoreUndelete || !firstPass.trees.target.isExhausted || !grouper.hasOnlyUndeletions() {
				return err
			}
			return errStopListing
		})
		if err == nil || errors.Is(err, errStopListing) {
			err = grouper.finish()
		}
		if err != nil || !hasUndeletions {
			return err
		}
	}
	return j.listDocuments(ctx, plan, &documentGrouper{visit: func(changes documentChanges) error {
		if !changes.hasAction(RestoreUndelete) {
			return nil
		}
		return visit(changes)
	}})
}

// listExistingEntries is listChanges that ends at the first undeletion after the last entry of the current tree.
func (j *RestoreJob) listExistingEntries(ctx context.Context, visit changeVisitor) error {
	plan := new(j.template)
	err := j.listChanges(ctx, plan, func(change RestoreChange) error {
		if err := visit(change); err != nil || change.Action != RestoreUndelete || !plan.trees.target.isExhausted {
			return err
		}
		return errStopListing
	})
	if errors.Is(err, errStopListing) {
		return nil
	}
	return err
}

// checkLocks lists the changes an additional time if another user has a lock in the tree.
func (j *RestoreJob) checkLocks(ctx context.Context) error {
	if j.explainEmptyPlan != nil {
		return nil
	}
	client, namespace := j.template.client, j.template.namespace
	locks, err := client.listForeignLocks(ctx, namespace)
	if j.targetPath != "" {
		locks = selectBlockingLocks(locks, map[string]bool{api.FoldName(j.targetPath): true})
	}
	if err != nil || len(locks) == 0 {
		return err
	}
	isChanged := map[string]bool{} // It has only the locked paths and their ancestors.
	for _, lock := range locks {
		for ancestor := api.FoldName(lock.Path); ancestor != "."; ancestor = path.Dir(ancestor) {
			isChanged[ancestor] = false
		}
	}
	if err := j.listExistingEntries(ctx, func(change RestoreChange) error {
		changedPath := api.FoldName(change.Path)
		if _, isTracked := isChanged[changedPath]; isTracked {
			isChanged[changedPath] = true
		}
		return nil
	}); err != nil {
		return err
	}
	return refuseLocks(selectBlockingLocks(locks, isChanged))
}
