// Package admission keeps a gateway within its capacity, and one tenant from using all of it.
// A Gate admits requests, and a Budget bounds their large buffers. See journal/load-shedding.md.
package admission

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fairqueue"
)

const (
	// A namespace is admitted while it has fewer requests than there are free slots, and a user while
	// it has fewer than userShareFactor times as many. Alone, they get a half and three quarters.
	userShareFactor = 3
	// The last sixteenth of the slots is for users with fewer than maxReserveUsage requests, so a few users cannot take all.
	reserveDivisor, maxReserveUsage = 16, 4
	// lateConcurrency is the limit while deliveries are late.
	lateConcurrency = 32
	// A queue that lasts for burstDuration is an overload, until nothing has been shed for as long.
	burstDuration = 500 * time.Millisecond
	queueTimeout  = 10 * time.Second
	// recheckInterval is the period at which a queue notices a limit that has risen without a completion.
	recheckInterval = 20 * time.Millisecond
	// Retries fill the gate to half of its limit, which keeps new requests at half of the target latency.
	spareDivisor = 2
	// A granted retry arrives within about retryRoundTrip.
	retryRoundTrip = 40 * time.Millisecond
	// Retries get a quarter of the capacity even if new requests could use all of it.
	minRetryShareDivisor = 4
)

// Refusals of Gate.Acquire.
var (
	ErrTooManyRequests = api.NewProblem(api.CodeOverloaded, "too many requests are in progress (gateway.max_requests); retry later")
	ErrOverloaded      = api.NewProblem(api.CodeOverloaded, "requests arrive faster than the cluster completes them; retry later")
)

// Tenant names those whose shares a request uses.
type Tenant struct {
	User string
	// Namespace is the same as User for a request outside any namespace.
	Namespace string
}

// Config holds the functions that a Gate calls at each decision. They must not block.
type Config struct {
	// GetMaxRequests bounds the requests that are running or queued.
	GetMaxRequests func() int64
	// GetTargetLatency must be positive.
	GetTargetLatency func() time.Duration
	// IsDeliveryLate reports that journal entries or heartbeats wait for CPU time. They have a deadline and
	// requests do not, but the Go scheduler has no priorities, so the gate then runs few requests.
	IsDeliveryLate func() bool
	// AreFeedsLate reports that journal entries are slow to reach this gateway. It may be nil.
	AreFeedsLate func() bool
}

// Gate admits requests within their tenants' shares and the cluster's current capacity.
//
// A burst waits in a queue, where namespaces take turns. Under sustained overload the queue is kept
// short, each namespace has an equal share of it, and further requests are refused at once.
type Gate struct {
	config Config

	mutex                     sync.Mutex
	requestCount              int64
	userUsage, namespaceUsage usageByTenant
	window                    window
	waiters                   *waiterQueue
	recheckTimer              *time.Timer // nil unless it is pending
	queueStartTime, shedTime  time.Time
}

// Slot is the admission of one request.
type Slot struct {
	gate          *Gate
	tenant        Tenant
	intervalIndex uint64
}

// NewGate returns an empty gate.
func NewGate(config Config) *Gate {
	return &Gate{config: config, userUsage: usageByTenant{}, namespaceUsage: usageByTenant{}, waiters: fairqueue.New[string, *waiter](1)}
}

// Acquire returns a slot that the caller must release, or else ErrTooManyRequests or ErrOverloaded.
func (g *Gate) Acquire(ctx context.Context, tenant Tenant) (Slot, error) {
	slot, queued, err := g.admitOrEnqueue(tenant, time.Now())
	if queued == nil {
		return slot, err
	}
	if queued.waitForAdmission(ctx, queueTimeout, &g.mutex, g.waiters) {
		return Slot{g, tenant, queued.intervalIndex}, nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addUsageLocked(tenant, -1)
	return Slot{}, ErrOverloaded
}

// Release records that the request has completed.
func (s Slot) Release() {
	g, now := s.gate, time.Now()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	limit := g.computeLimitLocked(now)
	g.addUsageLocked(s.tenant, -1)
	g.window.finishRequest(s.intervalIndex)
	g.admitWaitersLocked(limit)
}

// GetRequestCount returns the number of requests that are running or queued.
func (g *Gate) GetRequestCount() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.requestCount
}

