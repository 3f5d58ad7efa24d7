// Package revocations keeps revocations outside the metadata nodes, which a restore or a forced recovery rolls back.
//
//  1. The Raft entry that takes access away writes an accounts.Grant to its group's outbox.
//  2. A Copier sends it to the Holder of every gateway and of several storage nodes, before the request is
//     acknowledged. The group's leader does so too, for a request that ended early. It then leaves the outbox.
//  3. In a new history, the Log of each gateway collects the grants of all holders and revokes them again.
//     The gateway serves the accounts, and each shard, only after that.
//
// A restore from a repository starts a lineage, which has the grants of its point, and the later ones of credentials and accounts.
// journal/revocation-outbox.md has the alternatives, and how to add a kind of access.
package revocations

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Control is the part of *agent.Client that a Log uses.
type Control interface {
	Map() *clustermap.Map
	Refresh(ctx context.Context) (*clustermap.Map, error)
	WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error)
	RetainGrant(ctx context.Context, digest uint64) error
}

// Log is the Holder of a gateway, which also repeats the revocations in each new history.
type Log struct {
	*Holder
	Copier Copier

	runtime  *node.Runtime
	control  Control
	accounts *accounts.Client
	shards   *shard.Client
	pool     *rpc.Pool
	progress observable.Value[progress]
	// laterHistoryNumber is the highest that probeForLaterHistory has found, or 0.
	laterHistoryNumber atomic.Uint64

	pendingMutex sync.Mutex
	// pendingGrants wait for the first map; see insertRetainedGrants.
	pendingGrants []accounts.Grant
}

// NewLog loads the file, and subscribes to accountsClient, which must not run yet. shards must have no replay gate.
// The caller must call Run.
func NewLog(runtime *node.Runtime, control Control, accountsClient *accounts.Client, shards *shard.Client) *Log {
	l := &Log{Holder: NewHolder(runtime, control.Map), runtime: runtime, control: control, accounts: accountsClient, shards: shards, pool: runtime.NewPool()}
	l.Copier = Copier{NodeID: runtime.NodeID, Pool: l.pool, GetMap: control.Map}
	l.progress.Store(progress{})
	accountsClient.TrackRevocations(l)
	handleJSON(runtime.Server, methodAddGrant, l.handleAddGrant)
	return l
}

// Run stores, exchanges and repeats revocations until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { l.repeatInNewHistories(ctx) })
	tasks.Go(func() { l.exchangeWithHolders(ctx) })
	tasks.Go(func() { l.probeSilentNodes(ctx) })
	return l.Holder.Run(ctx)
}

// ContainsGrant implements accounts.GrantSet. It is false for access that the map has retained since its last revocation.
func (l *Log) ContainsGrant(grant accounts.Grant) bool {
	return l.store.containsGrant(setRetentionID(grant, l.control.Map()))
}

// WasDisabled reports whether any history has disabled a user whose name isSelected accepts.
func (l *Log) WasDisabled(isSelected func(name string) bool) bool {
	return len(l.store.selectGrants(accounts.GrantEnabled, func(grant accounts.Grant) bool { return isSelected(grant.User) })) > 0
}

// ListPurgedFileIDs returns the files of namespace that any history has purged.
func (l *Log) ListPurgedFileIDs(namespace api.NamespaceID) (fileIDs []api.FileID) {
	for _, grant := range l.store.selectGrants(accounts.GrantFile, func(grant accounts.Grant) bool { return grant.Namespace == uint64(namespace) }) {
		fileIDs = append(fileIDs, api.FileID(grant.FileID))
	}
	return fileIDs
}

// CopyAccountRevocations precedes the acknowledgement of a revocation in the control group. The grants are those
// that the request has ended and that the account cache does not show, and are needed only before cluster version 4.
func (l *Log) CopyAccountRevocations(ctx context.Context, grants ...accounts.Grant) error {
	if !l.hasOutboxes() {
		l.AddGrants(ctx, grants...)
		return nil
	}
	if err := l.Copier.FlushAccountOutbox(ctx, l.accounts); err != nil {
		return NewNotCopiedProblem(err)
	}
	return nil
}

// NewNotCopiedProblem returns the reply to a request whose revocation is committed, and has no copy because of cause.
func NewNotCopiedProblem(cause error) error {
	return api.NewProblem(api.CodeUnavailable, "the change is in effect, but a restore could still undo it: %v; repeat the request to confirm it", cause)
}
