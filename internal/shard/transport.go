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

// callBeforeRound is Pool.Call, except that a busy client holds request until shortly before the next
// round, for which it would wait on the leader anyway. Clock skew adds at most one round of latency.
func (t *rpcTransport) callBeforeRound(ctx context.Context, address string, method rpc.Method, request rpc.Bytes, response rpc.Unmarshaler) error {
	defer t.callCount.Add(-1)
	interval := min(t.getCluster().BatchInterval, multiraft.MaxBatchInterval)
	if t.callCount.Add(1) < minPacedCallCount || interval <= 0 {
		return t.pool.Call(ctx, address, method, request, response)
	}
	type outcome struct {
		body []byte
		err  error
	}
	outcomes := make(chan outcome, 1)
	leadTime := min(maxRoundLeadTime, interval/2)
	t.requests.addSend(multiraft.GetDelayUntilMultiple(time.Now().Add(leadTime), interval), func() {
		if ctx.Err() == nil {
			t.pool.Start(address, method, request, func(body []byte, err error) { outcomes <- outcome{body, err} })
		}
	})
	select {
	case reply := <-outcomes:
		if reply.err != nil {
			return reply.err
		}
		return response.UnmarshalVTUnsafe(reply.body)
	case <-ctx.Done():
		return ctx.Err()
	}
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
	err = t.router.Do(ctx, group, func(ctx context.Context, address string) error {
		err := t.callBeforeRound(ctx, address, methodExecute, request, result)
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
	err = t.router.Do(ctx, group, func(ctx context.Context, address string) error {
		return t.callBeforeRound(ctx, address, methodQuery, request, answer)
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
