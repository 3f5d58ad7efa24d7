package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/planner"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A commit is sent at a quarter of the server's limits. The rest is room for a whole package.
const (
	preferredOperationCount  = api.MaxOperationsPerCommit / 4
	preferredRefCount        = api.MaxRefsPerCommit / 4
	guardOperationCount      = 3
	maxPackageOperationCount = api.MaxOperationsPerCommit - guardOperationCount
)

// commitBatch is the commit that a planning pass assembles.
type commitBatch struct {
	commit   statedb.PendingCommit
	actions  map[*tree.Node]planner.Kind
	refCount int
	// halvingCount is the number of commits that a proxy has refused as too large.
	halvingCount int
	// isClosed means that the effects change the nodes from which further operations would be planned.
	isClosed bool
}

func (b *commitBatch) isFull() bool {
	return b.isClosed || len(b.commit.Operations) > (preferredOperationCount-1)>>b.halvingCount || b.refCount > (preferredRefCount-1)>>b.halvingCount
}

func (b *commitBatch) hasRoom(operationCount, refCount int) bool {
	return len(b.commit.Operations)+operationCount <= maxPackageOperationCount && (b.refCount == 0 || b.refCount+refCount <= api.MaxRefsPerCommit)
}

// getAction returns the action of node in b, or planner.None.
func (b *commitBatch) getAction(node *tree.Node) planner.Kind { return b.actions[node] }

// isBatched reports whether b has an operation of node.
func (b *commitBatch) isBatched(node *tree.Node) bool { return b.actions[node] != planner.None }

// addStagingOperation appends an operation on a staging directory. It has no effect on node, which only its refusal delays.
func (b *commitBatch) addStagingOperation(operation api.Operation, node *tree.Node) error {
	return b.addOperation(planner.UploadPackage, node, operation, nil)
}

// addOperation appends the operation after which node has the base synced.
func (b *commitBatch) addOperation(kind planner.Kind, node *tree.Node, operation api.Operation, synced *tree.Entry) error {
	refCount := len(operation.Blocks) + len(operation.Pages)
	if !b.hasRoom(1, refCount) {
		return errPostponed
	}
	if node.HasFlag(tree.UnsentConflict) && synced != nil {
		operation.ConflictOf = node.ConflictOf
	}
	if b.actions == nil {
		b.actions = map[*tree.Node]planner.Kind{}
	}
	b.actions[node], b.refCount = kind, b.refCount+refCount
	b.appendOperation(operation, node, synced)
	return nil
}

// appendOperation takes the root as node for the guard of a package, which has no effect.
func (b *commitBatch) appendOperation(operation api.Operation, node *tree.Node, synced *tree.Entry) {
	b.commit.Operations = append(b.commit.Operations, operation)
	b.commit.Effects = append(b.commit.Effects, statedb.Effect{Node: node, Synced: synced})
}

// appendBatch adds all of other, or returns false if b has too little room.
func (b *commitBatch) appendBatch(other *commitBatch) bool {
	if b.isFull() || len(b.commit.Operations)+len(other.commit.Operations) > api.MaxOperationsPerCommit || b.refCount+other.refCount > api.MaxRefsPerCommit {
		return false
	}
	if b.actions == nil {
		b.actions = map[*tree.Node]planner.Kind{}
	}
	maps.Copy(b.actions, other.actions)
	b.refCount += other.refCount
	b.commit.Operations, b.commit.Effects = append(b.commit.Operations, other.commit.Operations...), append(b.commit.Effects, other.commit.Effects...)
	b.commit.AttachedBlocks = append(b.commit.AttachedBlocks, other.commit.AttachedBlocks...)
	return true
}

// takeCommit empties the batch. It returns nil if there is no operation.
func (b *commitBatch) takeCommit() *statedb.PendingCommit {
	commit := b.commit
	if *b = (commitBatch{halvingCount: b.halvingCount}); len(commit.Operations) == 0 {
		return nil
	}
	// A random key cannot repeat after the state is restored from a backup, as a counter would.
	commit.IdempotencyKey = client.NewIdempotencyKey()
	return &commit
}

