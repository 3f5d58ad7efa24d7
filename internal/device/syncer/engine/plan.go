package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// maxActionsPerStep bounds the time for which a step ignores new events.
	maxActionsPerStep = 4096
	// A change of at most maxPriorityNodeCount nodes is planned even while the job slots are full.
	maxPriorityNodeCount = 32
)

// errPostponed means that an action cannot start yet. The node is planned again after other work completes.
var errPostponed = errors.New("postponed")

// conditions adapts the executor to planner.Conditions.
type conditions struct{ *executor }

func (c conditions) IsBusy(node *tree.Node) bool {
	return c.jobs.running[node] != "" || c.commits.batch.actions[node] != planner.None || c.queue.isDelayed(node) || c.uploads.isReserved(node) || c.holds.isRewriteHeld(node)
}

func (c conditions) GetBatchedAction(node *tree.Node) planner.Kind {
	return c.commits.batch.actions[node]
}
func (c conditions) HasOmittedEntries(node *tree.Node) bool { return c.scanner.HasOmittedEntries(node) }
func (c conditions) IsRemovalHeld(node *tree.Node) bool     { return c.holds.isRemovalHeld(node) }
func (c conditions) IsExcluded(node *tree.Node) bool        { return c.isExcluded(node) }

// executor takes nodes from the queue, and hands the planner's actions to the other components.
type executor struct {
	*syncedDirectory
	usage       *usageMonitor
	holds       *changeGuard
	jobs        *jobScheduler
	restoration *restoreDetector
	aliases     *aliasTable
	saves       *saveChecker
	disk        *diskWriter
	commits     *committer
	downloads   *packageDownloader
	conflicts   *conflictResolver
	uploads     *uploader
	rules       *ruleLoader

	renamedFiles renamedFiles
}

// planActions takes nodes from the queue until the job slots or the commit are full.
func (x *executor) planActions(ctx context.Context) {
	x.jobs.cancelObsoleteJobs()
	if x.uploads.batchPackageUploads(); len(x.commits.batch.commit.Operations) > 0 {
		return // Further operations would be planned from local locations that these do not have.
	}
	x.queue.requeueDelayed(x.config.Now())
	priorityCount := x.queue.pushCount
	if priorityCount > maxPriorityNodeCount || !x.jobs.hasPriorityCapacity() {
		priorityCount = 0
	}
	pass := planner.New(x.trees, conditions{x})
	for actionCount := 0; actionCount < maxActionsPerStep && !x.commits.batch.isFull() && (priorityCount > 0 || x.jobs.hasCapacity()); priorityCount-- {
		node := x.queue.popNode()
		if node == nil {
			break
		}
		actionCount += x.advanceNode(ctx, node, pass.PlanNode)
	}
	if x.state.IsRestoreCheckPending && x.restoration.isReadyForRestoreCheck() {
		x.restoration.checkForRestore(ctx)
	}
	isIdle := len(x.queue.stack) == 0 && !x.state.IsRestoreCheckPending
	if x.queue.requeueDeferred(x.config.Now()); isIdle {
		x.jobs.queueVerifications()
	}
	x.queue.pushCount = 0
}

// advanceNode executes actions until node is in sync or must wait. It returns their number.
func (x *executor) advanceNode(ctx context.Context, node *tree.Node, planNode func(*tree.Node) planner.Action) (actionCount int) {
	for ; ; actionCount++ {
		action := planNode(node)
		if x.state.IsRestoreCheckPending && !x.restoration.isAllowedBeforeRestoreCheck(action) {
			action.Kind = planner.Wait
		}
		switch {
		case action.Kind == planner.None && action.Node == node:
			x.finishNode(node)
		case action.Kind == planner.Skip && action.Node == node:
			delete(x.queue.delays, node)
			x.queue.skipNode(node)
		case action.Kind == planner.None || action.Kind == planner.Skip || action.Kind == planner.Wait:
			if !x.isBusy(node) || x.holds.isRewriteHeld(node) { // A busy node is queued when its job, commit or delay ends.
				x.queue.deferNode(node)
			}
		default:
			err := x.executeAction(ctx, action)
			if err == nil && !action.IsForDescendant && action.Members == nil {
				continue
			}
			x.handleFailure(action.Node, err)
			x.queue.deferNode(node)
			if err == nil {
				actionCount++
			}
		}
		return actionCount
	}
}

