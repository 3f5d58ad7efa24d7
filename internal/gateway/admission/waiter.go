package admission

import (
	"context"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fairqueue"
)

// waiter is a queued request. Whoever pops it closes admitted.
type waiter struct {
	tenant   string
	amount   int64
	admitted chan struct{}
	// intervalIndex is set by a Gate before it closes admitted.
	intervalIndex uint64
}

type waiterQueue = fairqueue.Queue[string, *waiter]

func pushWaiter(queue *waiterQueue, tenant string, amount int64) *waiter {
	queued := &waiter{tenant: tenant, amount: amount, admitted: make(chan struct{})}
	queue.Push(tenant, queued, amount)
	return queued
}

// waitForAdmission reports whether w was popped from queue, which mutex guards, before timeout or the end of ctx.
func (w *waiter) waitForAdmission(ctx context.Context, timeout time.Duration, mutex *sync.Mutex, queue *waiterQueue) bool {
	select {
	case <-w.admitted:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	mutex.Lock()
	defer mutex.Unlock()
	return !queue.Remove(w.tenant, func(other *waiter) bool { return other == w })
}

// usageByTenant has no zero values.
type usageByTenant map[string]int64

func (u usageByTenant) addUsage(tenant string, amount int64) {
	if usage := u[tenant] + amount; usage == 0 {
		delete(u, tenant)
	} else {
		u[tenant] = usage
	}
}
