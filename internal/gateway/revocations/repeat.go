package revocations

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	maxParallelRepetitions = 32
	repetitionRetryDelay   = 200 * time.Millisecond
)

type progress int

const (
	nothingRepeated progress = iota
	controlGroupRepeated
	shardsRepeated
)

// WaitUntilRepeated returns nil once a starting gateway may serve devices.
// A shard without a quorum must not keep it from serving the others, so the wait for shards is limited.
func (l *Log) WaitUntilRepeated(ctx context.Context) error {
	if _, err := l.progress.WaitUntil(ctx, func(reached progress) bool { return reached >= controlGroupRepeated }); err != nil {
		return err
	}
	shardContext, cancel := context.WithTimeout(ctx, shard.QuorumWaitTimeout)
	defer cancel()
	_, _ = l.progress.WaitUntil(shardContext, func(reached progress) bool { return reached == shardsRepeated })
	return ctx.Err()
}

// repeatInNewHistories runs until ctx ends. A new history cancels the repetition in the previous one.
func (l *Log) repeatInNewHistories(ctx context.Context) {
	for current, err := l.control.WaitForChange(ctx, 0); err == nil; {
		l.insertRetainedGrants()
		historyID := current.HistoryID
		historyContext, cancel := context.WithCancel(ctx)
		var repetition sync.WaitGroup
		repetition.Go(func() { l.repeatRevocations(historyContext, historyID) })
		for err == nil && current.HistoryID == historyID {
			current, err = l.control.WaitForChange(ctx, current.Version)
		}
		cancel()
		repetition.Wait()
	}
}

func (l *Log) repeatRevocations(ctx context.Context, historyID string) {
	grants, repeatedHistoryID := l.store.listGrants()
	if historyID != repeatedHistoryID {
		membershipsByShard := map[int][]accounts.Grant{}
		grants = slices.DeleteFunc(grants, func(grant accounts.Grant) bool {
			if grant.Kind == accounts.GrantMembership {
				shardIndex := l.shards.GetShard(api.NamespaceID(grant.Namespace))
				membershipsByShard[shardIndex] = append(membershipsByShard[shardIndex], grant)
			}
			return grant.Kind == accounts.GrantMembership
		})
		var shards sync.WaitGroup
		defer shards.Wait()
		for _, memberships := range membershipsByShard {
			shards.Go(func() { l.revokeGrants(ctx, memberships, l.repeatRemoval) })
		}
		if l.repeatInControlGroup(ctx, grants); ctx.Err() != nil {
			return
		}
		l.accounts.MarkRepeated(historyID)
		l.progress.Store(controlGroupRepeated)
		if shards.Wait(); ctx.Err() != nil {
			return
		}
		l.addRecord(record{RepeatedHistoryID: historyID})
	}
	l.accounts.MarkRepeated(historyID)
	l.progress.Store(shardsRepeated)
}

// repeatInControlGroup returns once the account cache has the revocation of grants, or ctx has ended.
func (l *Log) repeatInControlGroup(ctx context.Context, grants []accounts.Grant) {
	refreshAccounts := func() {
		_ = retry.DoUntilSuccess(ctx, repetitionRetryDelay, func() error {
			_, err := l.control.Refresh(ctx)
			return err
		})
	}
	if len(grants) > 0 {
		refreshAccounts()
		l.revokeGrants(ctx, grants, l.accounts.RepeatRevocation)
		refreshAccounts()
	}
}

// revokeGrants retries revoke for each of grants until it succeeds, is refused for the last administrator or owner, or ctx ends.
func (l *Log) revokeGrants(ctx context.Context, grants []accounts.Grant, revoke func(context.Context, accounts.Grant) error) {
	var calls errgroup.Group
	calls.SetLimit(maxParallelRepetitions)
	for _, grant := range slices.Backward(grants) { // A new history lacks the newest revocations.
		calls.Go(func() error {
			return retry.DoUntilSuccess(ctx, repetitionRetryDelay, func() error {
				if isRetained(grant, l.control.Map()) {
					return nil
				}
				access := grant
				access.RetentionID = 0
				err := revoke(ctx, access)
				if rpc.GetCode(err) == rpc.FailedPrecondition || api.GetCode(err) == api.CodeInvalidState {
					l.runtime.Logger.Warn("a revocation of an earlier history was not repeated", "grant", grant, "error", err)
					return retry.DoUntilSuccess(ctx, repetitionRetryDelay, func() error { return l.control.RetainGrant(ctx, computeDigest(grant)) })
				}
				return err
			})
		})
	}
	_ = calls.Wait() // It fails only if ctx has ended.
}

func (l *Log) repeatRemoval(ctx context.Context, membership accounts.Grant) error {
	scope := shard.Scope{Namespace: api.NamespaceID(membership.Namespace), User: membership.User}
	joinUnixNano, isMember, err := l.shards.FindJoinTime(ctx, scope.Namespace, scope.User)
	if !isMember || joinUnixNano != membership.StartUnixNano {
		return err
	}
	return l.shards.RepeatMemberRemoval(ctx, scope)
}