// getRemoteAddress expresses location relative to its nearest ancestor that exists on the server.
func getRemoteAddress(location tree.Location) (parentID api.FileID, path string) {
	for path = location.Name; location.Parent.Remote == nil; {
		location = location.Parent.Local.Location
		path = location.Name + "/" + path
	}
	return location.Parent.FileID, path
}

// committer assembles commits, sends them and applies their results.
type committer struct {
	*syncedDirectory
	destinations *destinationTracker
	jobs         *jobScheduler

	commitBatch
	// suspended is the open batch while collectBatch assembles another.
	suspended commitBatch
	// probeTimeout is positive while commits are unavailable. It limits how long one keeps the engine from applying remote changes.
	probeTimeout time.Duration
	// interruptionCount doubles the time for which journal entries wait for a commit, so that a slow one completes in the end.
	interruptionCount int
	probe             storageProbe
}

const initialProbeTimeout = 2 * time.Second

// errInterrupted ends an attempt for whose outcome journal entries have waited too long.
var errInterrupted = api.NewProblem(api.CodeUnavailable, "the commit had no reply while changes from the server were waiting")

// errCommitCanceled wraps a failure that cancelCommit has made final.
var errCommitCanceled = errors.New("the commit is canceled")

func (c *committer) getBaseRevision(node *tree.Node) api.Seq {
	if node.IsDirectory() {
		return c.state.Cursor
	}
	return node.Revision
}

// collectBatch returns the operations that addOperations adds, which the open batch does not get.
func (c *committer) collectBatch(addOperations func()) (collected commitBatch) {
	c.suspended, c.commitBatch = c.commitBatch, commitBatch{}
	addOperations()
	collected, c.commitBatch, c.suspended = c.commitBatch, c.suspended, commitBatch{}
	return collected
}

// isSuspended reports whether node has an operation in the batch that collectBatch has set aside.
func (c *committer) isSuspended(node *tree.Node) bool { return c.suspended.isBatched(node) }

func newPutOperation(version *tree.Entry, uploaded upload) api.Operation {
	operation := api.Operation{Op: api.OpPut, Blocks: uploaded.content.Blocks, Pages: uploaded.content.Pages}
	operation.ModifiedTime, operation.IsExecutable = time.Unix(0, version.ModifiedTime).UTC(), version.IsExecutable
	return operation
}

func (c *committer) batchPut(node *tree.Node, version *tree.Entry, uploaded upload) error {
	if err := c.batchVersion(node, version, newPutOperation(version, uploaded)); err != nil {
		return err
	}
	c.commit.AttachedBlocks = append(c.commit.AttachedBlocks, uploaded.attachedBlocks...)
	return nil
}

// batchVersion addresses operation, which creates or replaces the remote entry of node with version.
func (c *committer) batchVersion(node *tree.Node, version *tree.Entry, operation api.Operation) error {
	if operation.Op == api.OpPut || operation.Op == api.OpSymlink {
		addMark(&operation, c.classifier.findMark(node, version.ID))
	}
	switch {
	case node.Remote == nil:
		operation.ParentID, operation.Path = getRemoteAddress(version.Location)
	case c.getAction(node) == planner.MoveRemote:
		operation.FileID, operation.BaseRevision = node.FileID, node.Revision
		return c.addOperation(planner.MoveRemote, node, operation, version)
	default:
		operation.FileID, operation.BaseRevision, version = node.FileID, node.Revision, node.Synced.WithContent(version.Content)
	}
	return c.addOperation(planner.Upload, node, operation, version)
}

func (c *committer) newMoveOperation(node *tree.Node, destination tree.Location) api.Operation {
	operation := api.Operation{Op: api.OpMove, BaseRevision: c.getBaseRevision(node)}
	if node.Remote != nil {
		operation.FileID = node.FileID
	} else {
		operation.ParentID, operation.Path = getRemoteAddress(node.Local.Location)
	}
	operation.DestinationParentID, operation.Destination = getRemoteAddress(destination)
	return operation
}

