package revocations

import (
	"context"
	"encoding/base64"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	maxParallelRepetitions = 32
	repetitionRetryDelay   = 200 * time.Millisecond
)

// administratorKinds are those whose revocation is refused for the last administrator.
var administratorKinds = []accounts.GrantKind{accounts.GrantDevice, accounts.GrantDerived, accounts.GrantEnabled, accounts.GrantAdministrator}

// repeatInNewHistories runs until ctx ends. A new history cancels the repetition in the previous one.
func (l *Log) repeatInNewHistories(ctx context.Context) {
	for current, err := l.control.WaitForChange(ctx, 0); err == nil; {
		l.enterLineage()
		l.insertRetainedGrants()
		first := current
		historyContext, cancel := context.WithCancel(ctx)
		var repetition sync.WaitGroup
		repetition.Go(func() { l.repeatRevocations(historyContext, first) })
		for err == nil && current.HistoryID == first.HistoryID {
			current, err = l.control.WaitForChange(ctx, current.Version)
		}
		cancel()
		repetition.Wait()
	}
}

// repeatRevocations keeps every holder's grants in effect in the history of current, until ctx ends.
func (l *Log) repeatRevocations(ctx context.Context, current *clustermap.Map) {
	historyID := current.HistoryID
	reportProgress := func(pendingShards map[int]bool) {
		l.accounts.MarkRepeated(historyID)
		l.progress.Store(progress{historyID, pendingShards})
	}
	_, repeatedHistoryID := l.store.listGrants()
	if hasLostNothing := current.GetHistoryNumber() == 0; hasLostNothing {
		reportProgress(nil)
		l.addRecord(record{RepeatedHistoryID: historyID})
		return
	}
	if l.waitForRestore(ctx, current) != nil {
		return
	}
	holders := newCollection(l)
	defer holders.tasks.Wait()
	if current.GetClusterVersion() < shard.ExactReplayClusterVersion {
		holders.tasks.Go(func() { l.repeatPurgesAfterFinalization(ctx, holders) })
	}
	if historyID == repeatedHistoryID {
		reportProgress(nil)
	} else if holders.waitForQuorum(ctx) == nil {
		declined := slices.DeleteFunc(holders.takeNewGrants(), l.store.containsGrant)
		grants, _ := l.store.listGrants()
		holders.startReplay(func() { l.replayGrants(ctx, append(declined, grants...), reportProgress) })
	}
	holders.replayLateAnswers(ctx, historyID, func(late []accounts.Grant) { l.replayGrants(ctx, late, func(map[int]bool) {}) })
}

// repeatPurgesAfterFinalization completes the purges of superseded versions, of which an earlier cluster version repeats only a part.
func (l *Log) repeatPurgesAfterFinalization(ctx context.Context, holders *collection) {
	current, err := l.control.WaitForChange(ctx, 0)
	for err == nil && current.GetClusterVersion() < shard.ExactReplayClusterVersion {
		current, err = l.control.WaitForChange(ctx, current.Version)
	}
	if grants := l.store.selectGrants(accounts.GrantVersions, func(accounts.Grant) bool { return true }); err == nil && len(grants) > 0 {
		holders.startReplay(func() {
			l.addRecord(record{RepeatedHistoryID: noHistoryID}) // A restart must continue the replay.
			l.revokeGrants(ctx, grants, l.repeatInShard)
		})
	}
}

// replayGrants revokes grants in all groups. It calls reportProgress when the control group has finished, and after each later shard.
// A backup from before the finalization has a cluster version without purges of superseded versions. They are repeated once
// the cluster has finalized itself, which needs every node, so the new history is served meanwhile.
func (l *Log) replayGrants(ctx context.Context, grants []accounts.Grant, reportProgress func(pendingShards map[int]bool)) {
	grantsByShard, pendingShards := map[int][]accounts.Grant{}, map[int]bool{}
	var accountGrants, deferredGrants []accounts.Grant
	for _, grant := range grants {
		if grant.Kind == accounts.GrantVersions && !supportsSupersededPurges(l.control.Map()) {
			deferredGrants = append(deferredGrants, grant)
		} else if grant.Kind == accounts.GrantMembership || grant.Kind == accounts.GrantRole || grant.Kind.IsPurge() {
			shardIndex := l.shards.GetRoutes().FindBase(l.shards.GetShard(api.NamespaceID(grant.Namespace))) // A split does not change it.
			grantsByShard[shardIndex], pendingShards[shardIndex] = append(grantsByShard[shardIndex], grant), true
		} else {
			accountGrants = append(accountGrants, grant)
		}
	}
	finishedShards := make(chan int, len(grantsByShard))
	for shardIndex, shardGrants := range grantsByShard {
		go func() {
			l.revokeGrants(ctx, shardGrants, l.repeatInShard)
			finishedShards <- shardIndex
		}()
	}
	for l.repeatInControlGroup(ctx, accountGrants); ; delete(pendingShards, <-finishedShards) {
		if ctx.Err() == nil {
			reportProgress(maps.Clone(pendingShards))
		}
		if len(pendingShards) == 0 {
			break
		}
	}
	if len(deferredGrants) == 0 {
		return
	}
	for current, err := l.control.WaitForChange(ctx, 0); err == nil; current, err = l.control.WaitForChange(ctx, current.Version) {
		if supportsSupersededPurges(current) {
			l.revokeGrants(ctx, deferredGrants, l.repeatInShard)
			return
		}
	}
}

