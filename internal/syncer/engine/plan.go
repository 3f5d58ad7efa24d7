package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/names"
	"github.com/tessera-drive/tessera/internal/syncer/planner"
	"github.com/tessera-drive/tessera/internal/syncer/staging"
	"github.com/tessera-drive/tessera/internal/syncer/transfer"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

const (
	// maxActionsPerStep bounds the time for which a step ignores new events.
	maxActionsPerStep = 4096
	// A change of at most maxPriorityNodeCount nodes is planned even while the job slots are full.
	maxPriorityNodeCount = 32
)

// errPostponed means that an action cannot start yet. The node is planned again after other work completes.
var errPostponed = errors.New("postponed")

// conditions adapts Engine to planner.Conditions.
type conditions struct{ *Engine }

func (c conditions) IsBusy(node *tree.Node) bool {
	return c.jobs.running[node] != "" || c.batch.actions[node] != planner.None || c.queue.isDelayed(node)
}

func (c conditions) GetBatchedAction(node *tree.Node) planner.Kind { return c.batch.actions[node] }
func (c conditions) IsRemovalHeld(node *tree.Node) bool            { return c.isRemovalHeld(node) }

// IsExcluded is false for an entry that is on disk at its remote path: a new rule never removes a file.
func (c conditions) IsExcluded(node *tree.Node) bool {
	if node.Remote == nil {
		return false
	}
	remotePath := node.GetPath(tree.Remote)
	isExcluded := c.scanner.Rules.IsIgnored(remotePath, node.IsDirectory()) || c.validateLocalPath(remotePath) != nil
	return isExcluded && (node.Local == nil || node.GetPath(tree.Local) != remotePath)
}

// validateLocalPath returns an error if this device cannot store an entry at path.
func (e *Engine) validateLocalPath(path string) error {
	if !e.config.Filesystem.Traits().HasWindowsNames {
		return nil
	}
	for name := range strings.SplitSeq(path, "/") {
		if err := names.ValidateWindowsName(name); err != nil {
			return err
		}
	}
	return nil
}

// planActions takes nodes from the queue until the job slots or the commit are full.
func (e *Engine) planActions(ctx context.Context) {
	e.queue.requeueDelayed(e.config.Now())
	priorityCount := e.queue.pushCount
	if priorityCount > maxPriorityNodeCount || !e.jobs.hasPriorityCapacity() {
		priorityCount = 0
	}
	pass := planner.New(e.trees, conditions{e})
	for actionCount := 0; actionCount < maxActionsPerStep && !e.batch.isFull() && (priorityCount > 0 || e.jobs.hasCapacity()); priorityCount-- {
		node := e.queue.popNode()
		if node == nil {
			break
		}
		actionCount += e.advanceNode(ctx, node, pass.PlanNode)
	}
	if e.state.IsAuditPending && e.isReadyForAudit() {
		e.auditRestore(ctx)
	}
	e.queue.requeueDeferred(e.config.Now())
	e.queue.pushCount = 0
}

// advanceNode executes actions until node is in sync or must wait. It returns their number.
func (e *Engine) advanceNode(ctx context.Context, node *tree.Node, planNode func(*tree.Node) planner.Action) (actionCount int) {
	for ; ; actionCount++ {
		action := planNode(node)
		if e.state.IsAuditPending && !e.isAllowedBeforeAudit(action) {
			action.Kind = planner.Wait
		}
		switch {
		case action.Kind == planner.None && action.Node == node:
			e.finishNode(node)
		case action.Kind == planner.Skip && action.Node == node:
			delete(e.queue.delays, node)
			e.queue.skipNode(node)
		case action.Kind == planner.None || action.Kind == planner.Skip || action.Kind == planner.Wait:
			if !(conditions{e}).IsBusy(node) { // A busy node is queued when its job, commit or delay ends.
				e.queue.deferNode(node)
			}
		default:
			err := e.executeAction(ctx, action)
			if err == nil && !action.IsForDescendant && action.Members == nil {
				continue
			}
			e.handleFailure(action.Node, err)
			e.queue.deferNode(node)
			if err == nil {
				actionCount++
			}
		}
		return actionCount
	}
}

// finishNode drops the bookkeeping of a node that is in sync.
func (e *Engine) finishNode(node *tree.Node) {
	delete(e.queue.delays, node)
	e.jobs.forgetNode(node)
	if node.Local == nil {
		e.trees.ReleaseNode(node)
	}
}

