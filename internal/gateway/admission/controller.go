// Package admission keeps a gateway within the capacity of the cluster, and one tenant from using all of it.
// A Controller admits requests, and a Budget bounds their large buffers. See docs/contributors/scheduler.md.
package admission

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/base/workclass"
)

const (
	samplingInterval = 10 * time.Millisecond
	// wakeupsPerRequest is the number of times that a save waits in the gateway's run queue.
	wakeupsPerRequest = 4
)

// ErrOverloaded refuses a request that has waited for Request.MaxWait.
var ErrOverloaded = api.NewProblem(api.CodeOverloaded, "requests arrive faster than the cluster completes them; retry later")

// Request describes the resources that a request needs. Every request needs CPU time.
type Request struct {
	Tenant Tenant
	Class  workclass.Class
	// IsCommit adds Namespace and Shard.
	IsCommit  bool
	Namespace api.NamespaceID
	Shard     int
	// HasManyOperations makes a commit bulk work for its namespace, so that small saves do not wait behind an import.
	HasManyOperations bool
	// WritesBlocks adds the disks.
	WritesBlocks bool
	// IsReturning marks a device that has arrived in a mass reconnection. Such devices have
	// semaphores of their own, so that those that stayed connected never wait behind their backlog.
	IsReturning bool
	// MaxWait is how long it waits for credit.
	MaxWait time.Duration
}

// Config holds the inputs of a Controller. The functions must not block or call the Controller.
type Config struct {
	// GetMaxRequests bounds the requests that are running or queued.
	GetMaxRequests func() int64
	// GetTargetLatency must be positive.
	GetTargetLatency func() time.Duration
	// GetDelay returns the time that a request would now wait in the queue of a resource.
	// For KindCPU it is added to the delay that the Controller measures.
	GetDelay func(Resource) time.Duration
}

// Controller admits a request once it holds a unit of credit for each of its resources.
// Each resource has one semaphore per priority, whose limit follows the resource's queueing delay.
type Controller struct {
	config Config
	// activated signals that semaphores is no longer empty.
	activated    chan struct{}
	isOverloaded atomic.Bool

	mutex      sync.Mutex
	shares     requestShares
	semaphores map[Resource]*semaphore
	// runQueueDelay is a moving average, because a starved process alternates between long delays and none.
	runQueueDelay time.Duration
}

// Credit is one unit of each semaphore that a request needs. The zero value holds none.
type Credit struct {
	controller *Controller
	semaphores [kindCount]*semaphore
	// tenant is set while the request counts toward Config.GetMaxRequests.
	tenant *Tenant
}

// NewController returns an idle controller, which the caller must run.
func NewController(config Config) *Controller {
	shares := requestShares{userUsage: usageByTenant{}, namespaceUsage: usageByTenant{}}
	return &Controller{config: config, activated: make(chan struct{}, 1), shares: shares, semaphores: map[Resource]*semaphore{}}
}

// Acquire returns credit that the caller must release, or else ErrTooManyRequests, ErrOverloaded or the cause of the end of ctx.
// It takes over granted, which is the zero value or a result of Reserve. A request with a grant never waits.
func (c *Controller) Acquire(ctx context.Context, request Request, granted Credit) (Credit, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.shares.tryAdd(request.Tenant, c.config.GetMaxRequests()) {
		c.addRunningLocked(granted, -1)
		return Credit{}, ErrTooManyRequests
	}
	pending := &reservation{request: request, priority: Priority(request.Class), credit: granted}
	if pending.credit.tenant = &pending.request.Tenant; granted.controller != nil {
		return pending.credit, nil
	}
	return c.reserveLocked(ctx, pending)
}

// Reserve is Acquire for a request that has not arrived: a retry, or a handshake. The caller may pass the result to Acquire.
func (c *Controller) Reserve(ctx context.Context, request Request, priority Priority) (Credit, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reserveLocked(ctx, &reservation{request: request, priority: priority})
}

// Repeat returns r and copies of it, up to count in all, each of which must be used or released. They may use twice the limit of KindCPU.
func (r Credit) Repeat(count int) []Credit {
	r.controller.mutex.Lock()
	defer r.controller.mutex.Unlock()
	shared := r.semaphores[KindCPU]
	count = min(count, 1+max(0, max(2*int(shared.limit), int(shared.spareCount))-shared.runningCount))
	r.controller.addRunningLocked(r, count-1)
	return slices.Repeat([]Credit{r}, count)
}

// Release records that the request has completed, or will not arrive.
func (r Credit) Release() {
	if c := r.controller; c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addRunningLocked(r, -1)
	}
}

// GetRequestCount returns the number of requests that are running or queued.
func (c *Controller) GetRequestCount() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.shares.totalCount
}

// CountWaiters returns the number of requests, channels and handshakes that wait for a resource of kind.
func (c *Controller) CountWaiters(kind Kind) (count int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for resource, counted := range c.semaphores {
		if resource.Kind == kind && counted.hasWaiters() {
			count += counted.waiters.GetTotalCost()
		}
	}
	return count
}

