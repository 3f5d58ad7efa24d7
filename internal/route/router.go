// Package route sends requests to the leader of a Raft group.
//
// An attempt has no timeout, because a timeout short enough for failover would multiply the load on
// a leader that is merely busy. While an attempt is slow the router asks the group's replicas for
// their leader, and cancels the attempt when one of them names a leader with a newer term.
package route

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/route/routepb"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	methodListLeaders rpc.Method = 600

	// slowAttemptInterval is the period of the probes during a slow attempt.
	slowAttemptInterval = 150 * time.Millisecond
	// retryInterval is the delay before a failed address is tried again, and the minimum
	// interval between two probes of one address.
	retryInterval = 75 * time.Millisecond
	// maxImmediateRetries bounds the consecutive redirects that are followed without a delay.
	maxImmediateRetries = 3
)

// HandleProbes makes a metadata node answer routers' probes with the result of listLeaders.
func HandleProbes(server *rpc.Server, listLeaders func() []*routepb.Leader) {
	rpc.HandleUnary(server, methodListLeaders, func(context.Context, *routepb.ListLeadersRequest) (*routepb.LeaderList, error) {
		return &routepb.LeaderList{Leaders: listLeaders()}, nil
	})
}

// Router tracks the leader of each group. It is safe for concurrent use and has no goroutine.
type Router struct {
	pool         *rpc.Pool
	listReplicas func(group uint32) []string

	mutex   sync.Mutex
	targets map[uint32]*target
	probes  map[string]probeState
}

// Attempt sends one request to the presumed leader at address.
type Attempt func(ctx context.Context, address string) error

// target is the presumed leader of a group.
type target struct {
	address string
	// term is the newest term in which a probe named address, or 0 after a failed attempt.
	// Router.mutex guards it.
	term uint64
	// lifetime ends when another target replaces this one.
	lifetime context.Context
	cancel   context.CancelFunc
}

type probeState struct {
	startTime  time.Time
	isInFlight bool
}

// New returns a router. listReplicas returns the addresses that may host a replica of group.
func New(pool *rpc.Pool, listReplicas func(group uint32) []string) *Router {
	return &Router{pool: pool, listReplicas: listReplicas, targets: map[uint32]*target{}, probes: map[string]probeState{}}
}

// ListReplicas returns the addresses that may host a replica of group.
func (r *Router) ListReplicas(group uint32) []string { return r.listReplicas(group) }

// Call sends an idempotent request to the leader of group, with the retries of Do.
func (r *Router) Call(ctx context.Context, group uint32, method rpc.Method, request rpc.Marshaler, response rpc.Unmarshaler) error {
	return r.Poll(ctx, group, 0, method, request, response)
}

// Poll is Call for a long poll that the leader holds for up to holdTime, during which no probe is sent.
func (r *Router) Poll(ctx context.Context, group uint32, holdTime time.Duration,
	method rpc.Method, request rpc.Marshaler, response rpc.Unmarshaler) error {
	return r.runAttempts(ctx, group, holdTime, mergeContext(ctx, func(ctx context.Context, address string) error {
		return r.pool.Call(ctx, address, method, request, response)
	}))
}

// Do calls attempt with the address of the leader of group. It repeats the call after the codes
// NotLeader and Unavailable until ctx ends, so attempt must be idempotent. The context of an
// attempt is cancelled when a newer leader is discovered.
func (r *Router) Do(ctx context.Context, group uint32, attempt Attempt) error {
	return r.runAttempts(ctx, group, 0, mergeContext(ctx, attempt))
}

// DoWithLeaderContext is Do without the cost of deriving a context. That of an attempt ends
// only when a newer leader is discovered, so attempt must also return when ctx ends.
func (r *Router) DoWithLeaderContext(ctx context.Context, group uint32, attempt Attempt) error {
	return r.runAttempts(ctx, group, 0, attempt)
}