// IsOverloaded reports whether the gate has shed a request within burstDuration.
func (g *Gate) IsOverloaded() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Since(g.shedTime) < burstDuration
}

// IsBusy reports whether requests take at least half of the target latency, or deliveries are late.
func (g *Gate) IsBusy() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.computeLimitLocked(time.Now()) <= spareDivisor*g.window.getRunningCount()
}

// CountRetrySlots returns how many requests that were refused with ErrOverloaded may be sent again within interval.
func (g *Gate) CountRetrySlots(interval time.Duration) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	limit := g.computeLimitLocked(time.Now())
	spareCount := limit/spareDivisor - g.window.getRunningCount()
	minCount := time.Duration(limit) * interval / (minRetryShareDivisor * g.config.GetTargetLatency())
	return int(max(1, minCount, time.Duration(spareCount)*interval/retryRoundTrip))
}

func (g *Gate) admitOrEnqueue(tenant Tenant, now time.Time) (Slot, *waiter, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maxCount := max(g.config.GetMaxRequests(), 1)
	freeCount, userUsage := maxCount-g.requestCount, g.userUsage[tenant.User]
	if g.namespaceUsage[tenant.Namespace] >= freeCount || userUsage >= userShareFactor*freeCount ||
		freeCount <= maxCount/reserveDivisor && userUsage >= maxReserveUsage {
		return Slot{}, nil, ErrTooManyRequests
	}
	if limit := g.computeLimitLocked(now); g.waiters.GetKeyCount() == 0 {
		if g.window.getRunningCount() < limit {
			g.addUsageLocked(tenant, 1)
			return Slot{g, tenant, g.window.startRequest()}, nil, nil
		}
		g.queueStartTime = now
	}
	isOverloaded := now.Sub(g.queueStartTime) > burstDuration || now.Sub(g.shedTime) < burstDuration
	if isOverloaded && (1+g.waiters.GetCost(tenant.Namespace))*int64(g.waiters.GetKeyCount()) >= int64(g.window.getLimit()/2) {
		g.shedTime = now
		return Slot{}, nil, ErrOverloaded
	}
	g.addUsageLocked(tenant, 1)
	if g.recheckTimer == nil {
		g.recheckTimer = time.AfterFunc(recheckInterval, g.recheckWaiters)
	}
	return Slot{}, pushWaiter(g.waiters, tenant.Namespace, 1), nil
}

func (g *Gate) recheckWaiters() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.admitWaitersLocked(g.computeLimitLocked(time.Now())); g.waiters.GetKeyCount() > 0 {
		g.recheckTimer.Reset(recheckInterval)
	} else {
		g.recheckTimer = nil
	}
}

func (g *Gate) admitWaitersLocked(limit int) {
	for g.waiters.GetKeyCount() > 0 && g.window.getRunningCount() < limit {
		next := g.waiters.Pop()
		next.intervalIndex = g.window.startRequest()
		close(next.admitted)
	}
}

func (g *Gate) computeLimitLocked(now time.Time) int {
	g.window.advanceTime(now, g.config.GetTargetLatency())
	if g.config.IsDeliveryLate() {
		return lateConcurrency
	}
	if g.config.AreFeedsLate != nil && g.config.AreFeedsLate() {
		return g.window.getSustainedLimit()
	}
	return g.window.getLimit()
}

func (g *Gate) addUsageLocked(tenant Tenant, count int64) {
	g.requestCount += count
	g.userUsage.addUsage(tenant.User, count)
	g.namespaceUsage.addUsage(tenant.Namespace, count)
}