// IsOverloaded reports whether the processors are congested and interactive requests wait for their credit.
func (c *Controller) IsOverloaded() bool { return c.isOverloaded.Load() }

// Run adjusts the limits until ctx ends. It sleeps while there is no request.
func (c *Controller) Run(ctx context.Context) error {
	timer := time.NewTimer(samplingInterval)
	defer timer.Stop()
	for isActive := false; ctx.Err() == nil; {
		if !isActive {
			select {
			case <-c.activated:
			case <-ctx.Done():
			}
		}
		startTime := time.Now()
		timer.Reset(samplingInterval)
		<-timer.C
		runtime.Gosched() // A timer's goroutine bypasses the run queue in which those that the network has woken wait.
		isActive = c.adjustLimits(time.Since(startTime))
	}
	return nil
}

// adjustLimits takes the length of an interval that would have been samplingInterval on an idle processor.
// It reports whether any semaphore is in use.
func (c *Controller) adjustLimits(elapsed time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	targetLatency, isOverloaded := c.config.GetTargetLatency(), false
	c.runQueueDelay += time.Duration(float64(elapsed-samplingInterval-c.runQueueDelay) * computeStep(elapsed, targetLatency))
	for resource, adjusted := range c.semaphores {
		if adjusted.runningCount == 0 {
			delete(c.semaphores, resource)
			continue
		}
		delay := c.config.GetDelay(resource)
		if resource.Kind == KindCPU {
			delay += wakeupsPerRequest * c.runQueueDelay
		}
		adjusted.spareCount = c.countSpareCreditLocked(resource, delay)
		isCongested := adjusted.adjustLimit(delay, elapsed, targetLatency)
		c.admitWaitersLocked(adjusted)
		isOverloaded = isOverloaded || resource == Resource{Kind: KindCPU, IsReturning: resource.IsReturning} && isCongested && adjusted.hasWaiters()
	}
	c.isOverloaded.Store(isOverloaded)
	return len(c.semaphores) > 0
}

// countSpareCreditLocked returns the credit that new interactive requests leave to retries: by Little's law, what could run
// beside them before they take their safe latency. Without it, retries after a short stall starve while other work fills a queue.
func (c *Controller) countSpareCreditLocked(resource Resource, delay time.Duration) float64 {
	if resource.Priority != PriorityRetry || delay >= Saturated {
		return 0
	}
	resource.Priority = Priority(workclass.Interactive)
	interactive := c.semaphores[resource]
	if interactive == nil || interactive.hasWaiters() {
		return 0
	}
	return interactive.recentCount*policies[workclass.Interactive].safeLatency - float64(interactive.runningCount)
}

// reservation is a request that acquires its semaphores in the order of their kinds.
type reservation struct {
	request  Request
	priority Priority
	credit   Credit
	// nextKind is the first kind that the reservation has not acquired. It waits at queue, unless that is nil.
	nextKind Kind
	queue    *semaphore
	// admitted is created when the reservation first waits.
	admitted chan struct{}
}

// advanceLocked reports whether pending has all its credit. Otherwise it queues pending at the first semaphore that lacks some.
func (c *Controller) advanceLocked(pending *reservation) bool {
	pending.credit.controller, pending.queue = c, nil
	for pending.nextKind < kindCount {
		resource, isNeeded := pending.request.getResource(pending.nextKind, pending.priority)
		if !isNeeded {
			pending.nextKind++
			continue
		}
		next := c.semaphores[resource]
		if next == nil {
			next = newSemaphore(resource)
			if c.semaphores[resource] = next; len(c.semaphores) == 1 {
				wait.SendSignal(c.activated)
			}
		}
		if next.hasWaiters() || !next.hasRoom() {
			next.pushWaiter(pending)
			return false
		}
		next.admit(pending)
	}
	return true
}

// reserveLocked unlocks the mutex while pending waits.
func (c *Controller) reserveLocked(ctx context.Context, pending *reservation) (Credit, error) {
	if c.advanceLocked(pending) {
		return pending.credit, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, pending.request.MaxWait, ErrOverloaded)
	defer cancel()
	pending.admitted = make(chan struct{})
	c.mutex.Unlock()
	select {
	case <-pending.admitted:
	case <-ctx.Done():
	}
	if c.mutex.Lock(); pending.queue == nil {
		return pending.credit, nil
	}
	pending.queue.waiters.Remove(pending.request.Tenant.Namespace, func(other *reservation) bool { return other == pending })
	c.addRunningLocked(pending.credit, -1)
	return Credit{}, context.Cause(ctx)
}

func (c *Controller) addRunningLocked(credit Credit, count int) {
	if credit.tenant != nil {
		c.shares.add(*credit.tenant, int64(count))
	}
	for _, held := range credit.semaphores {
		if held != nil {
			held.runningCount += count
			held.recentCount += float64(max(-count, 0))
			c.admitWaitersLocked(held)
		}
	}
}

func (c *Controller) admitWaitersLocked(released *semaphore) {
	for released.hasWaiters() && released.hasRoom() {
		next := released.waiters.Pop()
		if released.admit(next); c.advanceLocked(next) {
			close(next.admitted)
		}
	}
}
