package chain

import (
	"context"
	"fmt"
	"time"
)

// errNoCredit ends a request, which has already waited for as long as others made progress.
var errNoCredit = fmt.Errorf("%w: waiting for credit", ErrUnavailable)

// admission holds the credit of one request, and only while an attempt has bytes in flight.
// A request that waits for a retry, a map or a node that is down therefore delays no other.
type admission struct {
	queue   *creditQueue
	timeout time.Duration
	// held is nil between attempts.
	held        *ticket
	wasAdmitted bool
}

// acquire waits for the credit of requested, and extends deadline by that wait. Its error matches errNoCredit.
func (a *admission) acquire(ctx context.Context, requested *ticket, deadline *time.Time) error {
	startTime := time.Now()
	requested.isRetry = a.wasAdmitted
	if err := a.queue.acquire(ctx, requested, a.timeout); err != nil {
		return err
	}
	a.held, a.wasAdmitted, *deadline = requested, true, deadline.Add(time.Since(startTime))
	return nil
}

// release does nothing unless credit is held.
func (a *admission) release(isSuccess bool) {
	if a.held != nil {
		a.queue.release(a.held, isSuccess)
		a.held = nil
	}
}
