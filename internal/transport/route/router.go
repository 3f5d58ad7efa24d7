// Package route sends requests to the leader of a Raft group.
//
// An attempt has no timeout, because a timeout short enough for failover would multiply the load on
// a leader that is merely busy. While an attempt is slow the router asks the group's replicas for
// their leader, and cancels the attempt when one of them names a leader with a newer term.
// Each reply also lists other metadata nodes, so any one of them leads to every group.
package route

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/transport/route/routepb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodListLeaders rpc.Method = 600

	// slowAttemptInterval is the period of the probes during a slow attempt.
	slowAttemptInterval = 150 * time.Millisecond
	// retryInterval is the delay before a failed address is tried again, and the minimum
	// interval between two probes of one address.
	retryInterval = 75 * time.Millisecond
	// During a long outage the delay grows to 1/outageDelayDivisor of its duration, up to maxRetryInterval.
	outageDelayDivisor = 40
	maxRetryInterval   = 500 * time.Millisecond
	// maxImmediateRetries bounds the consecutive redirects that are followed without a delay.
	maxImmediateRetries = 3
)

// HandleProbes makes a metadata node answer routers' probes with the result of buildReply.
func HandleProbes(server *rpc.Server, buildReply func() *routepb.LeaderList) {
	rpc.HandleUnary(server, methodListLeaders, func(context.Context, *routepb.ListLeadersRequest) (*routepb.LeaderList, error) {
		return buildReply(), nil
	})
}

// Router tracks the leader of each group. It is safe for concurrent use and has no goroutine.
type Router struct {
	// ForwardedMethods are those that Call and Poll send through a relay. Set it before any request.
	ForwardedMethods []rpc.Method

	pool         *rpc.Pool
	listReplicas func(group uint32) []string
	relays       atomic.Pointer[map[string]string]
	// clockOffsets maps an address to the time.Duration by which its wall clock is ahead, once it has refused a Stamp.
	clockOffsets sync.Map

	mutex   sync.Mutex
	targets map[uint32]*target
	probes  map[string]probeState
	// referrals holds the peer addresses in the last reply of each node, and referredAddresses their union.
	referrals         map[string][]string
	referredAddresses []string
	// addressSources list further addresses to probe.
	addressSources []func() []string
}

// Attempt sends one request to the presumed leader at address.
type Attempt func(ctx context.Context, address string) error

// target is the presumed leader of a group.
type target struct {
	address string
	// term is the newest term in which a probe named address, or 0 after a failed attempt.
	// Router.mutex guards it.
	term uint64
	// failureTime is when the current series of failed attempts began, or nil.
	failureTime atomic.Pointer[time.Time]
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
	return &Router{pool: pool, listReplicas: listReplicas, targets: map[uint32]*target{}, probes: map[string]probeState{}, referrals: map[string][]string{}}
}

// AddAddressSource adds the result of listAddresses to the addresses that are probed. Call it before any request.
func (r *Router) AddAddressSource(listAddresses func() []string) {
	r.addressSources = append(r.addressSources, listAddresses)
}

// getRetryDelay backs off, so that the nodes that wait for a group do not overload its replicas.
func (t *target) getRetryDelay() time.Duration {
	if failureTime := t.failureTime.Load(); failureTime != nil {
		return min(max(time.Since(*failureTime)/outageDelayDivisor, retryInterval), maxRetryInterval)
	}
	return retryInterval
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
		return r.callAddress(ctx, address, method, request, response)
	}))
}

func (r *Router) callAddress(ctx context.Context, address string, method rpc.Method, request rpc.Marshaler, response rpc.Unmarshaler) error {
	if fault.IsMethodBlocked(uint32(method)) {
		return rpc.Errorf(rpc.Unavailable, "an injected fault blocks method %d", method)
	}
	address, method, request, err := r.routeMessage(address, method, request)
	if err != nil {
		return err
	}
	return r.pool.Call(ctx, address, method, request, response)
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
			if leader.failureTime.Load() != nil {
				leader.failureTime.Store(nil)
			}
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
		case <-time.After(leader.getRetryDelay()):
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

// restartAttempts cancels the attempts in progress at address, which their callers then repeat.
func (r *Router) restartAttempts(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for group, current := range r.targets {
		if current.address == address {
			current.cancel()
			delete(r.targets, group)
			r.setTargetLocked(group, address, current.term)
		}
	}
}

// recordFailure follows the hint in err, if any, and lets any probe replace the target.
func (r *Router) recordFailure(group uint32, failed *target, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.targets[group] != failed {
		return
	}
	failed.term = 0
	failed.failureTime.CompareAndSwap(nil, new(time.Now()))
	if rpcError, ok := errors.AsType[*rpc.Error](err); ok && rpcError.Code == rpc.NotLeader && rpcError.Hint != "" {
		r.setTargetLocked(group, rpcError.Hint, 0)
	}
}

// startProbes asks the replicas of group for their leaders. One reply covers every group on the
// node, so the probe rate depends on the number of nodes, not of groups or callers.
func (r *Router) startProbes(group uint32) {
	replicas, now := r.listReplicas(group), time.Now()
	for _, listAddresses := range r.addressSources {
		replicas = slices.Concat(replicas, listAddresses())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, address := range slices.Concat(replicas, r.referredAddresses) {
		if probe := r.probes[address]; probe.isInFlight || now.Sub(probe.startTime) < retryInterval {
			continue
		}
		r.probes[address] = probeState{startTime: now, isInFlight: true}
		r.pool.Start(address, methodListLeaders, &routepb.ListLeadersRequest{}, func(body []byte, err error) {
			var reply routepb.LeaderList
			if err != nil || reply.UnmarshalVT(body) != nil {
				reply.Reset()
			}
			r.finishProbe(address, &reply)
		})
	}
}

func (r *Router) finishProbe(address string, reply *routepb.LeaderList) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.probes[address] = probeState{startTime: r.probes[address].startTime}
	if !slices.Equal(r.referrals[address], reply.PeerAddresses) {
		r.referrals[address] = reply.PeerAddresses
		r.referredAddresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(r.referrals))...))))
	}
	for _, leader := range reply.Leaders {
		if current := r.targets[leader.Group]; current == nil || leader.Term > current.term {
			r.setTargetLocked(leader.Group, leader.Address, leader.Term)
		}
	}
}
