// Package commits is the engine's only way to change the server's metadata. It has one open batch and at most one pending commit.
//
//  1. A commit is in the state, fsynced, before it is sent.
//  2. It is sent under one idempotency key until its outcome is known. Nothing is planned, and no journal entry is applied, meanwhile.
//  3. The synced tree gets its effects only after the acknowledgement.
package commits

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/classifier"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/jobs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/fork"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Server is the part of *client.Client that the commit queue uses.
type Server interface {
	Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error)
	UploadBlocks(ctx context.Context, namespace api.NamespaceID, blocks []block.Block) ([]string, error)
}

// Queue assembles commits, sends them and applies their results.
type Queue struct {
	Trees       *tree.Tree
	State       *statedb.State
	Transfers   *transfer.Manager
	LostChanges *fork.Tracker
	Queue       *workqueue.Queue
	Session     interface{ RequestJournalRead() }
	Selection   interface{ IsExcluded(node *tree.Node) bool }
	Jobs        *jobs.Scheduler
	Classifier  *classifier.Classifier
	Database    *statedb.Database
	Server      Server
	RunJob      inbox.JobRunner
	Namespace   api.NamespaceID
	Inbox       interface {
		WatchEntries(appliedSeq api.Seq, onNewEntry func())
	}
	Store interface {
		TransferLocal(source, target *tree.Node)
	}

	Batch
	// suspended is the open batch while CollectBatch assembles another.
	suspended Batch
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

// CollectBatch returns the operations that addOperations adds, which the open batch does not get.
func (c *Queue) CollectBatch(addOperations func()) (collected Batch) {
	c.suspended, c.Batch = c.Batch, Batch{}
	addOperations()
	collected, c.Batch, c.suspended = c.Batch, c.suspended, Batch{}
	return collected
}

// IsSuspended reports whether node has an operation in the batch that CollectBatch has set aside.
func (c *Queue) IsSuspended(node *tree.Node) bool { return c.suspended.IsBatched(node) }

// SendPendingCommit returns nil once the outcome of the pending commit, if any, is known.
func (c *Queue) SendPendingCommit(ctx context.Context) error {
	commit := c.State.Commit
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
		c.State.CommittedSeq = max(c.State.CommittedSeq, result.Seq)
		for index, effect := range commit.Effects {
			c.applyEffect(commit.Operations[index], effect, result.Files[index])
		}
	}
	c.State.Commit = nil
	c.Queue.ReportProgress()
	return nil
}

// sendCommit attaches blocks to the first attempt only. Unless that was applied, the next one gives
// api.CodeMissingBlocks and a job uploads them, so that unavailable storage does not block the engine.
func (c *Queue) sendCommit(ctx context.Context, commit *statedb.PendingCommit) (api.CommitResult, error) {
	request := client.Commit{Operations: commit.Operations, HistoryID: c.State.HistoryID, IdempotencyKey: commit.IdempotencyKey, KeepLogs: true}
	request.Blocks, commit.AttachedBlocks = commit.AttachedBlocks, nil
	for _, attached := range request.Blocks {
		c.Transfers.UploadedBytes.Add(int64(attached.Size))
	}
	result, err := c.attemptCommit(ctx, request)
	switch code := api.GetCode(err); {
	case code == api.CodeUnavailable: // The cancellation needs no storage node.
		return c.cancelCommit(ctx, request, errors.Join(err, errCommitCanceled))
	case len(request.Blocks) > 0 && (code == api.CodeStorageFull || code == api.CodeInvalidBlock || code == api.CodeTooLarge):
		return c.sendCommit(ctx, commit)
	case code == api.CodeMissingBlocks || code.IsOutOfSpace() || errors.Is(err, client.ErrProxyBodyLimit):
		return c.cancelCommit(ctx, request, err)
	}
	return result, err
}

