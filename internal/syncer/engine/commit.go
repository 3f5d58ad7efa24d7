package engine

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/syncer/localfs"
	"github.com/tessera-drive/tessera/internal/syncer/planner"
	"github.com/tessera-drive/tessera/internal/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// A commit is sent at a quarter of the server's limits. The rest is room for a whole package.
const (
	preferredOperationCount = api.MaxOperationsPerCommit / 4
	preferredRefCount       = api.MaxRefsPerCommit / 4
	guardOperationCount     = 2
)

// commitBatch is the commit that a planning pass assembles.
type commitBatch struct {
	commit   statedb.PendingCommit
	actions  map[*tree.Node]planner.Kind
	refCount int
}

func (b *commitBatch) isFull() bool {
	return len(b.commit.Operations) >= preferredOperationCount || b.refCount >= preferredRefCount
}

// addOperation appends the operation after which node has the base synced.
func (b *commitBatch) addOperation(kind planner.Kind, node *tree.Node, operation api.Operation, synced *tree.Entry) error {
	refCount := len(operation.Blocks) + len(operation.Pages)
	if len(b.commit.Operations) >= api.MaxOperationsPerCommit-guardOperationCount || b.refCount > 0 && b.refCount+refCount > api.MaxRefsPerCommit {
		return errPostponed
	}
	if node.HasFlag(tree.UnsentConflict) && kind != planner.DeleteRemote {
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

// takeCommit empties the batch. It returns nil if there is no operation.
func (b *commitBatch) takeCommit() *statedb.PendingCommit {
	commit := b.commit
	if *b = (commitBatch{}); len(commit.Operations) == 0 {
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

func (e *Engine) getBaseRevision(node *tree.Node) api.Seq {
	if node.IsDirectory() {
		return e.state.Cursor
	}
	return node.Revision
}

// uploadNode executes planner.Upload. A file needs two passes: its blocks are uploaded first.
func (e *Engine) uploadNode(ctx context.Context, node *tree.Node) error {
	operation, synced := api.Operation{Op: api.OpMkdir}, node.Local
	var attachedBlocks []block.Block
	switch node.Kind {
	case localfs.KindSymlink:
		operation.Op, operation.Target = api.OpSymlink, node.Local.Target
	case localfs.KindFile:
		if e.isSavedByStaleEditor(node) {
			return e.makeConflictCopy(node)
		}
		uploaded, isUploaded := e.jobs.findUpload(node)
		if !isUploaded {
			return e.startJob(ctx, uploadJob, node)
		}
		operation.Op, operation.Blocks, operation.Pages = api.OpPut, uploaded.content.Blocks, uploaded.content.Pages
		attachedBlocks = uploaded.attachedBlocks
		operation.ModifiedTime, operation.IsExecutable = time.Unix(0, node.Local.ModifiedTime).UTC(), node.Local.IsExecutable
	}
	if node.Remote == nil {
		operation.ParentID, operation.Path = getRemoteAddress(node.Local.Location)
	} else {
		operation.FileID, operation.BaseRevision, synced = node.FileID, node.Revision, node.Synced.WithContent(node.Local.Content)
	}
	if err := e.batch.addOperation(planner.Upload, node, operation, synced); err != nil {
		return err
	}
	e.batch.commit.AttachedBlocks = append(e.batch.commit.AttachedBlocks, attachedBlocks...)
	return nil
}

func (e *Engine) newMoveOperation(node *tree.Node, destination tree.Location) api.Operation {
	operation := api.Operation{Op: api.OpMove, BaseRevision: e.getBaseRevision(node)}
	if node.Remote != nil {
		operation.FileID = node.FileID
	} else {
		operation.ParentID, operation.Path = getRemoteAddress(node.Local.Location)
	}
	operation.DestinationParentID, operation.Destination = getRemoteAddress(destination)
	return operation
}

func (e *Engine) batchMove(kind planner.Kind, node *tree.Node, destination tree.Location) error {
	return e.batch.addOperation(kind, node, e.newMoveOperation(node, destination), node.Synced.WithLocation(destination))
}

// batchDeletion checks once more that node is absent from a directory that is itself intact.
func (e *Engine) batchDeletion(node *tree.Node) error {
	location := node.Remote.Location
	if location.Parent.Local != nil {
		if err := errors.Join(e.scanner.GetListingError(location.Parent), e.verifyDirectory(location.Parent)); err != nil {
			return err
		}
		path := location.GetPath(tree.Local)
		if info, err := e.config.Filesystem.Stat(path); err != nil && !localfs.IsAbsent(err) {
			return err
		} else if err == nil && e.scanner.IsSyncable(path, info) && !e.isOccupied(tree.Local, location) {
			return localfs.ErrChanged
		}
	}
	return e.batch.addOperation(planner.DeleteRemote, node, api.Operation{Op: api.OpDelete, FileID: node.FileID, BaseRevision: e.getBaseRevision(node)}, nil)
}

// sendPendingCommit returns nil once the outcome of the pending commit, if any, is known.
func (e *Engine) sendPendingCommit(ctx context.Context) error {
	commit := e.state.Commit
	if commit == nil {
		return nil
	}
	result, err := e.sendCommit(ctx, commit)
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && isRefusalOfOperations(problem) {
		e.handleRefusal(commit, problem)
	} else if err != nil {
		return err
	} else {
		e.state.CommittedSeq = max(e.state.CommittedSeq, result.Seq)
		for index, effect := range commit.Effects {
			e.applyEffect(commit.Operations[index], effect, result.Files[index])
		}
	}
	e.state.Commit, e.queue.hasProgress = nil, true
	return nil
}

// sendCommit attaches blocks to the first attempt only. Unless that was applied, the next one gives
// api.CodeMissingBlocks and a job uploads them, so that unavailable storage does not block the engine.
func (e *Engine) sendCommit(ctx context.Context, commit *statedb.PendingCommit) (api.CommitResult, error) {
	request := client.Commit{Operations: commit.Operations, HistoryID: e.state.HistoryID, IdempotencyKey: commit.IdempotencyKey}
	request.Blocks, commit.AttachedBlocks = commit.AttachedBlocks, nil
	for _, attached := range request.Blocks {
		e.transfers.UploadedBytes.Add(int64(attached.Size))
	}
	result, err := e.config.Server.Commit(ctx, e.config.Namespace, request)
	switch code := api.GetCode(err); {
	case len(request.Blocks) > 0 && (code == api.CodeStorageFull || code == api.CodeInvalidBlock):
		return e.sendCommit(ctx, commit)
	case code == api.CodeMissingBlocks || code == api.CodeStorageFull:
		return e.cancelCommit(ctx, request, err)
	}
	return result, err
}

// cancelCommit makes refusal final. The server does not record it under the idempotency key, so a delayed attempt
// of request could still be applied. Deleting a file ID that never exists records a refusal under that key.
// If a delayed attempt has used the key first, cancelCommit returns the outcome of that attempt instead.
func (e *Engine) cancelCommit(ctx context.Context, request client.Commit, refusal error) (api.CommitResult, error) {
	cancellation := client.Commit{
		Operations: []api.Operation{{Op: api.OpDelete, FileID: math.MaxInt64, BaseRevision: 1}},
		HistoryID:  request.HistoryID, IdempotencyKey: request.IdempotencyKey,
	}
	_, err := e.config.Server.Commit(ctx, e.config.Namespace, cancellation)
	switch code := api.GetCode(err); {
	case code == api.CodeIdempotencyKeyReused:
		return e.config.Server.Commit(ctx, e.config.Namespace, request)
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

func (e *Engine) applyEffect(operation api.Operation, effect statedb.Effect, result api.FileResult) {
	node := effect.Node
	// Creating a directory that another device has just created succeeds with that device's revision.
	e.state.CommittedSeq = max(e.state.CommittedSeq, result.Revision)
	if node.ID == tree.RootID {
		return
	}
	e.queue.pushNode(node)
	if owner := e.trees.FindByFileID(result.FileID); owner != nil && owner != node {
		return // The other device moved a known directory there; the planner sees a name collision.
	}
	if operation.Op == api.OpDelete {
		for _, descendant := range e.trees.ListSubtree(tree.Remote, node) {
			e.trees.SetSynced(descendant, nil)
		}
	}
	if node.Local == nil {
		node.Fingerprint.Stamp = 0 // It vouched for the previous synced content.
	}
	node.SetFlag(tree.UnsentConflict|tree.OverwrittenByMove, false)
	node.SetFlag(tree.AuthoredHere, operation.Op == api.OpPut || node.HasFlag(tree.AuthoredHere))
	e.jobs.forgetNode(node)
	e.trees.SetFileID(node, result.FileID)
	e.trees.SetSynced(node, effect.Synced)
}

// handleRefusal delays the refused operation and queues the others, so that one bad entry does not stall the rest.
func (e *Engine) handleRefusal(commit *statedb.PendingCommit, problem *api.Problem) {
	e.remote.needsJournalRead = true
	for index, effect := range slices.Backward(commit.Effects) {
		switch node := effect.Node; {
		case node.ID == tree.RootID:
			// The guard of a package follows its operations. Delaying one of them delays the package.
			if problem.OperationIndex != nil && *problem.OperationIndex == index {
				problem.OperationIndex = new(index - 1)
			}
		case problem.OperationIndex != nil && *problem.OperationIndex != index:
			e.queue.pushNode(node)
		case problem.Code == api.CodeMissingBlocks:
			e.jobs.forgetNode(node)
			e.jobs.missingBlocks[node] = problem.MissingBlocks
			fallthrough
		case problem.Code == api.CodeConflict, problem.Code == api.CodeIdempotencyKeyReused: // See cancelCommit.
			e.queue.delayNode(node, delayBrief, problem.Error(), e.config.Now())
		default:
			e.handleFailure(node, problem)
		}
	}
}
