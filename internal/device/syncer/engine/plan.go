package engine

import (
	"context"
	"errors"
	"fmt"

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
	copies      *copyRegistry
	conditions  *conditions
}

// planActions takes nodes from the queue until the job slots or the commit are full.
func (x *executor) planActions(ctx context.Context) {
	x.jobs.cancelObsoleteJobs()
	if x.uploads.batchPackageUploads(); len(x.commits.commit.Operations) > 0 {
		return // Further operations would be planned from local locations that these do not have.
	}
	x.queue.requeueDelayed(x.config.Now())
	priorityCount := x.queue.pushCount
	if priorityCount > maxPriorityNodeCount || !x.jobs.hasPriorityCapacity() {
		priorityCount = 0
	}
	pass := planner.New(x.trees, x.conditions)
	for actionCount := 0; actionCount < maxActionsPerStep && !x.commits.isFull() && (priorityCount > 0 || x.jobs.hasCapacity()); priorityCount-- {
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
		switch {
		case action.Kind == planner.None && action.Node == node:
			x.finishNode(node)
		case action.Kind == planner.Skip && action.Node == node:
			delete(x.queue.delays, node)
			x.queue.skipNode(node)
		case action.Kind == planner.None || action.Kind == planner.Skip || action.Kind == planner.Wait:
			if !x.conditions.IsBusy(node) || x.holds.isRewriteHeld(node) { // A busy node is queued when its job, commit or delay ends.
				x.queue.deferNode(node)
			}
		default:
			err := x.prepareAction(ctx, action)
			if err == nil {
				err = x.executeAction(ctx, action)
			}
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
	x.saves.forgetNode(node)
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

// prepareAction returns an error if action cannot be executed yet.
func (x *executor) prepareAction(ctx context.Context, action planner.Action) error {
	switch action.Kind {
	case planner.Upload, planner.UploadPackage, planner.Hold, planner.CopyRestored:
		if err := x.rules.checkUploadable(ctx, action.ListNodes()); err != nil {
			return err
		}
		if err := x.copies.relinkConflict(action.Node); err != nil || action.Kind != planner.Upload {
			return err
		}
		return x.saves.linkStaleSave(action.Node)
	case planner.MoveRemote:
		return x.saves.linkStaleSave(action.Node)
	case planner.Download, planner.MoveLocal, planner.VacateLocal, planner.DeleteLocal, planner.DownloadPackage, planner.DeletePackage, planner.DownloadGroup:
		// Conflict copies need no exclusive rename: they are plain renames to new names, under which no application saves.
		return x.checkExclusiveRename(action.Node)
	}
	return nil
}

// executeAction hands action to the component that performs it.
func (x *executor) executeAction(ctx context.Context, action planner.Action) error {
	switch node := action.Node; action.Kind {
	case planner.Hold:
		return action.Reason
	case planner.KeepSeparate:
		return errLockContended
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
	case planner.SplitSuccessor:
		for _, member := range x.trees.ListSubtree(tree.Local, action.Other) {
			x.transferLocal(member, x.trees.AddNode(member.Kind))
		}
	case planner.RestoreReplaced:
		x.forgetLocalDeletions(x.trees.ListSubtree(tree.Remote, node))
	case planner.RestoreBackup:
		x.saves.restoreEditedBackup(node)
	case planner.AliasCollision:
		return x.aliases.aliasCollision(node, action.Other)
	case planner.AdoptAlias:
		x.aliases.addAlias(action.Other, node.Remote.Location)
	case planner.Hash:
		return x.jobs.startHash(ctx, node)
	case planner.Verify:
		return x.jobs.startJob(ctx, verifyJob, node)
	case planner.Compare:
		for _, member := range action.Members {
			if !x.conditions.IsBusy(member) {
				_ = x.jobs.startJob(ctx, compareJob, member) // If its lane is full, a later pass starts it.
			}
		}
		return errPostponed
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
	case planner.CopyUnmovable:
		return x.conflicts.makeConflictCopy(ctx, node)
	case planner.CopyRestored:
		return x.conflicts.renameRestoredEntry(ctx, node)
	case planner.CopyGroup:
		return x.conflicts.resolveGroupConflict(ctx, action.Members)
	case planner.RenameCollision:
		return x.conflicts.renameCollision(node, action.Other)
	case planner.DownloadPackage:
		return x.advanceIfPrepared(ctx, action, x.downloads.downloadPackage(ctx, node, action.Members))
	case planner.DeletePackage:
		return x.advanceIfPrepared(ctx, action, x.downloads.deletePackage(node, action.Members))
	case planner.DownloadGroup:
		return x.advanceIfPrepared(ctx, action, x.downloads.downloadGroup(ctx, action.Members))
	case planner.Upload:
		return x.uploads.uploadNode(ctx, node)
	case planner.UploadPackage:
		return x.uploads.uploadPackage(ctx, node, action.Members, func() { x.advanceMembers(ctx, action.Members) })
	case planner.CommitUploaded:
		return x.commits.batchUploadedVersion(node)
	case planner.MoveRemote:
		return x.uploads.moveNode(ctx, node)
	case planner.VacateRemote:
		return x.commits.batchMove(action.Kind, node, x.trees.FindTemporaryLocation(node.Remote.Location))
	case planner.DeleteRemote:
		return x.uploads.deleteNode(ctx, node)
	default:
		panic(fmt.Sprintf("planner returned action %q for node %d", action.Kind, node.ID))
	}
	return nil
}

// advanceIfPrepared returns err, the result of action, unless that is errPerEntry. The members then have actions of their own.
func (x *executor) advanceIfPrepared(ctx context.Context, action planner.Action, err error) error {
	if !errors.Is(err, errPerEntry) {
		return err
	}
	if action.Kind != planner.DownloadGroup {
		x.advanceMembers(ctx, action.Members)
	} else if x.advanceMembers(ctx, action.Members[:1]); action.Node.IsInSync() || x.isExcluded(action.Node) {
		x.advanceMembers(ctx, action.Members[1:]) // A companion never precedes its primary file.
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
	isRewritten := target.HasFlag(tree.RewrittenRemotely) || target.Synced != nil && target.Synced.Content != target.Remote.Content
	if tree.FindPackage(tree.Remote, target) != nil {
		x.lostChanges.MarkReplacedMember(source, target)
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
	x.lostChanges.ApplyRebinding(target, isRewritten)
}

// advanceMembers executes the actions of the members of a package or group.
func (x *executor) advanceMembers(ctx context.Context, members []*tree.Node) {
	pass := planner.New(x.trees, x.conditions)
	for _, member := range members {
		x.advanceNode(ctx, member, pass.PlanMember)
	}
}