func (c *committer) batchMove(kind planner.Kind, node *tree.Node, destination tree.Location) error {
	operation := c.newMoveOperation(node, destination)
	if kind == planner.MoveRemote && node.IsMoved(tree.Local) {
		addMark(&operation, c.classifier.findMoveMark(node))
	}
	err := c.addOperation(kind, node, operation, node.Synced.WithLocation(destination))
	if err == nil && kind == planner.MoveRemote && planner.IsMovedAndEdited(node) {
		return c.moveDeletedCompanions(node)
	}
	return err
}

// moveDeletedCompanions keeps the locally deleted companions of primary beside it on the server, so that its edit and their deletion are one commit.
func (c *committer) moveDeletedCompanions(primary *tree.Node) (err error) {
	for _, name := range companions.ListCompanionNames(primary.Remote.Name) {
		companion := c.trees.FindChild(tree.Remote, tree.Location{Parent: primary.Remote.Parent, Name: name})
		if companion == nil || companion.Kind != localfs.KindFile || !companion.IsDeletedLocally() || companion.Remote.DiffersFrom(companion.Synced) ||
			c.isBatched(companion) || c.queue.isDelayed(companion) {
			continue
		}
		destination := tree.Location{Parent: primary.Local.Parent, Name: companions.RenameCompanion(name, primary.Local.Name)}
		if companions.GetPrimaryName(destination.Name) == primary.Local.Name && !c.trees.IsOccupied(tree.Remote, destination) {
			err = cmp.Or(err, c.batchMove(planner.VacateRemote, companion, destination))
		}
	}
	return err
}

// batchDeletion checks once more that node is absent from a directory that is itself intact.
func (c *committer) batchDeletion(node *tree.Node) error {
	if err := c.destinations.checkDeletable(node); err != nil {
		return err
	}
	location := node.Remote.Location
	if location.Parent.Local != nil {
		if err := errors.Join(c.scanner.GetListingError(location.Parent), c.verifyDirectory(location.Parent)); err != nil {
			return err
		}
		path := location.GetPath(tree.Local)
		if info, err := c.config.Filesystem.Stat(path); err != nil && !localfs.IsAbsent(err) {
			return err
		} else if err == nil && c.scanner.IsSyncable(path, info) && !c.trees.IsOccupied(tree.Local, location) {
			return localfs.ErrChanged
		}
	}
	return c.addOperation(planner.DeleteRemote, node, api.Operation{Op: api.OpDelete, FileID: node.FileID, BaseRevision: c.getBaseRevision(node)}, nil)
}

// sendPendingCommit returns nil once the outcome of the pending commit, if any, is known.
func (c *committer) sendPendingCommit(ctx context.Context) error {
	commit := c.state.Commit
	if commit == nil {
		return nil
	}
	result, err := c.sendCommit(ctx, commit)
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && (isRefusalOfOperations(problem) || errors.Is(err, errCommitCanceled)) {
		c.recordRefusedSaves(commit, problem)
		if c.handleRefusal(commit, problem); problem.Code == api.CodeUnavailable {
			c.suspendSaves(ctx, commit)
		}
	} else if err != nil {
		return err
	} else {
		c.state.CommittedSeq = max(c.state.CommittedSeq, result.Seq)
		for index, effect := range commit.Effects {
			c.applyEffect(commit.Operations[index], effect, result.Files[index])
		}
	}
	c.state.Commit, c.queue.hasProgress = nil, true
	return nil
}

// sendCommit attaches blocks to the first attempt only. Unless that was applied, the next one gives
// api.CodeMissingBlocks and a job uploads them, so that unavailable storage does not block the engine.
func (c *committer) sendCommit(ctx context.Context, commit *statedb.PendingCommit) (api.CommitResult, error) {
	request := client.Commit{Operations: commit.Operations, HistoryID: c.state.HistoryID, IdempotencyKey: commit.IdempotencyKey, KeepLogs: true}
	request.Blocks, commit.AttachedBlocks = commit.AttachedBlocks, nil
	for _, attached := range request.Blocks {
		c.transfers.UploadedBytes.Add(int64(attached.Size))
	}
	result, err := c.attemptCommit(ctx, request)
	switch code := api.GetCode(err); {
	case code == api.CodeUnavailable: // The cancellation needs no storage node.
		return c.cancelCommit(ctx, request, errors.Join(err, errCommitCanceled))
	case len(request.Blocks) > 0 && (code == api.CodeStorageFull || code == api.CodeInvalidBlock || code == api.CodeTooLarge):
		return c.sendCommit(ctx, commit)
	case code == api.CodeMissingBlocks || code == api.CodeStorageFull || errors.Is(err, client.ErrProxyBodyLimit):
		return c.cancelCommit(ctx, request, err)
	}
	return result, err
}