// WaitForLeader probes the replicas of group until one names a leader with a term above afterTerm.
func (r *Router) WaitForLeader(ctx context.Context, group uint32, afterTerm uint64) (address string, term uint64, err error) {
	for ctx.Err() == nil {
		leader := r.getTarget(group)
		r.mutex.Lock()
		term = leader.term
		r.mutex.Unlock()
		if term > afterTerm {
			return leader.address, term, nil
		}
		r.startProbes(group)
		select {
		case <-leader.lifetime.Done():
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return "", 0, ctx.Err()
}

func (r *Router) runAttempts(ctx context.Context, group uint32, holdTime time.Duration, attempt Attempt) error {
	for attemptCount := 1; ; attemptCount++ {
		leader := r.getTarget(group)
		err := r.runAttempt(group, leader, holdTime, attempt)
		if code := rpc.GetCode(err); code != rpc.NotLeader && code != rpc.Unavailable {
			return err
		}
		if ctx.Err() == nil {
			r.recordFailure(group, leader, err)
		}
		replaced := leader.lifetime.Done()
		if attemptCount%(maxImmediateRetries+1) == 0 {
			replaced = nil
		}
		if replaced == nil || leader.lifetime.Err() == nil {
			r.startProbes(group)
		}
		select {
		case <-replaced:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w: %w", rpc.Errorf(rpc.Unavailable, "no leader of group %d answered (%v)", group, err), ctx.Err())
		}
	}
}

func (r *Router) runAttempt(group uint32, leader *target, holdTime time.Duration, attempt Attempt) error {
	if leader.address == "" {
		return rpc.Errorf(rpc.Unavailable, "no replica address is known")
	}
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	defer time.AfterFunc(holdTime+slowAttemptInterval, func() { r.probePeriodically(group, &isFinished) }).Stop()
	return attempt(leader.lifetime, leader.address)
}

func (r *Router) probePeriodically(group uint32, isFinished *atomic.Bool) {
	if !isFinished.Load() {
		r.startProbes(group)
		time.AfterFunc(slowAttemptInterval, func() { r.probePeriodically(group, isFinished) })
	}
}

// mergeContext returns attempt with a context that also ends with ctx.
func mergeContext(ctx context.Context, attempt Attempt) Attempt {
	return func(leaderContext context.Context, address string) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(leaderContext, cancel)()
		return attempt(ctx, address)
	}
}

// getTarget returns the presumed leader of group; initially that is its first replica.
func (r *Router) getTarget(group uint32) *target {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if current := r.targets[group]; current != nil {
		return current
	}
	replicas := r.listReplicas(group)
	if len(replicas) == 0 {
		return &target{lifetime: context.Background()}
	}
	r.setTargetLocked(group, replicas[0], 0)
	return r.targets[group]
}

func (r *Router) setTargetLocked(group uint32, address string, term uint64) {
	current := r.targets[group]
	if current != nil && current.address == address {
		current.term = term
		return
	}
	if current != nil {
		current.cancel()
	}
	next := &target{address: address, term: term}
	next.lifetime, next.cancel = context.WithCancel(context.Background())
	r.targets[group] = next
}

// recordFailure follows the hint in err, if any, and lets any probe replace the target.
func (r *Router) recordFailure(group uint32, failed *target, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.targets[group] != failed {
		return
	}
	failed.term = 0
	if rpcError, ok := errors.AsType[*rpc.Error](err); ok && rpcError.Code == rpc.NotLeader && rpcError.Hint != "" {
		r.setTargetLocked(group, rpcError.Hint, 0)
	}
}

// startProbes asks the replicas of group for their leaders. One reply covers every group on the
// node, so the probe rate depends on the number of nodes, not of groups or callers.
func (r *Router) startProbes(group uint32) {
	replicas, now := r.listReplicas(group), time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range replicas {
		if probe := r.probes[address]; probe.isInFlight || now.Sub(probe.startTime) < retryInterval {
			continue
		}
		r.probes[address] = probeState{startTime: now, isInFlight: true}
		r.pool.Start(address, methodListLeaders, &routepb.ListLeadersRequest{}, func(body []byte, err error) {
			var reply routepb.LeaderList
			if err != nil || reply.UnmarshalVT(body) != nil {
				reply.Leaders = nil
			}
			r.finishProbe(address, reply.Leaders)
		})
	}
}

func (r *Router) finishProbe(address string, leaders []*routepb.Leader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.probes[address] = probeState{startTime: r.probes[address].startTime}
	for _, leader := range leaders {
		if current := r.targets[leader.Group]; current == nil || leader.Term > current.term {
			r.setTargetLocked(leader.Group, leader.Address, leader.Term)
		}
	}
}
