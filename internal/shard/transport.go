package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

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

	// A client with minPacedCallCount calls in progress sends its requests once
	// per round, at most maxRoundLeadTime before the round starts.
	minPacedCallCount = 8
	maxRoundLeadTime  = 2 * time.Millisecond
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
	callCount         atomic.Int32
	requests          burstQueue
}

// callLeader is Pool.Call that also ends with leaderContext.
func (t *rpcTransport) callLeader(ctx, leaderContext context.Context, address string,
	method rpc.Method, request rpc.Bytes, response rpc.Unmarshaler) error {
	var reply struct {
		body []byte
		err  error
	}
	finished := make(chan struct{})
	t.callCount.Add(1)
	defer t.callCount.Add(-1)
	t.sendBeforeRound(func() {
		if ctx.Err() == nil && leaderContext.Err() == nil {
			t.pool.Start(address, method, request, func(body []byte, err error) {
				reply.body, reply.err = body, err
				close(finished)
			})
		}
	})
	select {
	case <-finished:
		if reply.err != nil {
			return reply.err
		}
		return response.UnmarshalVTUnsafe(reply.body)
	case <-leaderContext.Done():
		return leaderContext.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sendBeforeRound lets a busy client hold a request until shortly before the next round, for
// which it would wait on the leader anyway. Clock skew adds at most one round of latency.
func (t *rpcTransport) sendBeforeRound(send func()) {
	interval := min(t.getCluster().BatchInterval, multiraft.MaxBatchInterval)
	if t.callCount.Load() < minPacedCallCount || interval <= 0 {
		send()
		return
	}
	leadTime := min(maxRoundLeadTime, interval/2)
	t.requests.addSend(multiraft.GetDelayUntilMultiple(time.Now().Add(leadTime), interval), send)
}

func getGroup(shard int) uint32 { return uint32(shard) + 1 }

// Execute implements Transport.
func (t *rpcTransport) Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	group, cost := getGroup(shard), uint32(journal.EstimateCost(command))
	request, err := (&shardpb.ExecuteRequest{Group: group, Namespace: command.Namespace, Cost: cost, Command: encoded}).MarshalVT()
	if err != nil {
		return nil, err
	}
	result := &journalpb.Result{}
	isOutcomeKnown := true
	err = t.router.DoWithLeaderContext(ctx, group, func(leaderContext context.Context, address string) error {
		err := t.callLeader(ctx, leaderContext, address, methodExecute, request, result)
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
	group := getGroup(shard)
	if address, found := t.followerAddresses.Load(group); found {
		if answer, err := t.queryFollower(ctx, address.(string), group, query); err == nil {
			return answer, nil
		}
	}
	request, err := (&shardpb.QueryRequest{Group: group, Query: query}).MarshalVT()
	if err != nil {
		return nil, err
	}
	answer := &journalpb.Answer{}
	err = t.router.DoWithLeaderContext(ctx, group, func(leaderContext context.Context, address string) error {
		return t.callLeader(ctx, leaderContext, address, methodQuery, request, answer)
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
