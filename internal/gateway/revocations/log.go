// Package revocations keeps a copy of revocations outside the metadata nodes, which a restore or a
// forced recovery rolls back. Each gateway stores the revoked grants, and repeats their revocation in every new history.
package revocations

import (
	"context"
	"encoding/json"
	"path/filepath"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodAddGrant rpc.Method = 711

	fileName        = "revocations"
	maxCountPerKind = 100_000
	// storeTimeout bounds the delay that a hung disk or gateway adds to a revocation, which is already committed.
	storeTimeout    = 500 * time.Millisecond
	flushRetryDelay = 5 * time.Second
)

// Control is the part of *control.Client that a Log uses.
type Control interface {
	Map() *clustermap.Map
	Refresh(ctx context.Context) (*clustermap.Map, error)
	WaitForChange(ctx context.Context, afterVersion uint64) (*clustermap.Map, error)
	RetainGrant(ctx context.Context, digest uint64) error
}

// Log holds the revoked grants that one gateway knows.
type Log struct {
	runtime  *node.Runtime
	control  Control
	accounts *accounts.Client
	shards   *shard.Client
	pool     *rpc.Pool

	store          *store
	flushRequested chan struct{}
	// flushedVersion is that of the last flush, even if it failed.
	flushedVersion observable.Value[uint64]
	// progress is that of the repetition in the first history of this process.
	progress observable.Value[progress]

	pendingMutex sync.Mutex
	// pendingGrants wait for the first map; see insertRetainedGrants.
	pendingGrants []accounts.Grant
}

// NewLog loads the file, and subscribes to accountsClient, which must not run yet. The caller must call Run.
func NewLog(runtime *node.Runtime, control Control, accountsClient *accounts.Client, shards *shard.Client) *Log {
	l := &Log{runtime: runtime, control: control, accounts: accountsClient, shards: shards, pool: runtime.NewPool(), flushRequested: make(chan struct{}, 1)}
	var err error
	if l.store, err = openStore(filepath.Join(runtime.DataDirectory, fileName), maxCountPerKind); err != nil {
		runtime.Logger.Warn("some stored revocations were not loaded", "path", l.store.path, "error", err)
	}
	l.flushedVersion.Store(l.store.getVersion())
	l.progress.Store(nothingRepeated)
	accountsClient.TrackRevocations(l)
	rpc.HandleUnary(runtime.Server, methodAddGrant, func(ctx context.Context, encoded *rpc.Bytes) (rpc.Bytes, error) {
		var received record
		if err := json.Unmarshal(*encoded, &received); err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "decode the revocation: %v", err)
		}
		l.addRecord(record{Revoked: received.Revoked})
		l.WaitUntilStored(ctx)
		return rpc.Bytes{}, nil
	})
	rpc.HandleUnary(runtime.Server, methodListGrants, l.handleListGrants)
	return l
}

// Run stores and repeats revocations until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	var repeater sync.WaitGroup
	defer repeater.Wait()
	repeater.Go(func() { l.repeatInNewHistories(ctx) })
	repeater.Go(func() { l.fetchFromPeers(ctx) })
	return wait.RunOnSignal(ctx, l.flushRequested, func(ctx context.Context) {
		version, err := l.store.flush()
		if l.flushedVersion.Store(version); err != nil {
			l.runtime.Logger.Warn("revocations were not stored; retrying", "path", l.store.path, "error", err)
			_ = wait.Sleep(ctx, flushRetryDelay)
			wait.SendSignal(l.flushRequested)
		}
	})
}

// ContainsGrant implements accounts.GrantSet. It is false for access that the map has retained since its last revocation.
func (l *Log) ContainsGrant(grant accounts.Grant) bool {
	return l.store.containsGrant(setRetentionID(grant, l.control.Map()))
}

func (l *Log) addRecord(added record) {
	l.store.addRecord(added)
	wait.SendSignal(l.flushRequested)
}

// WaitUntilStored waits up to storeTimeout for the write of the revocations that this gateway has seen.
func (l *Log) WaitUntilStored(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	version := l.store.getVersion()
	_, _ = l.flushedVersion.WaitUntil(ctx, func(flushed uint64) bool { return flushed >= version })
}

// AddGrant stores a committed revocation that is not an account change, on every gateway that answers within storeTimeout.
func (l *Log) AddGrant(ctx context.Context, grant accounts.Grant) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	added := record{Revoked: setRetentionID(grant, l.control.Map())}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, gateway := range l.listPeers() {
		// A gateway that misses the call fetches the grant later.
		calls.Go(func() {
			_ = l.pool.Call(ctx, gateway.Address, methodAddGrant, rpc.Bytes(encodeRecords([]record{added})), nil)
		})
	}
	l.addRecord(added)
	l.WaitUntilStored(ctx)
}