// finishNode drops the bookkeeping of a node that is in sync.
func (x *executor) finishNode(node *tree.Node) {
	delete(x.queue.delays, node)
	delete(x.saves.stagedChanges, node)
	delete(x.usage.lastUses, node)
	if x.trees.Contains(node) {
		delete(x.state.RestoredEntries, node.ID)
	}
	if !x.conflicts.isWinnerMember(node) {
		x.jobs.forgetNode(node)
	}
	if node.Local == nil {
		delete(x.downloads.versions, node)
		x.trees.ReleaseNode(node)
	}
}

func (x *executor) executeAction(ctx context.Context, action planner.Action) error {
	if (action.Kind == planner.Hash || action.Kind == planner.Upload) && x.rebindToRenamedFile(action.Node) {
		return nil
	}
	if (action.Kind == planner.Download || action.Kind == planner.DownloadPackage) && x.aliases.adoptAlias(action.Node) {
		return nil
	}
	if action.Kind == planner.Upload || action.Kind == planner.UploadPackage {
		if err := x.rules.checkUploadable(ctx, append([]*tree.Node{action.Node}, action.Members...)...); err != nil {
			return err
		}
		if err := x.conflicts.copies.relinkConflict(action.Node); err != nil {
			return err
		}
		if x.lostChanges.IsHeld(action.Node) || slices.ContainsFunc(action.Members, x.lostChanges.IsHeld) {
			return errLostDeletion
		}
		if x.isReturnedEntry(action.Node) || slices.ContainsFunc(action.Members, x.isReturnedEntry) {
			return errReturnedEntry
		}
		if x.hasSuspectedChange(action.Node) || slices.ContainsFunc(action.Members, x.hasSuspectedChange) {
			return errSuspectedChange
		}
		if x.restoration.isRestoredEntry(action.Node) || slices.ContainsFunc(action.Members, x.restoration.isRestoredEntry) {
			return x.conflicts.renameRestoredEntry(ctx, action.Node)
		}
	}
	if (action.Kind == planner.Upload || action.Kind == planner.MoveRemote) && !x.lostChanges.IsResubmitted(action.Node) {
		x.saves.releaseMemberPath(action.Node)
		x.saves.linkRecreatedDocument(action.Node)
		if err := x.saves.linkSaveAtReadPath(action.Node); err != nil {
			return err
		}
	}
	if err := x.jobs.compareVersions(ctx, action); err != nil {
		return err
	}
	if err := x.checkRenamesAreSafe(action); errors.Is(err, errUnsafeRenames) && action.Kind == planner.MoveLocal && x.isEditedPackage(action.Node) {
		return x.conflicts.makeConflictCopy(ctx, action.Node) // Its save would wait for the move.
	} else if err != nil {
		return err
	}
	switch node := action.Node; action.Kind {
	case planner.SetBase:
		x.saves.setSyncedEntry(node, action.Base)
	case planner.DropCacheChange:
		return x.saves.dropCacheChange(ctx, node, action.Base)
	case planner.Rebind:
		x.rebindNode(node, action.Other)
	case planner.KeepLocal:
		x.conflicts.keepLocal(node, action.Members)
	case planner.RecreateDirectory:
		delete(x.queue.delays, node)
		x.trees.SetFileID(node, 0)
		x.trees.SetSynced(node, nil)
	case planner.KeepRemote:
		x.conflicts.keepRemote(node, action.Members)
	case planner.Hash:
		if x.commits.batchSupersededUpload(node) {
			return nil
		}
		if err := x.jobs.checkGrowth(node); err != nil {
			return err
		}
		return x.jobs.startJob(ctx, hashJob, node)
	case planner.Verify:
		return x.jobs.startJob(ctx, verifyJob, node)
	case planner.Download:
		return x.disk.downloadNode(ctx, node)
	case planner.MoveLocal:
		return x.disk.moveLocal(node, node.Remote.Location)
	case planner.VacateLocal:
		return x.disk.vacateName(node, x.trees.FindTemporaryLocation(node.Local.Location))
	case planner.DeleteLocal:
		return x.disk.deleteLocal(node)
	case planner.CopyConflict:
		return x.conflicts.resolveEditConflict(ctx, node)
	case planner.RenameCollision:
		if x.config.KeepsLocalNames && action.Other.Local != nil {
			return x.aliases.aliasCollision(node, action.Other)
		}
		return x.conflicts.renameCollision(node, action.Other)
	case planner.DownloadPackage:
		return x.downloads.downloadPackage(ctx, node, action.Members)
	case planner.DeletePackage:
		return x.downloads.deletePackage(ctx, node, action.Members)
	case planner.DownloadGroup:
		return x.downloads.downloadGroup(ctx, action.Members)
	case planner.CopyGroup:
		if isFound, err := x.restoration.findLostBases(ctx, action.Members); isFound || err != nil {
			return err
		}
		return x.conflicts.makeGroupCopy(ctx, action.Members)
	case planner.UploadPackage:
		return x.uploads.uploadPackage(ctx, node, action.Members)
	case planner.Upload:
		return x.uploads.uploadNode(ctx, node)
	case planner.MoveRemote:
		if err := x.checkMove(ctx, node); err != nil {
			return err
		}
		x.saves.recordBackupRename(node)
		x.recordRenamedContents(node)
		x.accesses.recordLocalMove(node)
		return x.commits.batchMove(action.Kind, node, node.Local.Location)
	case planner.VacateRemote:
		return x.commits.batchMove(action.Kind, node, x.trees.FindTemporaryLocation(node.Remote.Location))
	case planner.DeleteRemote:
		if !x.lostChanges.IsResubmitted(node) && (x.saves.restoreReplacedDocument(node) || x.restoreEditedBackup(node)) {
			return nil
		}
		x.saves.recordUnreadMembers(node)
		if !x.uploads.isBatchingPackage && !x.lostChanges.IsResubmitted(node) {
			if err := x.markSuccessors(ctx, node); err != nil {
				return err
			}
		}
		return x.commits.batchDeletion(node)
	default:
		panic(fmt.Sprintf("planner returned action %q for node %d", action.Kind, node.ID))
	}
	return nil
}