func (c *committer) attemptCommit(ctx context.Context, request client.Commit) (api.CommitResult, error) {
	attemptContext, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	delay, hasContent := initialProbeTimeout<<c.interruptionCount, slices.ContainsFunc(request.Operations, needsStorage)
	c.watchEntries(c.state.Cursor, func() {
		time.AfterFunc(delay, func() { interrupt(errInterrupted) })
		time.AfterFunc(initialProbeTimeout, func() {
			if hasContent && c.probe.isRunning.Load() {
				interrupt(errInterrupted)
			}
		})
	})
	defer c.watchEntries(0, nil)
	if c.probeTimeout > 0 {
		var cancel context.CancelFunc
		attemptContext, cancel = context.WithTimeout(attemptContext, c.probeTimeout)
		defer cancel()
	}
	result, err := c.config.Server.Commit(attemptContext, c.config.Namespace, request)
	isInterrupted := err != nil && errors.Is(context.Cause(attemptContext), errInterrupted) && (api.GetCode(err) == "" || errors.Is(err, context.Canceled) || errors.Is(err, errInterrupted))
	if c.interruptionCount++; !isInterrupted {
		c.interruptionCount = 0
	}
	switch {
	case isInterrupted:
		err = errInterrupted
	case api.GetCode(err) == api.CodeUnavailable:
		c.probeTimeout = initialProbeTimeout
	case err != nil && api.GetCode(err) == "" && attemptContext.Err() != nil && ctx.Err() == nil:
		err = api.NewProblem(api.CodeUnavailable, "the commit had no reply within %s", c.probeTimeout)
		c.probeTimeout *= 2 // The link may be slow.
	case err == nil && slices.ContainsFunc(request.Operations, func(operation api.Operation) bool { return operation.Op == api.OpPut }):
		c.probeTimeout = 0
	}
	return result, err
}

// cancelCommit makes refusal final. The server does not record it under the idempotency key, so a delayed attempt
// of request could still be applied. Deleting a file ID that never exists records a refusal under that key.
// If a delayed attempt has used the key first, cancelCommit returns the outcome of that attempt instead.
func (c *committer) cancelCommit(ctx context.Context, request client.Commit, refusal error) (api.CommitResult, error) {
	cancellation := client.Commit{
		Operations: []api.Operation{{Op: api.OpDelete, FileID: math.MaxInt64, BaseRevision: 1}},
		HistoryID:  request.HistoryID, IdempotencyKey: request.IdempotencyKey,
	}
	_, err := c.config.Server.Commit(ctx, c.config.Namespace, cancellation)
	switch code := api.GetCode(err); {
	case code == api.CodeIdempotencyKeyReused:
		result, err := c.config.Server.Commit(ctx, c.config.Namespace, request)
		if errors.Is(err, client.ErrProxyBodyLimit) { // The outcome stays unknown.
			err = api.NewProblem(api.CodeInternal, "%v", err)
		}
		return result, err
	case err == nil || code == api.CodeConflict || code == api.CodeNotFound:
		err = refusal
	}
	return api.CommitResult{}, err
}

// isRefusalOfOperations is false for refusals that say nothing about an earlier attempt.
func isRefusalOfOperations(problem *api.Problem) bool {
	switch problem.Code {
	case api.CodeUnauthenticated, api.CodeNamespaceNotFound, api.CodeHistoryMismatch, api.CodeOverloaded:
		return false
	}
	return problem.Status < http.StatusInternalServerError || problem.Code == api.CodeStorageFull
}