func (c *Queue) attemptCommit(ctx context.Context, request client.Commit) (api.CommitResult, error) {
	attemptContext, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	delay, hasContent := initialProbeTimeout<<c.interruptionCount, slices.ContainsFunc(request.Operations, needsStorage)
	c.Inbox.WatchEntries(c.State.Cursor, func() {
		time.AfterFunc(delay, func() { interrupt(errInterrupted) })
		time.AfterFunc(initialProbeTimeout, func() {
			if hasContent && c.probe.isRunning.Load() {
				interrupt(errInterrupted)
			}
		})
	})
	defer c.Inbox.WatchEntries(0, nil)
	if c.probeTimeout > 0 {
		var cancel context.CancelFunc
		attemptContext, cancel = context.WithTimeout(attemptContext, c.probeTimeout)
		defer cancel()
	}
	result, err := c.Server.Commit(attemptContext, c.Namespace, request)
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
func (c *Queue) cancelCommit(ctx context.Context, request client.Commit, refusal error) (api.CommitResult, error) {
	cancellation := client.Commit{
		Operations: []api.Operation{{Op: api.OpDelete, FileID: math.MaxInt64, BaseRevision: 1}},
		HistoryID:  request.HistoryID, IdempotencyKey: request.IdempotencyKey,
	}
	_, err := c.Server.Commit(ctx, c.Namespace, cancellation)
	switch code := api.GetCode(err); {
	case code == api.CodeIdempotencyKeyReused:
		result, err := c.Server.Commit(ctx, c.Namespace, request)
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
	return problem.Status < http.StatusInternalServerError || problem.Code.IsOutOfSpace()
}

// SealBatch makes the open batch the pending commit, unless it is empty. It reports whether it did. The caller then saves the state.
func (c *Queue) SealBatch() bool {
	commit := c.commit
	if c.Batch = (Batch{halvingCount: c.halvingCount}); len(commit.Operations) == 0 {
		return false
	}
	// A random key cannot repeat after the state is restored from a backup, as a counter would.
	commit.IdempotencyKey, c.State.Commit = client.NewIdempotencyKey(), &commit
	return true
}

// DiscardPendingCommit follows a change of history. Its nodes are planned again.
func (c *Queue) DiscardPendingCommit() {
	for _, effect := range cmp.Or(c.State.Commit, &statedb.PendingCommit{}).Effects {
		if effect.Node.ID != tree.RootID {
			c.Queue.PushNode(effect.Node)
		}
	}
	c.State.Commit = nil
}

// ForgetCommittedSeq lets planning proceed although the journal may never reach the last acknowledged commit.
func (c *Queue) ForgetCommittedSeq() { c.State.CommittedSeq = 0 }

// CreateRoot creates the synced subdirectory at rootPath in the history historyID. It is not queued, because the
// pending commit belongs to the former history, and because a repeated creation of a directory is harmless.
func (c *Queue) CreateRoot(ctx context.Context, rootPath, historyID string) error {
	commit := client.Commit{Operations: []api.Operation{{Op: api.OpMkdir, Path: rootPath}}, HistoryID: historyID, IdempotencyKey: client.NewIdempotencyKey()}
	_, err := c.Server.Commit(ctx, c.Namespace, commit)
	return err
}

// No remote change is applied while a commit has no outcome. A slow commit needs a longer timeout, but one that
// waits for storage nodes must not get it. A job tells them apart: it uploads one small block, which no commit references.

const probeBlockData = "storage probe"

type storageProbe struct {
	// isRunning is also read by the timers of a commit.
	isRunning atomic.Bool
	// retryTimes holds the retries that are suspended until the job has completed. It is nil if there is no job.
	retryTimes map[*tree.Node]time.Time
}

func needsStorage(operation api.Operation) bool {
	return len(operation.Blocks)+len(operation.Pages) > 0
}

// suspendSaves follows handleRefusal for an unavailable commit. Its saves are retried only after a probe.
func (c *Queue) suspendSaves(ctx context.Context, commit *statedb.PendingCommit) {
	for index, effect := range commit.Effects {
		if !needsStorage(commit.Operations[index]) {
			continue
		}
		if retryTime := c.Queue.SuspendRetry(effect.Node); !retryTime.IsZero() {
			if c.probe.retryTimes == nil {
				c.startProbe(ctx)
			}
			c.probe.retryTimes[effect.Node] = retryTime
		}
	}
}

func (c *Queue) startProbe(ctx context.Context) {
	c.probe.retryTimes = map[*tree.Node]time.Time{}
	c.probe.isRunning.Store(true)
	var err error
	c.RunJob(func() {
		_, err = c.Server.UploadBlocks(ctx, c.Namespace, []block.Block{block.New([]byte(probeBlockData))})
		c.probe.isRunning.Store(false)
	}, func() { c.completeProbe(err) })
}

func (c *Queue) completeProbe(err error) {
	if err != nil {
		c.interruptionCount, c.probeTimeout = 0, initialProbeTimeout
	}
	for node, retryTime := range c.probe.retryTimes {
		c.Queue.ResumeRetry(node, retryTime)
	}
	c.probe.retryTimes = nil
}
