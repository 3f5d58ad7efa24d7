package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/install"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/usage"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// maxActionsPerStep bounds the time for which a step ignores new events.
	maxActionsPerStep = 4096
	// A change of at most maxPriorityNodeCount nodes is planned even while the job slots are full.
	maxPriorityNodeCount = 32
)

// planActions takes nodes from the queue until the job slots or the commit are full.
func (e *Engine) planActions(ctx context.Context) {
	e.jobs.CancelObsoleteJobs()
	if e.uploads.BatchPackageUploads(); !e.commits.IsEmpty() {
		return // Further operations would be planned from local locations that these do not have.
	}
	priorityCount := e.queue.StartPass()
	if priorityCount > maxPriorityNodeCount || !e.jobs.HasPriorityCapacity() {
		priorityCount = 0
	}
	pass := planner.New(e.trees, e.conditions)
	planNode := func(node *tree.Node) planner.Action {
		if e.listings.MayPlan(node) { // Any action may merge a local directory with an unlisted one.
			if action := pass.PlanNode(node); e.listings.MayPlan(action.Node) {
				return action
			}
		}
		return planner.Action{Kind: planner.Wait, Node: node}
	}
	for actionCount := 0; actionCount < maxActionsPerStep && !e.commits.IsFull() && (priorityCount > 0 || e.jobs.HasCapacity()); priorityCount-- {
		node := e.queue.PopNode()
		if node == nil {
			break
		}
		if actionCount += e.advanceNode(ctx, node, pass, planNode); e.gate.AnswerChildRequests(node) {
			e.jobs.LaunchBatchedJobs(ctx) // Its stub does not wait for the fsyncs of a full batch.
		}
	}
	e.restoration.CheckForRestore(ctx)
	isIdle := !e.queue.HasReadyNodes() && !e.state.IsRestoreCheckPending
	e.queue.EndPass(isIdle && e.queue.HasVerifications() && !e.jobs.IsVerifying())
}

// advanceNode executes the actions that planNode takes from pass, until node is in sync or must wait. It returns their number.
func (e *Engine) advanceNode(ctx context.Context, node *tree.Node, pass *planner.Planner, planNode func(*tree.Node) planner.Action) (actionCount int) {
	for ; ; actionCount++ {
		action := planNode(node)
		if e.queue.SetDependency(node, action.Node); action.Kind == planner.Wait && action.Other != nil {
			e.queue.SetDependency(node, action.Other)
		}
		switch {
		case action.Kind == planner.None && action.Node == node:
			e.finishNode(node)
		case action.Kind == planner.Skip && action.Node == node:
			e.queue.ClearDelay(node)
			e.queue.SkipNode(node)
		case action.Kind == planner.None || action.Kind == planner.Skip || action.Kind == planner.Wait:
			if !e.conditions.IsBusy(node) || e.holds.IsRewriteHeld(node) { // A busy node is queued when its job, commit or delay ends.
				e.queue.DeferNode(node)
			}
		default:
			err := e.prepareAction(ctx, action)
			if err == nil {
				err = e.executeAction(ctx, action)
			}
			if err == nil && !action.IsForDescendant && action.Members == nil {
				continue
			}
			if errors.Is(err, workqueue.ErrPostponed) {
				pass.RecordPostponement(action.Node)
			}
			e.queue.HandleFailure(action.Node, err)
			e.queue.DeferNode(node)
			if err == nil {
				actionCount++
			}
		}
		return actionCount
	}
}

// finishNode drops the bookkeeping of a node that is in sync.
func (e *Engine) finishNode(node *tree.Node) {
	e.queue.ClearDelay(node)
	e.saves.ForgetNode(node)
	e.usage.ForgetNode(node)
	if e.trees.Contains(node) {
		e.restoration.ForgetRestoredEntry(node)
	}
	if !e.downloads.IsWinnerMember(node) {
		e.jobs.ForgetNode(node)
	}
	if node.Local == nil {
		e.downloads.ForgetVersion(node)
		e.trees.ReleaseNode(node)
	}
}