func (c *committer) applyEffect(operation api.Operation, effect statedb.Effect, result api.FileResult) {
	node := effect.Node
	// Creating a directory that another device has just created succeeds with that device's revision.
	c.state.CommittedSeq = max(c.state.CommittedSeq, result.Revision)
	if node.ID == tree.RootID {
		c.classifier.applyGuard(operation)
		return
	}
	c.queue.pushNode(node)
	isOfOtherEntry := operation.FileID != 0 && operation.FileID != node.FileID
	if isOfOtherEntry && operation.Op == api.OpMove {
		c.adoptStagedPackage(node, c.trees.FindByFileID(operation.FileID), effect.Synced.Location)
		return
	}
	if isOfOtherEntry || effect.Synced == nil && operation.Op != api.OpDelete {
		return // See addStagingOperation.
	}
	if owner := c.trees.FindByFileID(result.FileID); owner != nil && owner != node {
		return // The other device moved a known directory there; the planner sees a name collision.
	}
	if operation.Op == api.OpDelete {
		for _, descendant := range c.trees.ListSubtree(tree.Remote, node) {
			c.trees.SetSynced(descendant, nil)
		}
	}
	if effect.Synced != nil && node.Synced != nil && node.Remote != nil && node.Remote.HasSameData(node.Synced.Content) && !node.Remote.HasSameData(effect.Synced.Content) {
		// The history may change before the journal entry of the commit arrives. The next Save reports a failure of the store.
		_ = c.config.Database.RecordSupersededVersion(node.FileID, node.Remote.Content)
	}
	if node.Local == nil {
		node.Fingerprint.Stamp = 0 // It vouched for the previous synced content.
	}
	c.classifier.applyEffect(operation, node, effect.Synced, c.lostChanges.IsResubmitted(node))
	// A conflict copy whose original is unknown is listed through a link to itself, which needs its file ID.
	needsOwnLink := node.HasFlag(tree.UnsentConflict) && node.ConflictOf == 0 && effect.Synced != nil
	if needsOwnLink {
		node.ConflictOf = result.FileID
	}
	node.SetFlag(tree.UnsentConflict, needsOwnLink)
	node.SetFlag(tree.OverwrittenByMove, false)
	node.SetFlag(tree.AuthoredHere, operation.Op == api.OpPut || node.HasFlag(tree.AuthoredHere))
	c.jobs.forgetNode(node)
	c.trees.SetSynced(node, effect.Synced)
	c.trees.SetFileID(node, result.FileID)
}

// handleRefusal delays the refused operation and queues the others, so that one bad entry does not stall the rest.
func (c *committer) handleRefusal(commit *statedb.PendingCommit, problem *api.Problem) {
	c.remote.needsJournalRead = true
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
		case canShrink, problem.OperationIndex != nil && *problem.OperationIndex != index:
			c.queue.pushNode(node)
		case problem.Code == api.CodeMissingBlocks:
			c.jobs.forgetNode(node)
			c.jobs.missingBlocks[node] = problem.MissingBlocks
			fallthrough
		case problem.Code == api.CodeConflict, problem.Code == api.CodeIdempotencyKeyReused, problem == errInterrupted: // See cancelCommit.
			c.queue.delayNode(node, delayBrief, problem.Error(), c.config.Now())
		default:
			c.handleFailure(node, problem)
		}
	}
}

// findCommittableUpload returns the state in which node was uploaded, if that version needs no other file and fits into the batch.
func (c *committer) findCommittableUpload(node *tree.Node) (start tree.State, isFound bool) {
	uploaded, isFound := c.jobs.findStandaloneUpload(node)
	return uploaded.startState, isFound && c.hasRoom(1, uploaded.countRefs())
}

// batchUploadedVersion executes planner.CommitUploaded.
func (c *committer) batchUploadedVersion(node *tree.Node) error {
	uploaded, _ := c.jobs.findStandaloneUpload(node)
	c.jobs.dropStandaloneUpload(node)
	return c.batchPut(node, uploaded.startState.Local, uploaded)
}
