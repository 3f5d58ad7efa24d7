package shard

import (
	"context"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/journal"
	"github.com/tessera-drive/tessera/internal/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/route"
	"github.com/tessera-drive/tessera/internal/rpc"
	"github.com/tessera-drive/tessera/internal/shard/shardpb"
)

const (
	methodExecute rpc.Method = 300
	methodQuery   rpc.Method = 301
	methodFeed    rpc.Method = 302

	// maxBatchBytes leaves room for the framing of a batch.
	maxBatchBytes = multiraft.MaxCommandBytes - 64<<10
)

// NewClient returns a client that reaches shards through pool, at the addresses that router finds.
func NewClient(pool *rpc.Pool, router *route.Router, getCluster func() Cluster) *Client {
	return NewClientWithTransport(&rpcTransport{pool: pool, router: router, getCluster: getCluster}, getCluster)
}

type rpcTransport struct {
	pool       *rpc.Pool
	router     *route.Router
	getCluster func() Cluster
	// followerAddresses maps a group to the follower that serves its feed while
	// the leader is unreachable. Reads go there too, so that watchers can catch up.
	followerAddresses sync.Map
}

func getGroup(shard int) uint32 { return uint32(shard) + 1 }

// Execute implements Transport.
func (t *rpcTransport) Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	request := &shardpb.ExecuteRequest{Group: getGroup(shard), Namespace: command.Namespace, Cost: uint32(journal.EstimateCost(command)), Command: encoded}
	result := &journalpb.Result{}
	isOutcomeKnown := true
	err = t.router.Do(ctx, request.Group, func(ctx context.Context, address string) error {
		err := t.pool.Call(ctx, address, methodExecute, request, result)
		isOutcomeKnown = isOutcomeKnown && rpc.GetCode(err) != rpc.Unavailable
		return err
	})
	if rpc.GetCode(err) == rpc.Overloaded && !isOutcomeKnown {
		// A refusal would promise that nothing changed, but an earlier attempt may have been applied.
		return nil, rpc.Errorf(rpc.Unavailable, "the outcome is unknown, and the retry was refused: %v", err)
	}
	return result, convertOverload(err)
}

// Query implements Transport.
func (t *rpcTransport) Query(ctx context.Context, shard int, query *journalpb.Query) (*journalpb.Answer, error) {
	request := &shardpb.QueryRequest{Group: getGroup(shard), Query: query}
	if address, found := t.followerAddresses.Load(request.Group); found {
		if answer, err := t.queryFollower(ctx, address.(string), request.Group, query); err == nil {
			return answer, nil
		}
	}
	answer := &journalpb.Answer{}
	err := t.router.Do(ctx, request.Group, func(ctx context.Context, address string) error {
		return t.pool.Call(ctx, address, methodQuery, request, answer)
	})
	return answer, convertOverload(err)
}

func (t *rpcTransport) queryFollower(ctx context.Context, address string, group uint32, query *journalpb.Query) (*journalpb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	answer := &journalpb.Answer{}
	return answer, t.pool.Call(ctx, address, methodQuery, &shardpb.QueryRequest{Group: group, Query: query, AllowsFollower: true}, answer)
}

func convertOverload(err error) error {
	if rpc.GetCode(err) == rpc.Overloaded {
		return api.NewProblem(api.CodeOverloaded, "%v", err)
	}
	return err
}