func supportsSupersededPurges(current *clustermap.Map) bool {
	return current.GetClusterVersion() >= api.AdministrationClusterVersion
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

// groupCompetingGrants returns sequences in the order of grants. Those of one sequence decide together who is the
// last owner of a namespace, or the last administrator. Every other grant is a sequence by itself.
func groupCompetingGrants(grants []accounts.Grant, isAdministrator func(user string) bool) (sequences [][]accounts.Grant) {
	const administrators = 0 // It is no namespace's ID.
	indexByNamespace := map[uint64]int{}
	for _, grant := range grants {
		namespace, isCompeting := grant.Namespace, grant.Kind == accounts.GrantMembership || grant.Kind == accounts.GrantRole
		if slices.Contains(administratorKinds, grant.Kind) {
			namespace, isCompeting = administrators, isAdministrator(grant.User)
		}
		index, hasSequence := indexByNamespace[namespace]
		if !isCompeting || !hasSequence {
			index, sequences = len(sequences), append(sequences, nil)
		}
		if sequences[index] = append(sequences[index], grant); isCompeting {
			indexByNamespace[namespace] = index
		}
	}
	return sequences
}

// revokeGrants retries revoke for each of grants, which are oldest first, until it succeeds or ctx ends. It retains the
// administrator or owner who was revoked last if none would remain, and a purged file that has later revisions.
func (l *Log) revokeGrants(ctx context.Context, grants []accounts.Grant, revoke func(context.Context, accounts.Grant) error) {
	var calls errgroup.Group
	calls.SetLimit(maxParallelRepetitions)
	for _, sequence := range slices.Backward(groupCompetingGrants(grants, l.accounts.IsCachedAdministrator)) { // A new history lacks the newest revocations.
		calls.Go(func() error {
			for _, grant := range sequence {
				if err := retry.DoUntilSuccess(ctx, repetitionRetryDelay, func() error { return l.revokeGrant(ctx, grant, revoke) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // It fails only if ctx has ended.
}

func (l *Log) revokeGrant(ctx context.Context, grant accounts.Grant, revoke func(context.Context, accounts.Grant) error) error {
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
}

// ConvertShardRevocation returns the grant that revocation has ended in namespace.
func ConvertShardRevocation(namespace uint64, revocation *shard.Revocation) accounts.Grant {
	grant := accounts.Grant{Kind: accounts.GrantMembership, Namespace: namespace, User: revocation.User, StartUnixNano: revocation.JoinUnixNano}
	switch {
	case len(revocation.PurgedVersions) > 0:
		grant.Kind, grant.ID, grant.StartUnixNano = accounts.GrantVersions, base64.RawStdEncoding.EncodeToString(revocation.PurgedVersions), revocation.RevisionUnixNano
	case revocation.FileId != 0:
		grant.Kind, grant.FileID, grant.Version, grant.StartUnixNano = accounts.GrantFile, revocation.FileId, revocation.Revision, revocation.RevisionUnixNano
	case revocation.Role != "":
		grant.Kind, grant.Role, grant.Version = accounts.GrantRole, api.Role(revocation.Role), revocation.RoleVersion
		grant.ExpiryUnixNano = revocation.ExpiryUnixNano
	}
	return grant
}

func (l *Log) repeatInShard(ctx context.Context, grant accounts.Grant) error {
	if grant.Kind == accounts.GrantMembership {
		return l.repeatRemoval(ctx, grant)
	}
	revocation := &shard.Revocation{User: grant.User, JoinUnixNano: grant.StartUnixNano, Role: string(grant.Role), RoleVersion: grant.Version, ExpiryUnixNano: grant.ExpiryUnixNano}
	if grant.Kind == accounts.GrantFile {
		revocation = &shard.Revocation{FileId: grant.FileID, Revision: grant.Version, RevisionUnixNano: grant.StartUnixNano}
	}
	if grant.Kind == accounts.GrantVersions {
		packed, err := base64.RawStdEncoding.DecodeString(grant.ID)
		if err != nil {
			return api.NewProblem(api.CodeInvalidState, "decode the purged versions: %v", err)
		}
		revocation = &shard.Revocation{PurgedVersions: packed, RevisionUnixNano: grant.StartUnixNano}
	}
	return l.shards.ReplayRevocation(ctx, api.NamespaceID(grant.Namespace), revocation)
}

func (l *Log) repeatRemoval(ctx context.Context, membership accounts.Grant) error {
	scope := shard.Scope{Namespace: api.NamespaceID(membership.Namespace), User: membership.User}
	joinUnixNano, isMember, err := l.shards.FindJoinTime(ctx, scope.Namespace, scope.User)
	if !isMember || joinUnixNano != membership.StartUnixNano {
		return err
	}
	return l.shards.RepeatMemberRemoval(ctx, scope)
}
