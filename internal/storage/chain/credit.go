package chain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/workclass"
)

const (
	// initialCredit applies to a node that has granted none within creditLifetime, as one of cluster version 3 never does.
	initialCredit  = 8 << 20
	creditLifetime = 2 * time.Second
	// The link window grows while requests take less than twice the base latency plus maxLinkDelay, and shrinks otherwise.
	minLinkWindow, initialLinkWindow, maxLinkWindow = 2 << 20, 8 << 20, 256 << 20
	maxLinkDelay                                    = time.Second
	// A request may pass maxSkippedCount earlier ones that wait for other nodes.
	maxSkippedCount = 64
	// A request is overtaken once a concurrent one has taken overtakingFactor times less time.
	overtakingFactor = 8
	// Only a request above minOvertakingSize is such evidence, because a small one is quick on a slow link too.
	minOvertakingSize = 256 << 10
)

type tenantKey struct{}

// WithTenant returns a context whose requests take turns with those of other tenants when they wait for credit.
func WithTenant(ctx context.Context, tenant uint64) context.Context {
	return context.WithValue(ctx, tenantKey{}, tenant)
}

// nodeCredit is the account of one class at one node. The mutex of that class's creditQueue guards it.
type nodeCredit struct {
	grantedBytes, usedBytes int64
	// progressTime is when the node last confirmed a write.
	progressTime time.Time
}

// charge is the part of a ticket that one node receives.
type charge struct {
	health    *nodeHealth
	byteCount int64
	// isReserved is set once the node has had credit while the ticket was first in the queue.
	isReserved bool
}

// ticket is the credit of one group of blocks.
type ticket struct {
	byteCount int64
	charges   []charge

	tenant uint64
	// isRetry puts the ticket first in the queue, because its request has already had its turn.
	isRetry bool
	// finishTag orders the queue: it is the virtual time at which a fair share would have sent the ticket's bytes.
	finishTag int64
	// startTime is when the ticket was queued, and then when it was admitted.
	startTime  time.Time
	isAdmitted bool
	// overlapCount is the queue's value before the admission.
	overlapCount uint64
	// windowBytes is the queue's usedWindow after the admission.
	windowBytes int64
	admitted    chan struct{}
}

func (t *ticket) addCharge(health *nodeHealth, byteCount int64) {
	index := slices.IndexFunc(t.charges, func(existing charge) bool { return existing.health == health })
	if index < 0 {
		index, t.charges = len(t.charges), append(t.charges, charge{health: health})
	}
	t.charges[index].byteCount += byteCount
}

// creditQueue is where the requests of one class wait in a gateway. A request is sent when each of its nodes has
// credit, which the node's disk grants, and the link window has room. Both limits admit a request of any size while
// they are not reached. See journal/storage-credit.md.
type creditQueue struct {
	class workclass.Class

	mutex sync.Mutex
	// The link window is initialLinkWindow plus addedWindow.
	addedWindow, usedWindow int64
	yield                   yieldWindow
	// baseLatency is the lowest latency since that of the last request that was alone. A smaller window cannot reduce it.
	baseLatency time.Duration
	// overlapCount counts the admissions with at least minLinkWindow in flight. A request was alone if none lies in its lifetime.
	overlapCount uint64
	// waiters is sorted by finishTag. lastTags has that of the latest ticket of each tenant that waits.
	waiters     []*ticket
	lastTags    map[uint64]int64
	virtualTime int64
	// progressTime is when a request last succeeded.
	progressTime time.Time
	// Every request that was sent before overtakenTime and is unanswered has been overtaken.
	overtakenTime time.Time
}

// acquire waits for the credit of requested, which the caller then releases. It fails once no request has succeeded for timeout.
func (q *creditQueue) acquire(ctx context.Context, requested *ticket, timeout time.Duration) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", errNoCredit, err)
	}
	if q.enqueue(ctx, requested) {
		return nil
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for cause := error(nil); ; {
		select {
		case <-requested.admitted:
			return nil
		case <-ctx.Done():
			cause = ctx.Err()
		case <-timer.C:
			if remaining := timeout - q.getSilence(); remaining > 0 {
				timer.Reset(remaining)
				continue
			}
			cause = errTimeout
		}
		if q.tryCancel(requested) {
			return fmt.Errorf("%w for %d bytes: %w", errNoCredit, requested.byteCount, cause)
		}
		return nil
	}
}

func (q *creditQueue) enqueue(ctx context.Context, added *ticket) (isAdmitted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if len(q.waiters) == 0 && q.hasWindowLocked() && q.hasCreditLocked(added, false, now) {
		q.admitLocked(added, now)
		return true
	}
	if q.lastTags == nil {
		q.lastTags = map[uint64]int64{}
	}
	added.tenant, _ = ctx.Value(tenantKey{}).(uint64)
	added.startTime, added.admitted, added.finishTag = now, make(chan struct{}), q.virtualTime
	if !added.isRetry {
		added.finishTag = max(q.virtualTime, q.lastTags[added.tenant]) + added.byteCount
		q.lastTags[added.tenant] = added.finishTag
	}
	index, _ := slices.BinarySearchFunc(q.waiters, added.finishTag+1, func(waiter *ticket, tag int64) int { return cmp.Compare(waiter.finishTag, tag) })
	q.waiters = slices.Insert(q.waiters, index, added)
	q.admitWaitersLocked(now)
	return added.isAdmitted
}

