package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	operatorPollInterval = 100 * time.Millisecond
	operatorReadTimeout  = 10 * time.Second
)

// Operator is the client of a restore, which holds the authority's key and is not a node. It implements chain.Cluster.
type Operator struct {
	pool   *rpc.Pool
	seeds  []string
	router *route.Router
	// mutex serializes the changes of current.
	mutex   sync.Mutex
	current observable.Value[*clustermap.Map]
}

// NewOperator returns a client with an empty map. seeds are the addresses of all metadata nodes.
func NewOperator(pool *rpc.Pool, seeds []string) *Operator {
	o := &Operator{pool: pool, seeds: seeds}
	o.current.Store(&clustermap.Map{})
	o.router = route.New(pool, func(group uint32) []string { return control.ListGroupAddresses(o.Map(), group, slices.Clone(seeds)) })
	return o
}

// Router returns the router that the operator uses.
func (o *Operator) Router() *route.Router { return o.router }

// Map returns the cached map.
func (o *Operator) Map() *clustermap.Map { return o.current.Load() }

// IsInitialized reports whether any seed has applied a cluster map. It waits for every seed to answer.
func (o *Operator) IsInitialized(ctx context.Context) (bool, error) {
	for _, address := range o.seeds {
		var changes controlpb.Changes
		if err := retry.Do(ctx, operatorPollInterval, rpc.IsUnavailable, func() error {
			return o.pool.Call(ctx, address, control.MethodReadLocalMap, &controlpb.Position{}, control.ChangesReply{Changes: &changes})
		}); err != nil {
			return false, fmt.Errorf("read the map of the metadata node at %s: %w", address, err)
		}
		if changes.MapDelta.GetVersion() > 0 {
			return true, nil
		}
	}
	return false, nil
}

func (o *Operator) readChanges(ctx context.Context, accountVersion *uint64) (*controlpb.AccountDelta, error) {
	var changes controlpb.Changes
	base := o.Map()
	position := &controlpb.Position{HistoryId: base.HistoryID, MapVersion: base.Version, AccountVersion: accountVersion}
	if err := o.router.Call(ctx, control.GroupID, control.MethodReadChanges, position, control.ChangesReply{Changes: &changes}); err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if previous := o.Map(); changes.MapDelta.GetVersion() > previous.Version {
		o.current.Store(previous.WithDelta(changes.MapDelta))
	}
	return changes.AccountDelta, nil
}

// Refresh returns a map that includes every change committed before the call.
func (o *Operator) Refresh(ctx context.Context) (*clustermap.Map, error) {
	_, err := o.readChanges(ctx, nil)
	return o.Map(), err
}

// FollowMap refreshes the cached map until ctx ends.
func (o *Operator) FollowMap(ctx context.Context) {
	for wait.Sleep(ctx, operatorPollInterval) == nil {
		readContext, cancel := context.WithTimeout(ctx, operatorReadTimeout)
		_, _ = o.Refresh(readContext) // The next round repeats it.
		cancel()
	}
}

// WaitForPartitionTable requires that FollowMap runs.
func (o *Operator) WaitForPartitionTable(ctx context.Context) error {
	_, err := o.current.WaitUntil(ctx, func(current *clustermap.Map) bool { return len(current.Table) > 0 })
	return err
}

// LowerExpectedStorageNodes makes the first partition table wait for at most nodeCount storage nodes.
func (o *Operator) LowerExpectedStorageNodes(ctx context.Context, nodeCount int) error {
	ctx, cancel := context.WithTimeout(ctx, operatorReadTimeout)
	defer cancel()
	update := &controlpb.MapUpdate{Update: &controlpb.MapUpdate_MaxExpectedStorageNodes{MaxExpectedStorageNodes: uint32(nodeCount)}}
	if err := o.router.Call(ctx, control.GroupID, control.MethodUpdateMap, update, nil); err != nil {
		return fmt.Errorf("lower the number of expected storage nodes to %d: %w", nodeCount, err)
	}
	_, err := o.Refresh(ctx)
	return err
}

// FinishRestore lets the gateways serve.
func (o *Operator) FinishRestore(ctx context.Context) error {
	update := &controlpb.MapUpdate_Settings{Settings: &controlpb.SettingsUpdate{Values: map[string]string{clustermap.PendingRestore.Key: ""}}}
	return o.router.Call(ctx, control.GroupID, control.MethodUpdateMap, &controlpb.MapUpdate{Update: update}, nil)
}
