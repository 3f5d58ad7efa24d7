package client

import (
	"context"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

// deferralPeriod is how long after a deferral further requests for that namespace wait without being sent.
const deferralPeriod = time.Second

var errDeferred = api.NewProblem(api.CodeOverloaded, "requests arrive faster than the cluster completes them; retry later")

// deferredRequests holds the requests that wait until an overloaded gateway grants retries, so that
// the overload queues on the devices; see journal/load-shedding.md. The channel's mutex guards it.
type deferredRequests struct {
	// waiters are closed in order.
	waiters []chan struct{}
	// isGrantDue is set while the gateway knows that the device waits.
	isGrantDue bool
	// Requests for heldScope need a grant until holdEndTime, and all requests until yieldEndTime or the first grant.
	heldScope                 string
	holdEndTime, yieldEndTime time.Time
}

// getScope returns the request's namespace, or "" if it has none.
func (r *request) getScope() string {
	remainder, hasNamespace := strings.CutPrefix(r.path, namespacesPath+"/")
	if !hasNamespace {
		return ""
	}
	namespace, _, _ := strings.Cut(remainder, "/")
	return namespace
}

// isDeferring reports whether the gateway would probably defer a request in scope.
func (c *channel) isDeferring(scope string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return now.Before(c.deferred.yieldEndTime) || c.deferred.heldScope == scope && now.Before(c.deferred.holdEndTime)
}

func (c *channel) deferStreamLocked(stream *channelStream) {
	c.deferred.isGrantDue, c.deferred.heldScope, c.deferred.holdEndTime = true, stream.scope, time.Now().Add(deferralPeriod)
	c.endStreamLocked(stream, errDeferred)
}

// waitForGrant reports whether the gateway has granted a retry, or the channel was retired, before deadline and the end of ctx.
func (c *channel) waitForGrant(ctx context.Context, deadline time.Time) bool {
	granted := make(chan struct{})
	c.mutex.Lock()
	if c.isRetired.Load() {
		c.mutex.Unlock()
		return true
	}
	c.deferred.waiters = append(c.deferred.waiters, granted)
	// A backlog that has doubled is reported again, so that one grant covers most of it.
	if count := len(c.deferred.waiters); !c.deferred.isGrantDue || count > 1 && bits.OnesCount(uint(count)) == 1 {
		c.requestGrantLocked(count)
	}
	if len(c.deferred.waiters) == 1 && !c.isSuspected {
		c.timer.Reset(c.getTimeUntilSuspicionLocked())
	}
	c.mutex.Unlock()
	select {
	case <-granted:
		return true
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deferred.waiters = slices.DeleteFunc(c.deferred.waiters, func(other chan struct{}) bool { return other == granted })
	return false
}

func (c *channel) requestGrantLocked(count int) {
	if count > 0 {
		c.deferred.isGrantDue = true
		c.queue.Control = devicewire.AppendNumber(c.queue.Control, devicewire.KindRetry, 0, uint64(count))
		c.startWriterLocked()
	}
}

// handleGrantLocked lets the count oldest waiters retry, and asks for another grant if more remain.
func (c *channel) handleGrantLocked(count int) {
	c.deferred.isGrantDue, c.deferred.yieldEndTime = false, time.Time{}
	c.requestGrantLocked(len(c.deferred.waiters) - count)
	c.deferred.releaseWaiters(count)
}

func (d *deferredRequests) releaseWaiters(count int) {
	count = min(count, len(d.waiters))
	for _, granted := range d.waiters[:count] {
		close(granted)
	}
	d.waiters = slices.Delete(d.waiters, 0, count)
}