// rebindNode executes planner.Rebind.
func (x *executor) rebindNode(source, target *tree.Node) {
	if target.Local != nil {
		x.transferLocal(target, x.trees.AddNode(target.Kind))
	}
	if !target.IsDirectory() && target.IsMoved(tree.Remote) && source.Local.Location != target.Synced.Location {
		x.trees.SetSynced(target, nil) // source has only the name that another device gave target, and does not descend from it.
	} else if source.Remote == nil && source.Synced != nil && target.Synced == nil {
		// The server replaced source with target, so the synced content remains the base.
		x.trees.SetSynced(target, source.Synced.WithLocation(source.Local.Location))
	}
	for _, child := range x.trees.ListChildren(tree.Local, source) {
		if child.Synced != nil && child.Synced.Parent == source {
			x.trees.SetSynced(child, child.Synced.WithLocation(tree.Location{Parent: target, Name: child.Synced.Name}))
		}
	}
	x.lostChanges.TransferChange(source, target)
	if target.Base == readbase.Unused {
		target.Base = source.Base
	}
	if target.ReadPath == nil {
		target.ReadPath, source.ReadPath = source.ReadPath, nil
	}
	target.SetFlag(tree.HashedWhileOpen, source.HasFlag(tree.HashedWhileOpen))
	target.SetFlag(tree.OverwrittenByMove, source.Remote != nil || source.HasFlag(tree.OverwrittenByMove))
	x.transferLocal(source, target)
}

func (x *executor) advanceMembers(ctx context.Context, members []*tree.Node) {
	pass := planner.New(x.trees, conditions{x})
	for _, member := range members {
		x.advanceNode(ctx, member, pass.PlanMember)
	}
}
