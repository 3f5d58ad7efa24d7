package accounts

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/observable"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// A gateway may use its cached accounts for leaseDuration from the start of a read that must have returned
// every acknowledged revocation: a linearizable read of the control group, or a gossip round that a majority
// of one shard's voters answered. ConfirmAccountChanges guarantees the latter. See journal/revocation.md.
const (
	// leaseDuration is below the 5 s within which an acknowledged revocation applies.
	leaseDuration      = 4 * time.Second
	leaseRenewalPeriod = time.Second
	// leaseGossipDelay is the age of the lease at which gossip starts to renew it.
	leaseGossipDelay = 2 * time.Second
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
	updateMutex sync.Mutex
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
		if _, err := c.control.Refresh(ctx); err == nil {
			c.lease.renew(startTime)
		}
		wait.SleepUntil(ctx, startTime.Add(leaseRenewalPeriod))
	}
}

// renewLeaseFromGossip records a gossip round that began at startTime and that the nodes in hasAnswered answered.
func (c *Client) renewLeaseFromGossip(startTime time.Time, hasAnswered map[string]bool) {
	groups := c.control.Map().Groups
	hasQuorum := len(groups) > clustermap.ControlGroupID && slices.ContainsFunc(groups[clustermap.ControlGroupID+1:], func(shard clustermap.Group) bool {
		return 2*countMembersIn(shard.Voters, hasAnswered) > len(shard.Voters)
	})
	if hasQuorum && c.hasLoaded.Load() {
		c.lease.renew(startTime)
	} else {
		c.lease.recordFailedRenewal()
	}
}

func countMembersIn(nodeIDs []string, set map[string]bool) (count int) {
	for _, nodeID := range nodeIDs {
		if set[nodeID] {
			count++
		}
	}
	return count
}