// prepareAction returns an error if action cannot be executed yet.
func (e *Engine) prepareAction(ctx context.Context, action planner.Action) error {
	switch action.Kind {
	case planner.Upload, planner.UploadPackage, planner.CommitUploaded, planner.MoveRemote, planner.VacateRemote, planner.DeleteRemote:
		if e.state.RootPath != "" && names.IsInPackage(e.state.RootPath) {
			return fmt.Errorf("the synced directory %q is or is in a package, whose versions must not be mixed; sync the directory that contains the package, with --only", e.state.RootPath)
		}
	case planner.Download, planner.DownloadPackage, planner.DownloadGroup:
		if err := e.rules.CheckDownloadable(ctx, action.Node); err != nil {
			return err
		}
	}
	if isLocalRemoval(action) {
		if err := e.lastCopies.CheckRemovable(action.ListNodes()); err != nil {
			return err
		}
	}
	switch action.Kind {
	case planner.SetBase:
		return e.verifyNewBase(action.Node, action.Base)
	case planner.Upload, planner.UploadPackage, planner.Hold, planner.CopyRestored:
		if err := e.rules.CheckUploadable(ctx, action.ListNodes()); err != nil {
			return err
		}
		if err := e.copies.RelinkConflict(action.Node); err != nil || action.Kind != planner.Upload {
			return err
		}
		return e.saves.LinkStaleSave(action.Node)
	case planner.MoveRemote:
		if err := e.listings.CheckMovable(action.Node, e.predecessors.HasDepartureBeneath); err != nil {
			return err
		}
		return e.saves.LinkStaleSave(action.Node)
	case planner.Download, planner.Hydrate, planner.Evict, planner.MoveLocal, planner.VacateLocal, planner.DeleteLocal, planner.DownloadPackage, planner.DeletePackage, planner.DownloadGroup:
		// Conflict copies need no exclusive rename: they are plain renames to new names, under which no application saves.
		return e.volumes.CheckExclusiveRename(action.Node)
	}
	return nil
}

// isLocalRemoval reports whether action removes the local files that the server has deleted, or lets another file replace them.
func isLocalRemoval(action planner.Action) bool {
	switch action.Kind {
	case planner.DeleteLocal, planner.DeletePackage, planner.DownloadPackage, planner.DownloadGroup:
		return true
	case planner.Rebind:
		return action.Node.HasFlag(tree.Reincluded) && !action.Node.Local.HasSameData(action.Other.Remote.Content)
	}
	return false
}

// verifyNewBase returns localfs.ErrChanged if base takes new data from a local entry that has changed since its scan.
// The journal is read after the scan, so that change may precede the remote revision, and must not count as based on it.
func (e *Engine) verifyNewBase(node *tree.Node, base *tree.Entry) error {
	if base == nil || node.IsDirectory() || node.Local == nil || !node.Local.HasSameData(base.Content) || node.Synced != nil && node.Synced.HasSameData(base.Content) {
		return nil
	}
	_, err := e.volumes.StatNode(node)
	return err
}

// executeAction hands action to the component that performs it.
func (e *Engine) executeAction(ctx context.Context, action planner.Action) error {
	switch node := action.Node; action.Kind {
	case planner.Hold:
		return action.Reason
	case planner.KeepSeparate:
		return usage.ErrLockContended
	case planner.SetBase:
		e.saves.SetSyncedEntry(node, action.Base)
	case planner.DropCacheChange:
		return e.saves.DropCacheChange(ctx, node, action.Base)
	case planner.Rebind:
		e.rebindNode(node, action.Other)
	case planner.KeepLocal:
		e.conflicts.KeepLocal(node, action.Members)
	case planner.RecreateDirectory:
		e.queue.ClearDelay(node)
		e.trees.SetFileID(node, 0)
		e.trees.SetSynced(node, nil)
	case planner.KeepRemote:
		e.conflicts.KeepRemote(node, action.Members)
	case planner.SplitSuccessor:
		for _, member := range e.trees.ListSubtree(tree.Local, action.Other) {
			e.store.TransferLocal(member, e.trees.AddNode(member.Kind))
		}
	case planner.RestoreReplaced:
		e.accesses.ForgetLocalDeletions(e.trees.ListSubtree(tree.Remote, node))
	case planner.RestoreBackup:
		e.saves.RestoreEditedBackup(node)
	case planner.AliasCollision:
		return e.aliases.AliasCollision(node, action.Other)
	case planner.AdoptAlias:
		e.aliases.AddAlias(action.Other, node.Remote.Location)
	case planner.Hash:
		return e.jobs.StartHash(ctx, node)
	case planner.Verify:
		return e.jobs.StartJob(ctx, jobs.Verify, node)
	case planner.Compare:
		for _, member := range action.Members {
			if !e.conditions.IsBusy(member) {
				_ = e.jobs.StartJob(ctx, jobs.Compare, member) // If its lane is full, a later pass starts it.
			}
		}
		return workqueue.ErrPostponed
	case planner.Download:
		return e.disk.DownloadNode(ctx, node)
	case planner.Hydrate:
		return e.disk.HydrateFile(ctx, node)
	case planner.Evict:
		return e.disk.EvictFile(ctx, node)
	case planner.Distrust:
		return e.disk.DistrustChange(node)
	case planner.AbandonChange:
		e.conflicts.AbandonChange(node, action.Members)
	case planner.MoveLocal:
		return e.disk.MoveLocal(node, node.Remote.Location)
	case planner.VacateLocal:
		return e.disk.VacateName(node, e.trees.FindTemporaryLocation(node.Local.Location))
	case planner.DeleteLocal:
		return e.disk.DeleteLocal(node)
	case planner.CopyConflict:
		return e.conflicts.ResolveEditConflict(ctx, node)
	case planner.CopyUnmovable:
		return e.conflicts.MakeConflictCopy(ctx, node)
	case planner.CopyRestored:
		return e.conflicts.RenameRestoredEntry(ctx, node)
	case planner.CopyIncomplete:
		return e.conflicts.RenameDocument(ctx, node, "lacks a file that was never downloaded here, and that the server no longer has")
	case planner.CopyGroup:
		return e.conflicts.ResolveGroupConflict(ctx, action.Members)
	case planner.RenameCollision:
		return e.conflicts.RenameCollision(node, action.Other)
	case planner.DownloadPackage:
		return e.advanceIfPrepared(ctx, action, e.downloads.DownloadPackage(ctx, node, action.Members))
	case planner.DeletePackage:
		return e.advanceIfPrepared(ctx, action, e.downloads.DeletePackage(node, action.Members))
	case planner.DownloadGroup:
		return e.advanceIfPrepared(ctx, action, e.downloads.DownloadGroup(ctx, action.Members))
	case planner.Upload:
		return e.uploads.UploadNode(ctx, node)
	case planner.UploadPackage:
		return e.uploads.UploadPackage(ctx, node, action.Members, func() { e.advanceMembers(ctx, action.Members) })
	case planner.CommitUploaded:
		return e.commits.BatchUploadedVersion(node)
	case planner.MoveRemote:
		return e.uploads.MoveNode(ctx, node)
	case planner.VacateRemote:
		return e.commits.BatchMove(action.Kind, node, e.trees.FindTemporaryLocation(node.Remote.Location))
	case planner.DeleteRemote:
		return e.uploads.DeleteNode(ctx, node)
	default:
		panic(fmt.Sprintf("planner returned action %q for node %d", action.Kind, node.ID))
	}
	return nil
}

