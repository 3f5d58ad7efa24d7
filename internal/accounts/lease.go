package accounts

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// A gateway may use its cached accounts for leaseDuration from the start of a read that must have returned
// every acknowledged revocation: a linearizable read of the control group, or a gossip round that a majority
// of one live shard's voters answered. ConfirmAccountChanges guarantees the latter. shard_versions.go has a third read. See journal/revocation.md.
const (
	// leaseDuration is below the 5 s within which an acknowledged revocation applies.
	leaseDuration      = 4 * time.Second
	leaseRenewalPeriod = time.Second
	// leaseGossipDelay is the age of the lease at which gossip starts to renew it.
	leaseGossipDelay  = 2 * time.Second
	shardProbeTimeout = time.Second
	// maxFailedRenewals is the number of gossip rounds for which requests wait after the lease has expired.
	// Counting rounds excludes the time that this process was paused.
	maxFailedRenewals = 4
)

// ErrAccountLeaseExpired is returned by WaitForAccountLease.
var ErrAccountLeaseExpired = api.NewProblem(api.CodeUnavailable,
	"this gateway reaches neither the control group nor a quorum of any shard, so it cannot verify tokens; retry at another gateway")

// accountLease is the time until which the account cache is usable.
type accountLease struct {
	// startTime precedes the read that renewed the lease, whose reply may be delayed without limit.
	startTime          time.Time
	failedRenewalCount int
}

// getAge uses both clocks, because the monotonic one stops while the machine is suspended.
// A step of the wall clock only causes an early renewal.
func (l accountLease) getAge() time.Duration {
	now := time.Now()
	return max(now.Sub(l.startTime), now.Round(0).Sub(l.startTime.Round(0)))
}

func (l accountLease) isValid() bool { return l.getAge() < leaseDuration }

// leaseHolder has the current accountLease of a gateway.
type leaseHolder struct {
	observable.Value[accountLease]
	updateMutex   sync.Mutex
	probeShard    atomic.Pointer[func(ctx context.Context, shardIndex int) bool]
	shardVersions ShardVersions
	// hasReadFinalizedMap is set once the cache has every revocation from before shardVersionsClusterVersion.
	hasReadFinalizedMap atomic.Bool
}

func (h *leaseHolder) renew(startTime time.Time) {
	h.updateMutex.Lock()
	defer h.updateMutex.Unlock()
	if startTime.After(h.Load().startTime) {
		h.Store(accountLease{startTime: startTime})
	}
}

func (h *leaseHolder) recordFailedRenewal() {
	h.updateMutex.Lock()
	defer h.updateMutex.Unlock()
	if lease := h.Load(); !lease.isValid() {
		lease.failedRenewalCount++
		h.Store(lease)
	}
}

// WaitForAccountLease returns nil once the account cache has every revocation that was acknowledged more than
// leaseDuration ago. It waits only after a pause or a partition. Gateways only.
func (c *Client) WaitForAccountLease(ctx context.Context) error {
	var isValid bool
	_, err := c.lease.WaitUntil(ctx, func(lease accountLease) bool {
		isValid = lease.isValid()
		return isValid || lease.failedRenewalCount >= maxFailedRenewals
	})
	if err == nil && !isValid {
		return ErrAccountLeaseExpired
	}
	return err
}

// renewLeaseFromControlGroup runs until ctx ends. Heartbeats cannot renew the lease, because a deposed leader may answer them.
func (c *Client) renewLeaseFromControlGroup(ctx context.Context) {
	for ctx.Err() == nil {
		startTime := time.Now()
		isFinalized := c.control.Map().GetClusterVersion() >= shardVersionsClusterVersion
		if _, err := c.control.Refresh(ctx); err == nil {
			c.lease.hasReadFinalizedMap.Store(isFinalized)
			c.lease.renew(startTime)
		}
		wait.SleepUntil(ctx, startTime.Add(leaseRenewalPeriod))
	}
}

// renewLeaseFromGossip records a gossip round that began at startTime and that the nodes in hasAnswered answered.
func (c *Client) renewLeaseFromGossip(ctx context.Context, startTime time.Time, hasAnswered map[string]bool) {
	if c.hasLoaded.Load() && (c.hasLiveShardMajority(ctx, hasAnswered) || c.hasVersionOfLiveShard(ctx)) {
		c.lease.renew(startTime)
	} else {
		c.lease.recordFailedRenewal()
	}
}

// SetShardProbe sets the function that reports whether a shard answers a linearizable read. A gateway calls it before it serves.
func (c *Client) SetShardProbe(probe func(ctx context.Context, shardIndex int) bool) {
	c.lease.probeShard.Store(&probe)
}

// hasLiveShardMajority reports whether hasAnswered has a majority of the voters of a shard that has a quorum.
// The voters in an old map may all have been replaced, and would then lack acknowledged revocations.
func (c *Client) hasLiveShardMajority(ctx context.Context, hasAnswered map[string]bool) bool {
	ctx, cancel := context.WithTimeout(ctx, shardProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var isLive atomic.Bool
	clusterMap := c.control.Map()
	for _, shardIndex := range clusterMap.GetRoutes().ListShards() {
		if voters := clusterMap.Groups[clustermap.ControlGroupID+1+shardIndex].Voters; 2*countMembersIn(voters, hasAnswered) <= len(voters) {
			continue
		}
		probes.Go(func() {
			if probe := c.lease.probeShard.Load(); probe == nil || (*probe)(ctx, shardIndex) {
				isLive.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return isLive.Load()
}

func countMembersIn(nodeIDs []string, set map[string]bool) (count int) {
	for _, nodeID := range nodeIDs {
		if set[nodeID] {
			count++
		}
	}
	return count
}
