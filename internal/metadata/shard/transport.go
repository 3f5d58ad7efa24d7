package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/route"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodExecute      rpc.Method = 300
	methodQuery        rpc.Method = 301
	methodFeed         rpc.Method = 302
	methodUpdateFilter rpc.Method = 303

	// maxBatchBytes leaves room for the framing of a batch.
	maxBatchBytes = multiraft.MaxCommandBytes - 64<<10

	// maxSmallListingLength is the highest limit of a listing that shares its connection with feeds and commits.
	maxSmallListingLength = 100
)

// errIndefiniteRefusal accompanies a refusal that the shard has not recorded, if an earlier attempt may still be applied.
var errIndefiniteRefusal = rpc.Errorf(rpc.Unavailable, "the outcome is unknown, and the retry was refused")

// ForwardedMethods are the methods that a client sends through a relay.
var ForwardedMethods = []rpc.Method{methodExecute, methodQuery}

var listingTypes = []journalpb.Query_Type{
	journalpb.Query_LIST_CHILDREN, journalpb.Query_LIST_TREE, journalpb.Query_LIST_DELETED, journalpb.Query_LIST_HISTORY, journalpb.Query_LIST_CONFLICTS,
	journalpb.Query_SEARCH_NAMES,
}

// NewClient returns a client that reaches shards through pool, at the addresses that router finds.
func NewClient(pool *rpc.Pool, router *route.Router, getCluster func() Cluster) *Client {
	return NewClientWithListingPool(pool, pool, router, getCluster)
}

// NewClientWithListingPool is NewClient whose large listings and journal pages use listingPool, so that feeds and commits do not wait behind them.
func NewClientWithListingPool(pool, listingPool *rpc.Pool, router *route.Router, getCluster func() Cluster) *Client {
	return NewClientWithTransport(&rpcTransport{pool: pool, listingPool: listingPool, router: router, getCluster: getCluster}, getCluster)
}

type rpcTransport struct {
	pool        *rpc.Pool
	listingPool *rpc.Pool
	router      *route.Router
	getCluster  func() Cluster
	// followerAddresses maps a group to the follower that serves its feed while
	// the leader is unreachable. Reads go there too, so that watchers can catch up.
	followerAddresses sync.Map
	// lastRoundInterval is the time.Duration between rounds that a feed has last reported.
	lastRoundInterval atomic.Int64
	// queueReports maps a group to its last *queueReport.
	queueReports sync.Map
}

// GetRoundInterval returns the time between rounds that a feed has last reported. It is 0 on a quiet cluster.
func (c *Client) GetRoundInterval() time.Duration {
	if t, isRPC := c.transport.(*rpcTransport); isRPC {
		return time.Duration(t.lastRoundInterval.Load())
	}
	return 0
}

// callLeader is Pool.Call that also ends with leaderContext.
func (t *rpcTransport) callLeader(ctx, leaderContext context.Context, pool *rpc.Pool, address string,
	method rpc.Method, request rpc.Bytes, response rpc.Unmarshaler) error {
	if fault.IsMethodBlocked(uint32(method)) {
		return rpc.Errorf(rpc.Unavailable, "an injected fault blocks method %d", method)
	}
	var reply struct {
		body []byte
		err  error
	}
	finished := make(chan struct{})
	if err := cmp.Or(leaderContext.Err(), ctx.Err()); err != nil {
		return err
	}
	address, method, routedRequest := t.router.RouteRequest(address, method, request)
	pool.Start(address, method, routedRequest, func(body []byte, err error) {
		reply.body, reply.err = body, err
		close(finished)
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

func getGroup(shard int) uint32 { return uint32(shard) + 1 }

// Execute implements Transport.
func (t *rpcTransport) Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	clusterVersion := t.getCluster().Version
	if refusal := journal.CheckCommandVersion(encoded, clusterVersion); refusal != nil {
		return &journalpb.Result{Refusal: refusal}, nil
	}
	group, cost := getGroup(shard), uint32(journal.EstimateCost(command))
	request := shardpb.ExecuteRequest{
		Group: group, Namespace: command.Namespace, Cost: cost, Command: encoded, ClusterVersion: clusterVersion,
		WorkClass: uint32(workclass.FromContext(ctx)), IsCommit: command.GetCommit() != nil,
	}
	result := &journalpb.Result{}
	isOutcomeKnown := true
	var credentialError error
	err = t.router.DoWithLeaderContext(ctx, group, func(leaderContext context.Context, address string) error {
		return t.router.SendWithExpiry(address, func(stamp route.Stamp) error {
			if credentialError = checkCredential(ctx, command); credentialError != nil {
				return rpc.Errorf(rpc.PermissionDenied, "%v", credentialError)
			}
			request.SendUnixNano, request.LifetimeNs = stamp.SendUnixNano, stamp.LifetimeNs
			encodedRequest, err := request.MarshalVT()
			if err == nil {
				err = t.callLeader(ctx, leaderContext, t.pool, address, methodExecute, encodedRequest, result)
			}
			isOutcomeKnown = isOutcomeKnown && rpc.GetCode(err) != rpc.Unavailable
			return err
		})
	})
	switch {
	case isOutcomeKnown || rpc.IsUnavailable(err):
	case err != nil:
		return nil, route.NewUnknownOutcomeError(err)
	case result.Refusal != nil && !result.Refusal.IsRecorded:
		return result, errIndefiniteRefusal
	}
	return result, cmp.Or(credentialError, convertOverload(err))
}

// Query implements Transport.
func (t *rpcTransport) Query(ctx context.Context, shard int, query *journalpb.Query) (*journalpb.Answer, error) {
	group := getGroup(shard)
	if query.AllowsStale && query.Type == journalpb.Query_LIST_NAMESPACES {
		return t.queryAnyReplica(ctx, group, query)
	}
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
		return t.callLeader(ctx, leaderContext, t.selectPool(query), address, methodQuery, request, answer)
	})
	return answer, convertOverload(err)
}

func (t *rpcTransport) selectPool(query *journalpb.Query) *rpc.Pool {
	isLargeListing := slices.Contains(listingTypes, query.Type) && (query.Limit == 0 || query.Limit > maxSmallListingLength)
	if isLargeListing || query.Type == journalpb.Query_READ_JOURNAL {
		return t.listingPool
	}
	return t.pool
}

func (t *rpcTransport) queryFollower(ctx context.Context, address string, group uint32, query *journalpb.Query) (*journalpb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	answer := &journalpb.Answer{}
	return answer, t.selectPool(query).Call(ctx, address, methodQuery, &shardpb.QueryRequest{Group: group, Query: query, AllowsFollower: true}, answer)
}

// queryAnyReplica returns the first answer of any replica of group.
func (t *rpcTransport) queryAnyReplica(ctx context.Context, group uint32, query *journalpb.Query) (*journalpb.Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[journalpb.Answer]
	var calls sync.WaitGroup
	for _, address := range t.router.ListReplicas(group) {
		calls.Go(func() {
			if answer, err := t.queryFollower(ctx, address, group, query); err == nil && first.CompareAndSwap(nil, answer) {
				cancel()
			}
		})
	}
	if calls.Wait(); first.Load() == nil {
		return nil, rpc.Errorf(rpc.Unavailable, "no replica of group %d answers", group)
	}
	return first.Load(), nil
}

func convertOverload(err error) error {
	if rpc.GetCode(err) == rpc.Overloaded {
		return api.NewProblem(api.CodeOverloaded, "%v", err)
	}
	return err
}
