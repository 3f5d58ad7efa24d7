package jobs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Environment is the map, the clock, the goroutines and the network of a job. A simulation supplies its own.
type Environment interface {
	Map() *clustermap.Map
	Now() time.Time
	Sleep(ctx context.Context, duration time.Duration) error
	// RunWorkers calls work with each index below count, possibly at once, and returns the first error.
	RunWorkers(ctx context.Context, count int, work func(ctx context.Context, index int) error) error
	// CallNode calls the metadata node with nodeIndex, modulo the number of those that are up.
	CallNode(ctx context.Context, nodeIndex int, method rpc.Method, request rpc.Bytes) (rpc.Bytes, error)
}

// NewEnvironment returns the Environment of a metadata node.
func NewEnvironment(getMap func() *clustermap.Map, pool *rpc.Pool) Environment {
	return nodeEnvironment{getMap, pool}
}

type nodeEnvironment struct {
	getMap func() *clustermap.Map
	pool   *rpc.Pool
}

func (e nodeEnvironment) Map() *clustermap.Map { return e.getMap() }

func (nodeEnvironment) Now() time.Time { return time.Now() }

func (nodeEnvironment) Sleep(ctx context.Context, duration time.Duration) error {
	return wait.Sleep(ctx, duration)
}

func (nodeEnvironment) RunWorkers(ctx context.Context, count int, work func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		group.Go(func() error { return work(ctx, index) })
	}
	return group.Wait()
}

// CallNode has no timeout, because a slice can take hours. The pool's pings detect a silent node.
func (e nodeEnvironment) CallNode(ctx context.Context, nodeIndex int, method rpc.Method, request rpc.Bytes) (response rpc.Bytes, err error) {
	nodes := slices.DeleteFunc(e.getMap().ListNodes(clustermap.RoleMetadata), func(candidate *clustermap.Node) bool { return !candidate.IsUp() })
	if len(nodes) == 0 {
		return nil, errors.New("no metadata node is up")
	}
	err = e.pool.Call(ctx, nodes[nodeIndex%len(nodes)].Address, method, request, &response)
	return response, err
}