// advanceIfPrepared returns err, the result of action, unless that is install.ErrPerEntry. The members then have actions of their own.
func (e *Engine) advanceIfPrepared(ctx context.Context, action planner.Action, err error) error {
	if !errors.Is(err, install.ErrPerEntry) {
		return err
	}
	if action.Kind != planner.DownloadGroup {
		e.advanceMembers(ctx, action.Members)
	} else if e.advanceMembers(ctx, action.Members[:1]); action.Node.IsInSync() || e.selection.IsExcluded(action.Node) {
		e.advanceMembers(ctx, action.Members[1:]) // A companion never precedes its primary file.
	}
	return nil
}

// rebindNode executes planner.Rebind.
func (e *Engine) rebindNode(source, target *tree.Node) {
	if target.Local != nil {
		e.store.TransferLocal(target, e.trees.AddNode(target.Kind))
	}
	if !target.IsDirectory() && target.IsMoved(tree.Remote) && source.Local.Location != target.Synced.Location {
		e.trees.SetSynced(target, nil) // source has only the name that another device gave target, and does not descend from it.
	} else if source.Remote == nil && source.Synced != nil && target.Synced == nil {
		// The server replaced source with target, so the synced content remains the base.
		e.trees.SetSynced(target, source.Synced.WithLocation(source.Local.Location))
	}
	for _, child := range e.trees.ListChildren(tree.Local, source) {
		if child.Synced != nil && child.Synced.Parent == source {
			e.trees.SetSynced(child, child.Synced.WithLocation(tree.Location{Parent: target, Name: child.Synced.Name}))
		}
	}
	isRewritten := target.HasFlag(tree.RewrittenRemotely) || target.Synced != nil && target.Synced.Content != target.Remote.Content
	if tree.FindPackage(tree.Remote, target) != nil {
		e.lostChanges.MarkReplacedMember(source, target)
	}
	e.lostChanges.TransferChange(source, target)
	e.restoration.RecordRebinding(source)
	if target.Base == readbase.Unused {
		target.Base = source.Base
	}
	if target.ReadPath == nil {
		target.ReadPath, source.ReadPath = source.ReadPath, nil
	}
	target.SetFlag(tree.HashedWhileOpen, source.HasFlag(tree.HashedWhileOpen))
	target.SetFlag(tree.OverwrittenByMove, source.Remote != nil || source.HasFlag(tree.OverwrittenByMove))
	e.store.TransferLocal(source, target)
	e.lostChanges.ApplyRebinding(target, isRewritten)
}

// advanceMembers executes the actions of the members of a package or group.
func (e *Engine) advanceMembers(ctx context.Context, members []*tree.Node) {
	pass := planner.New(e.trees, e.conditions)
	for _, member := range members {
		e.advanceNode(ctx, member, pass, pass.PlanMember)
	}
}