func (q *creditQueue) tryCancel(canceled *ticket) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !canceled.isAdmitted {
		q.removeWaiterLocked(slices.Index(q.waiters, canceled))
	}
	return !canceled.isAdmitted
}

func (q *creditQueue) removeWaiterLocked(index int) {
	if removed := q.waiters[index]; q.lastTags[removed.tenant] == removed.finishTag {
		delete(q.lastTags, removed.tenant)
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
}

func (q *creditQueue) getLinkWindowLocked() int64 { return initialLinkWindow + q.addedWindow }

func (q *creditQueue) hasWindowLocked() bool {
	return q.usedWindow < q.yield.getLimit(q.getLinkWindowLocked())
}

// hasWaiters reports whether requests wait for credit or for the link window.
func (q *creditQueue) hasWaiters() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters) > 0
}

// hasCreditLocked ignores a suspect node, because a standby takes its place. The first waiter keeps the
// nodes that have had credit, so that tickets with fewer nodes cannot starve it.
func (q *creditQueue) hasCreditLocked(waiter *ticket, isFirst bool, now time.Time) bool {
	hasCredit := true
	for index := range waiter.charges {
		charged := &waiter.charges[index]
		credit := &charged.health.credits[q.class]
		limit := cmp.Or(credit.grantedBytes, initialCredit)
		if now.Sub(credit.progressTime) > creditLifetime {
			limit = min(limit, initialCredit)
		}
		if charged.isReserved || credit.usedBytes < limit || charged.health.isSuspectFor(q.class) {
			charged.isReserved = charged.isReserved || isFirst
		} else {
			hasCredit = false
		}
	}
	return hasCredit
}

func (q *creditQueue) admitLocked(admitted *ticket, now time.Time) {
	admitted.startTime, admitted.isAdmitted, admitted.overlapCount = now, true, q.overlapCount
	if q.usedWindow >= minLinkWindow {
		q.overlapCount++
	}
	q.usedWindow += admitted.byteCount
	admitted.windowBytes = q.usedWindow
	for _, charged := range admitted.charges {
		charged.health.credits[q.class].usedBytes += charged.byteCount
	}
}

func (q *creditQueue) admitWaitersLocked(now time.Time) {
	for index := 0; index < min(len(q.waiters), maxSkippedCount) && q.hasWindowLocked(); {
		waiter := q.waiters[index]
		if !q.hasCreditLocked(waiter, index == 0, now) {
			index++
			continue
		}
		q.removeWaiterLocked(index)
		q.virtualTime = max(q.virtualTime, waiter.finishTag)
		q.admitLocked(waiter, now)
		close(waiter.admitted)
	}
}

// release returns the credit of an admitted ticket. A window that is in use doubles in each round trip.
// A failure does not change the window, because its latency may be that of a node and not of the link.
func (q *creditQueue) release(released *ticket, isSuccess bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	latency := now.Sub(released.startTime)
	if isSuccess && (released.overlapCount == q.overlapCount || latency < q.baseLatency) {
		q.baseLatency = latency
	}
	if isSuccess && latency > 2*q.baseLatency+maxLinkDelay {
		q.addedWindow = max(min(q.addedWindow, q.usedWindow-initialLinkWindow)-released.byteCount/2, minLinkWindow-initialLinkWindow)
	} else if isSuccess && 2*q.usedWindow >= initialLinkWindow+q.addedWindow {
		q.addedWindow = min(q.addedWindow+released.byteCount, maxLinkWindow-initialLinkWindow)
	}
	if isSuccess {
		q.progressTime = now
		if overtakenTime := now.Add(-overtakingFactor * latency); released.byteCount > minOvertakingSize && overtakenTime.After(q.overtakenTime) {
			q.overtakenTime = overtakenTime
		}
	}
	q.usedWindow -= released.byteCount
	for _, charged := range released.charges {
		charged.health.credits[q.class].usedBytes -= charged.byteCount
	}
	q.admitWaitersLocked(now)
}

// recordConfirmation notes that each node of chain has confirmed a write. grants may be shorter than chain.
func (q *creditQueue) recordConfirmation(chain []holder, grants []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for index, confirming := range chain {
		credit := &confirming.health.credits[q.class]
		if credit.progressTime = now; index < len(grants) {
			credit.grantedBytes = int64(grants[index])
		}
	}
}

// hasProgressed reports whether the node has confirmed a write within the last interval.
func (q *creditQueue) hasProgressed(health *nodeHealth, interval time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(health.credits[q.class].progressTime) < interval
}

// getSilence returns the time since a request last succeeded.
func (q *creditQueue) getSilence() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.progressTime)
}

// isOvertaken reports whether an unanswered request that was sent at startTime is much slower than another one.
func (q *creditQueue) isOvertaken(startTime time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return startTime.Before(q.overtakenTime)
}

// getLongestWait returns for how long the oldest waiter has waited, or 0, without the ignoredCount oldest.
func (q *creditQueue) getLongestWait(ignoredCount int) time.Duration {
	q.mutex.Lock()
	now, waits := time.Now(), make([]time.Duration, len(q.waiters))
	for index, waiter := range q.waiters {
		waits[index] = now.Sub(waiter.startTime)
	}
	q.mutex.Unlock()
	if len(waits) <= ignoredCount {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)-1-ignoredCount]
}