func (e *Engine) executeAction(ctx context.Context, action planner.Action) error {
	switch node := action.Node; action.Kind {
	case planner.SetBase:
		e.trees.SetSynced(node, action.Base)
	case planner.Rebind:
		e.rebindNode(node, action.Other)
	case planner.KeepLocal:
		e.keepLocal(node, action.Members)
	case planner.KeepRemote:
		e.keepRemote(node, action.Members)
	case planner.Hash:
		return e.startJob(ctx, hashJob, node)
	case planner.Download:
		return e.downloadNode(ctx, node)
	case planner.MoveLocal:
		return e.moveLocal(node, node.Remote.Location)
	case planner.VacateLocal:
		return e.moveLocal(node, e.findTemporaryLocation(node.Local.Location))
	case planner.DeleteLocal:
		return e.deleteLocal(node)
	case planner.CopyConflict:
		return e.resolveEditConflict(ctx, node)
	case planner.RenameCollision:
		return e.renameCollision(node, action.Other)
	case planner.DownloadPackage:
		return e.downloadPackage(ctx, node, action.Members)
	case planner.UploadPackage:
		return e.uploadPackage(ctx, node, action.Members)
	case planner.Upload:
		return e.uploadNode(ctx, node)
	case planner.MoveRemote:
		return e.batchMove(action.Kind, node, node.Local.Location)
	case planner.VacateRemote:
		return e.batchMove(action.Kind, node, e.findTemporaryLocation(node.Remote.Location))
	case planner.DeleteRemote:
		return e.batchDeletion(node)
	default:
		panic(fmt.Sprintf("planner returned action %q for node %d", action.Kind, node.ID))
	}
	return nil
}

// handleFailure schedules the retry of node after err, which may be nil.
func (e *Engine) handleFailure(node *tree.Node, err error) {
	class := delayBlocked
	unsettled, isUnsettled := errors.AsType[transfer.UnsettledError](err)
	switch {
	case err == nil || errors.Is(err, errPostponed):
		return
	case errors.Is(err, localfs.ErrChanged):
		class = delayBrief
		e.requestNodeScan(node)
	case isUnsettled, errors.Is(err, transfer.ErrNeedsHash), errors.Is(err, errCopyUnsettled):
		class = delayBrief
	case errors.Is(err, staging.ErrInUse), errors.Is(err, transfer.ErrBeingWritten):
		class = delayInUse
	case e.queue.delays[node] == nil && len(e.queue.delays) < maxLoggedFailures && !errors.Is(err, context.Canceled):
		e.config.Logger.Warn("entry is blocked and will be retried", "path", getDisplayPath(node), "error", err)
	}
	e.queue.delayNode(node, class, err.Error(), e.config.Now())
	if isUnsettled {
		e.queue.setRetryTime(node, e.config.Now().Add(unsettled.Remaining))
	}
}

const maxLoggedFailures = 100

// requestNodeScan rescans the places where node is, and where it is to go.
func (e *Engine) requestNodeScan(node *tree.Node) {
	for _, entry := range [...]*tree.Entry{node.Local, node.Remote} {
		if entry != nil && entry.Parent.Local != nil {
			e.RequestScan(entry.GetPath(tree.Local), true)
		}
	}
}

// rebindNode executes planner.Rebind.
func (e *Engine) rebindNode(source, target *tree.Node) {
	if target.Local != nil {
		e.trees.TransferLocal(target, e.trees.AddNode(target.Kind), target.Local.Location)
	}
	if source.Remote == nil && source.Synced != nil && target.Synced == nil {
		// The server replaced source with target, so the synced content remains the base.
		e.trees.SetSynced(target, source.Synced.WithLocation(source.Local.Location))
	}
	for _, child := range e.trees.ListChildren(tree.Local, source) {
		if child.Synced != nil && child.Synced.Parent == source {
			e.trees.SetSynced(child, child.Synced.WithLocation(tree.Location{Parent: target, Name: child.Synced.Name}))
		}
	}
	target.SetFlag(tree.OverwrittenByMove, source.Remote != nil || source.HasFlag(tree.OverwrittenByMove))
	e.trees.TransferLocal(source, target, source.Local.Location)
}

// findFreeLocation returns the first name from formatName that neither tree uses in parent.
func (e *Engine) findFreeLocation(parent *tree.Node, formatName func(attempt int) string) tree.Location {
	for attempt := 1; ; attempt++ {
		if location := (tree.Location{Parent: parent, Name: formatName(attempt)}); !e.isOccupied(tree.Local, location) && !e.isOccupied(tree.Remote, location) {
			return location
		}
	}
}

func (e *Engine) findTemporaryLocation(current tree.Location) tree.Location {
	return e.findFreeLocation(current.Parent, func(attempt int) string { return names.FormatTemporaryName(current.Name, attempt) })
}

func (e *Engine) isOccupied(side tree.Side, location tree.Location) bool {
	for range e.trees.FindOccupants(side, location) {
		return true
	}
	return false
}
