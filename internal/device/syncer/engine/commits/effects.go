package commits

import (
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

func (c *Queue) applyEffect(operation api.Operation, effect statedb.Effect, result api.FileResult) {
	node := effect.Node
	// Creating a directory that another device has just created succeeds with that device's revision.
	c.State.CommittedSeq = max(c.State.CommittedSeq, result.Revision)
	if node.ID == tree.RootID {
		c.Classifier.ApplyGuard(operation)
		return
	}
	c.Queue.PushNode(node)
	isOfOtherEntry := operation.FileID != 0 && operation.FileID != node.FileID
	if isOfOtherEntry && operation.Op == api.OpMove {
		c.adoptStagedPackage(node, c.Trees.FindByFileID(operation.FileID), effect.Synced.Location)
		return
	}
	if isOfOtherEntry || effect.Synced == nil && operation.Op != api.OpDelete {
		return // See AddStagingOperation.
	}
	if owner := c.Trees.FindByFileID(result.FileID); owner != nil && owner != node {
		return // The other device moved a known directory there; the planner sees a name collision.
	}
	if operation.Op == api.OpDelete {
		for _, descendant := range c.Trees.ListSubtree(tree.Remote, node) {
			c.Trees.SetSynced(descendant, nil)
		}
	}
	if effect.Synced != nil && node.Synced != nil && node.Remote != nil && node.Remote.HasSameData(node.Synced.Content) && !node.Remote.HasSameData(effect.Synced.Content) {
		// The history may change before the journal entry of the commit arrives. The next Save reports a failure of the store.
		_ = c.Database.RecordSupersededVersion(node.FileID, node.Remote.Content)
	}
	if node.Local == nil {
		node.Fingerprint.Stamp = 0 // It vouched for the previous synced content.
	}
	c.Classifier.ApplyEffect(operation, node, effect.Synced, c.LostChanges.IsResubmitted(node))
	// A conflict copy whose original is unknown is listed through a link to itself, which needs its file ID.
	needsOwnLink := node.HasFlag(tree.UnsentConflict) && node.ConflictOf == 0 && effect.Synced != nil
	if needsOwnLink {
		node.ConflictOf = result.FileID
	}
	node.SetFlag(tree.UnsentConflict, needsOwnLink)
	node.SetFlag(tree.OverwrittenByMove, false)
	node.SetFlag(tree.AuthoredHere, operation.Op == api.OpPut || node.HasFlag(tree.AuthoredHere))
	c.Jobs.ForgetNode(node)
	c.Trees.SetSynced(node, effect.Synced)
	c.Trees.SetFileID(node, result.FileID)
}

// handleRefusal delays the refused operation and queues the others, so that one bad entry does not stall the rest.
func (c *Queue) handleRefusal(commit *statedb.PendingCommit, problem *api.Problem) {
	c.Session.RequestJournalRead()
	canShrink := problem.Code == api.CodeTooLarge && problem.OperationIndex == nil && len(commit.Effects) > 1 && preferredOperationCount>>c.halvingCount > 1
	if canShrink {
		c.halvingCount++
	}
	for index, effect := range slices.Backward(commit.Effects) {
		switch node := effect.Node; {
		case node.ID == tree.RootID:
			// The guard of a package follows its operations. Delaying one of them delays the package.
			if problem.OperationIndex != nil && *problem.OperationIndex == index {
				problem.OperationIndex = new(index - 1)
			}
		case isLikelyOverQuota(commit, problem, index):
			c.Queue.HandleFailure(node, problem)
		case canShrink, problem.OperationIndex != nil && *problem.OperationIndex != index:
			c.Queue.PushNode(node)
		case problem.Code == api.CodeMissingBlocks:
			c.Jobs.RepeatUpload(node, problem.MissingBlocks)
			fallthrough
		case problem.Code == api.CodeConflict, problem.Code == api.CodeIdempotencyKeyReused, problem == errInterrupted: // See cancelCommit.
			c.Queue.DelayNode(node, workqueue.DelayBrief, problem.Error())
		default:
			c.Queue.HandleFailure(node, problem)
		}
	}
}

// isLikelyOverQuota reports whether the operation at index follows one that a quota has refused, and has at least half
// its size. Delaying those too takes one commit for each halving of the size, instead of one for each file.
func isLikelyOverQuota(commit *statedb.PendingCommit, problem *api.Problem, index int) bool {
	if problem.Code != api.CodeQuotaExceeded || problem.OperationIndex == nil || index <= *problem.OperationIndex || commit.Operations[index].Op != api.OpPut {
		return false
	}
	refused, later := commit.Effects[max(*problem.OperationIndex, 0)].Synced, commit.Effects[index].Synced
	return refused != nil && later != nil && later.Size > refused.Size/2
}

// The server does not record some refusals under the idempotency key, and then refuses a cancellation too.
// A delayed attempt of that commit can be applied later. It is then this device's save, and no concurrent one.

// recordRefusedSaves runs when the engine gives up commit.
func (c *Queue) recordRefusedSaves(commit *statedb.PendingCommit, problem *api.Problem) {
	if problem.Code != api.CodeForbidden && !problem.Code.IsOutOfSpace() {
		return
	}
	for index, effect := range commit.Effects {
		if node, operation := effect.Node, commit.Operations[index]; !node.IsDirectory() && effect.Synced != nil && operation.Op != api.OpMove {
			c.Database.RecordRefusedSave(node.ID, operation.BaseRevision, effect.Synced.Content)
		}
	}
}

// StagingNamePrefix starts the name of a remote directory in which a large package is built.
const StagingNamePrefix = ".#upload-"

// FindPackageSource returns the remote package whose excluded members belong to the local package root, or nil.
func (c *Queue) FindPackageSource(root *tree.Node) *tree.Node {
	if root.Remote != nil {
		return root
	}
	if original := c.Trees.FindByFileID(root.ConflictOf); original != nil && original.Remote != nil && root.IsDirectory() && !c.Selection.IsExcluded(original) {
		return original
	}
	return nil
}

// adoptStagedPackage follows the commit of publishPackage. It gives the local entries of root to the nodes of staging, which now has location.
func (c *Queue) adoptStagedPackage(root, staging *tree.Node, location tree.Location) {
	isRemoteOnly := map[string]bool{}
	if source := c.FindPackageSource(root); source != nil {
		for _, member := range c.Trees.ListSubtree(tree.Remote, source) {
			isRemoteOnly[api.FoldName(tree.GetRelativePath(tree.Remote, source, member))] = member.Local == nil && member.Synced == nil || c.Selection.IsExcluded(member)
		}
	}
	isUnchanged := map[*tree.Node]bool{}
	for _, member := range c.Trees.ListSubtree(tree.Local, root) {
		if isUnchanged[member] = member.Local != nil && member.Synced != nil && member.Local.Content == member.Synced.Content; member.Remote == nil {
			c.Trees.SetSynced(member, nil)
		}
	}
	for _, member := range c.Trees.ListSubtree(tree.Remote, root) {
		c.Trees.SetSynced(member, nil)
	}
	for _, target := range c.Trees.ListSubtree(tree.Remote, staging) {
		source, synced := root, target.Remote.WithLocation(location)
		if target != staging {
			source, synced = c.Trees.FindChild(tree.Local, target.Remote.Location), target.Remote
		}
		if source != nil && source.Local != nil && source.Kind == target.Kind {
			target.Base, target.Flags = source.Base, source.Flags&(tree.AuthoredHere|tree.HashedWhileOpen|tree.PresumedUnwritten)
			if source.Kind == localfs.KindFile && !isUnchanged[source] && (source.Remote == nil || !source.Remote.HasSameData(synced.Content)) {
				target.SetFlag(tree.AuthoredHere, true) // As applyEffect does for a put outside a staging directory.
			}
			if isUnchanged[source] && source.Local.HasSameData(synced.Content) {
				synced = synced.WithContent(source.Local.Content) // Another device may have changed its attributes.
			}
			c.Store.TransferLocal(source, target)
		} else if target != staging && isRemoteOnly[api.FoldName(tree.GetRelativePath(tree.Remote, staging, target))] {
			continue
		}
		c.Trees.SetSynced(target, synced)
	}
}
