package admission

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	intervalCount  = 10
	minConcurrency = 128
	// A queue that lasts for burstDuration is an overload, until nothing has been shed for as long.
	burstDuration = 500 * time.Millisecond
	queueTimeout  = 10 * time.Second
)

// Gate sheds the requests that exceed the cluster's current capacity.
//
// It runs as many requests at a time as have recently completed within
// the target latency. By Little's law, the limit grows while requests are faster than
// that, and otherwise holds their latency near it. A burst waits in a queue. Under
// sustained overload the queue is kept short and further requests are refused at
// once, because each waiting request makes its device open another connection.
// Tenants take turns, and each has an equal share of the short queue.
type Gate struct {
	getTargetLatency func() time.Duration

	mu               sync.Mutex
	runningCount     int
	completionCounts [intervalCount]int // per interval of the target latency, newest first
	intervalEnd      time.Time
	waiters          fairQueue
	queueStartTime   time.Time
	shedTime         time.Time
}

// Slot is the admission of one request.
type Slot struct {
	gate   *Gate
	expiry *time.Timer
}

// NewGate returns a gate that reads getTargetLatency, which must be positive, at each decision.
func NewGate(getTargetLatency func() time.Duration) *Gate {
	return &Gate{getTargetLatency: getTargetLatency, waiters: fairQueue{elementByTenant: map[string]*list.Element{}}}
}

// Acquire returns a slot that the caller must release, or false if the request is shed.
func (g *Gate) Acquire(ctx context.Context, tenant string) (Slot, bool) {
	element, isAccepted := g.admitOrEnqueue(tenant, time.Now())
	if !isAccepted || element != nil && !g.waitForAdmission(ctx, tenant, element) {
		return Slot{}, false
	}
	// The expiry keeps long transfers and requests to a failed shard from occupying the gate.
	return Slot{gate: g, expiry: time.AfterFunc(2*g.getTargetLatency(), func() { g.update(1, 0) })}, true
}

// Release records that the request has completed.
func (s Slot) Release() {
	if s.expiry.Stop() {
		s.gate.update(1, 1)
	} else {
		s.gate.update(0, 1)
	}
}

func (g *Gate) admitOrEnqueue(tenant string, now time.Time) (queued *list.Element, isAccepted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	limit := g.computeLimitLocked(now)
	if g.waiters.getTenantCount() == 0 {
		if g.runningCount < limit {
			g.runningCount++
			return nil, true
		}
		g.queueStartTime = now
	}
	isOverloaded := now.Sub(g.queueStartTime) > burstDuration || now.Sub(g.shedTime) < burstDuration
	if isOverloaded && (1+g.waiters.getLength(tenant))*g.waiters.getTenantCount() >= limit/2 {
		g.shedTime = now
		return nil, false
	}
	return g.waiters.push(tenant), true
}

func (g *Gate) waitForAdmission(ctx context.Context, tenant string, element *list.Element) bool {
	admitted := element.Value.(chan struct{})
	select {
	case <-admitted:
		return true
	case <-ctx.Done():
	case <-time.After(queueTimeout):
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(admitted) == 0 {
		g.waiters.remove(tenant, element)
	}
	return len(admitted) > 0
}

func (g *Gate) update(freedCount, completedCount int) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	limit := g.computeLimitLocked(now)
	g.runningCount -= freedCount
	g.completionCounts[0] += completedCount
	for ; g.runningCount < limit && g.waiters.getTenantCount() > 0; g.runningCount++ {
		g.waiters.admitNext()
	}
}

func (g *Gate) computeLimitLocked(now time.Time) int {
	targetLatency := g.getTargetLatency()
	if now.Sub(g.intervalEnd) > intervalCount*targetLatency {
		g.completionCounts, g.intervalEnd = [intervalCount]int{}, now
	}
	for ; !now.Before(g.intervalEnd); g.intervalEnd = g.intervalEnd.Add(targetLatency) {
		copy(g.completionCounts[1:], g.completionCounts[:])
		g.completionCounts[0] = 0
	}
	return max(minConcurrency, slices.Max(g.completionCounts[:]))
}
