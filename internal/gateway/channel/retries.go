package channel

import (
	"math"
	"time"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

const (
	// maxGrant is the most retries that one channel gets in its turn. With one, the oldest requests of a long backlog would time out.
	maxGrant = 32
	// grantLifetime exceeds the round trip to a distant office. A grant is unused if its request has timed out on the device.
	grantLifetime = 500 * time.Millisecond
	// maxReturningAge covers devicewire.MaxYield and the time that the devices of a storm then need for their backlog.
	maxReturningAge = 20 * time.Second
)

// retryState follows the requests that wait on the device for credit. The connection's mutex guards it.
type retryState struct {
	// demand is positive while requestGrant runs.
	demand int
	// request is the last one that was deferred. It stands for all of them.
	request admission.Request
	// grants is the reserved credit that no request has taken, oldest first. takenCount is the index of its first element.
	grants     []admission.Credit
	takenCount int
}

// ShouldYield reports that the request should be deferred, because its device has arrived in a reconnection storm that
// still lasts. Entries have a deadline, so the remaining devices subscribe before the first ones send their backlog.
func (s *Stream) ShouldYield() bool { return s.connection.isYielding() }

func (c *connection) isYielding() bool {
	isYielding := c.server.readClock()-c.openTime < devicewire.MaxYield && c.server.config.IsInStorm()
	if isYielding {
		c.hasYielded.Store(true)
	}
	return isYielding
}

// IsReturning returns the value of admission.Request.IsReturning.
func (s *Stream) IsReturning() bool { return s.connection.isReturning() }

func (c *connection) isReturning() bool {
	return c.isYielding() || c.hasYielded.Load() && c.server.readClock()-c.openTime < maxReturningAge
}

// TakeGrant returns the credit that is reserved for the device's next retry, if there is any.
func (s *Stream) TakeGrant() (granted admission.Credit, isFound bool) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.retries.grants) == 0 {
		return granted, false
	}
	return c.retries.popGrant(), true
}

func (r *retryState) popGrant() (granted admission.Credit) {
	granted, r.grants = r.grants[0], r.grants[1:]
	r.takenCount++
	return granted
}

// Defer ends a request that has had no effect and no response. The device sends it again once there is credit for request.
func (s *Stream) Defer(request admission.Request) {
	c := s.connection
	c.server.DeferralCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isOpenLocked() {
		s.removeLocked()
		c.queue.Control = devicewire.AppendFrame(c.queue.Control, devicewire.KindDefer, s.message.StreamID, nil)
		c.raiseRetryDemandLocked(c.retries.demand + 1)
		c.retries.request = request
	}
}

func (c *connection) raiseRetryDemandLocked(demand int) {
	if c.retries.demand == 0 && demand > 0 {
		c.dueTime.Store(min(c.dueTime.Load(), int64(c.server.readClock()+devicewire.HeartbeatInterval)))
		go c.requestGrant()
	}
	c.retries.demand = min(max(c.retries.demand, demand), maxGrant)
}

// requestGrant waits for the channel's turn. A device that has more deferred requests than it is granted asks again.
func (c *connection) requestGrant() {
	c.mutex.Lock()
	request := c.retries.request
	c.mutex.Unlock()
	request.MaxWait, request.IsReturning = math.MaxInt64, c.isReturning()
	credit, err := c.server.config.Admission.Reserve(c.ctx, request, admission.PriorityRetry)
	if err != nil {
		return // The channel has closed.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	grants := credit.Repeat(c.retries.demand)
	c.queue.Control = devicewire.AppendNumber(c.queue.Control, devicewire.KindRetry, 0, uint64(len(grants)))
	c.retries.grants, c.retries.demand = append(c.retries.grants, grants...), 0
	endIndex := c.retries.takenCount + len(c.retries.grants)
	time.AfterFunc(grantLifetime, func() { c.releaseGrants(endIndex) })
	c.flushLocked()
}

// releaseGrants releases the unused grants before endIndex.
func (c *connection) releaseGrants(endIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.retries.takenCount < endIndex {
		c.retries.popGrant().Release()
	}
}
