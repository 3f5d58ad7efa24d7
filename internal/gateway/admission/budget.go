package admission

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fairqueue"
)

// budgetQuantum is the number of bytes that a waiting tenant gets per turn.
const budgetQuantum = 1 << 20

// Budget shares buffer memory among tenants. A tenant is admitted while it holds
// less than what is still free. One tenant therefore gets at most about half of
// the capacity, N busy tenants get 1/(N+1) each, and a new tenant finds room.
type Budget struct {
	getCapacity func() int64

	mutex       sync.Mutex
	usage       int64
	tenantUsage usageByTenant
	waiters     *fairqueue.Queue[string, *waiter]
}

// waiter is a queued call of Acquire. Whoever pops it closes admitted.
type waiter struct {
	tenant   string
	amount   int64
	admitted chan struct{}
}

// NewBudget returns a budget that reads getCapacity at each decision.
func NewBudget(getCapacity func() int64) *Budget {
	return &Budget{getCapacity: getCapacity, tenantUsage: usageByTenant{}, waiters: fairqueue.New[string, *waiter](budgetQuantum)}
}

// TryAcquire takes amount for tenant if it is available now.
func (b *Budget) TryAcquire(tenant string, amount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.tryAcquireLocked(tenant, amount, b.getCapacity())
}

// TryAcquireUrgent is TryAcquire for saves, which may exceed the capacity by a quarter so that bulk transfers cannot exclude them.
func (b *Budget) TryAcquireUrgent(tenant string, amount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	capacity := b.getCapacity()
	return b.tryAcquireLocked(tenant, amount, capacity+capacity/4)
}

// TryAcquireSpare is TryAcquire for optional work, which uses only the first quarter of the capacity.
func (b *Budget) TryAcquireSpare(tenant string, amount int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.tryAcquireLocked(tenant, amount, b.getCapacity()/4)
}

// Acquire is TryAcquire that waits until timeout or the end of ctx. It fails at once if tenant already
// waits for half of the capacity, because a waiting HTTP/2 request holds its receive window in memory.
func (b *Budget) Acquire(ctx context.Context, tenant string, amount int64, timeout time.Duration) bool {
	b.mutex.Lock()
	capacity := b.getCapacity()
	if isAcquired := b.tryAcquireLocked(tenant, amount, capacity); isAcquired || b.waiters.GetCost(tenant) > capacity/2 {
		b.mutex.Unlock()
		return isAcquired
	}
	queued := &waiter{tenant: tenant, amount: amount, admitted: make(chan struct{})}
	b.waiters.Push(tenant, queued, amount)
	b.mutex.Unlock()
	select {
	case <-queued.admitted:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.waiters.Remove(tenant, func(other *waiter) bool { return other == queued })
}

// Release returns what tenant acquired.
func (b *Budget) Release(tenant string, amount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addUsageLocked(tenant, -amount)
	capacity := b.getCapacity()
	for b.usage < max(capacity, 1) {
		next, isFound := b.waiters.PopEligible(func(tenant string) bool { return b.hasRoomLocked(tenant, capacity) })
		if !isFound {
			return
		}
		b.addUsageLocked(next.tenant, next.amount)
		close(next.admitted)
	}
}

// GetUsage returns the sum of the acquired amounts.
func (b *Budget) GetUsage() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usage
}

// hasRoomLocked does not consider the requested amount, so large requests cannot starve.
// Usage exceeds the capacity by less than one amount.
func (b *Budget) hasRoomLocked(tenant string, capacity int64) bool {
	return b.tenantUsage[tenant] < max(capacity, 1)-b.usage
}

func (b *Budget) tryAcquireLocked(tenant string, amount, capacity int64) bool {
	hasRoom := b.hasRoomLocked(tenant, capacity)
	if hasRoom {
		b.addUsageLocked(tenant, amount)
	}
	return hasRoom
}

func (b *Budget) addUsageLocked(tenant string, amount int64) {
	b.usage += amount
	b.tenantUsage.addUsage(tenant, amount)
}
