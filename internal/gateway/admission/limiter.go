// Package admission bounds the requests and bytes that a gateway holds, and
// keeps one tenant from using all of either.
package admission

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Limiter shares a capacity among tenants. A tenant is admitted while it holds
// less than what is still free. One tenant therefore gets at most about half of
// the capacity, N busy tenants get 1/(N+1) each, and a new tenant finds room.
type Limiter struct {
	getCapacity func() int64

	mu struct {
		sync.Mutex
		usage         int64
		usageByTenant map[string]int64
		waiters       list.List // of *waiter, oldest first
	}
}

type waiter struct {
	tenant   string
	amount   int64
	admitted chan struct{}
}

// NewLimiter returns a limiter that reads getCapacity at each decision.
func NewLimiter(getCapacity func() int64) *Limiter {
	limiter := &Limiter{getCapacity: getCapacity}
	limiter.mu.usageByTenant = make(map[string]int64)
	return limiter
}

// TryAcquire takes amount for tenant if it is available now.
func (l *Limiter) TryAcquire(tenant string, amount int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tryAcquireLocked(tenant, amount, l.getCapacity())
}

// TryAcquireSpare is TryAcquire for optional work, which uses only the first quarter of the capacity.
func (l *Limiter) TryAcquireSpare(tenant string, amount int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tryAcquireLocked(tenant, amount, l.getCapacity()/4)
}

// Acquire is TryAcquire that waits until timeout or the end of ctx.
func (l *Limiter) Acquire(ctx context.Context, tenant string, amount int64, timeout time.Duration) bool {
	l.mu.Lock()
	if l.tryAcquireLocked(tenant, amount, l.getCapacity()) {
		l.mu.Unlock()
		return true
	}
	queued := &waiter{tenant: tenant, amount: amount, admitted: make(chan struct{})}
	element := l.mu.waiters.PushBack(queued)
	l.mu.Unlock()

	select {
	case <-queued.admitted:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-queued.admitted:
		return true
	default:
		l.mu.waiters.Remove(element)
		return false
	}
}

// Release returns what tenant acquired.
func (l *Limiter) Release(tenant string, amount int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.usage -= amount
	if l.mu.usageByTenant[tenant] -= amount; l.mu.usageByTenant[tenant] == 0 {
		delete(l.mu.usageByTenant, tenant)
	}
	capacity := l.getCapacity()
	for element := l.mu.waiters.Front(); element != nil && l.mu.usage < max(capacity, 1); {
		queued, next := element.Value.(*waiter), element.Next()
		if l.tryAcquireLocked(queued.tenant, queued.amount, capacity) {
			l.mu.waiters.Remove(element)
			close(queued.admitted)
		}
		element = next
	}
}

// GetUsage returns the sum of the acquired amounts.
func (l *Limiter) GetUsage() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mu.usage
}

// tryAcquireLocked does not consider amount, so large requests cannot starve.
// Usage exceeds the capacity by less than one amount.
func (l *Limiter) tryAcquireLocked(tenant string, amount, capacity int64) bool {
	if l.mu.usageByTenant[tenant] >= max(capacity, 1)-l.mu.usage {
		return false
	}
	l.mu.usage += amount
	l.mu.usageByTenant[tenant] += amount
	return true
}
