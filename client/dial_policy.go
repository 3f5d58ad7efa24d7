package client

import "time"

const (
	// Bulk transfers need parallel connections soon. Other requests dial one at a time.
	maxBulkDials = 2
	// A short request in flight usually releases its connection sooner than a handshake would end.
	dialDelay = 25 * time.Millisecond
	// Nearly every watching device sometimes has two requests, so a latency spike must not make them all dial.
	secondRequestDialDelay = 250 * time.Millisecond
	// After a dial, small requests add no connection for this multiple of its duration.
	// So the slower a gateway's handshakes are, the fewer it receives.
	dialSpacingFactor = 4
	// After a 429, further connections would only lengthen the gateway's queues.
	overloadDialDelay    = 10 * time.Second
	minOverloadDialDelay = 2 * time.Second
	// A longer queue shortens the spacing and the overload delay in proportion, because a busy writer would never catch up.
	shortQueueLength = 2
)

// dialPolicy decides when a waiting request may add a connection. A TLS handshake costs a gateway
// several requests' worth of CPU time, so the policy prefers waiting for a connection in use; see
// journal/reconnection.md.
type dialPolicy struct {
	// spacing is the time from lastDialEnd for which small requests add no connection.
	spacing                   time.Duration
	lastDialEnd, overloadTime time.Time
	// isProbing suspends spacing, which could otherwise outlast the timeout of a probe on a slow link.
	isProbing bool
}

// poolLoad is the part of a connectionPool's state that its dialPolicy reads.
type poolLoad struct{ busyCount, dialCount, waiterCount int }

func (p *dialPolicy) recordDial(startTime, endTime time.Time) {
	p.lastDialEnd, p.spacing = endTime, min(dialSpacingFactor*endTime.Sub(startTime), overloadDialDelay)
}

// getDialDelay returns the time from now until waiter may dial, which is 0 if it may dial at once.
func (p *dialPolicy) getDialDelay(waiter *poolWaiter, load poolLoad, now time.Time) time.Duration {
	if load.busyCount+load.dialCount == 0 {
		return 0 // No other connection can become available.
	}
	return max(0, getReuseDelay(waiter, load, now), p.getOverloadDelay(load, now), p.getSpacingDelay(waiter, load, now))
}

func getReuseDelay(waiter *poolWaiter, load poolLoad, now time.Time) time.Duration {
	delay := dialDelay
	if waiter.isWatching && !waiter.isBulk && load.busyCount+load.waiterCount == 2 {
		delay = secondRequestDialDelay
	}
	return delay - now.Sub(waiter.arrivalTime)
}

func (p *dialPolicy) getOverloadDelay(load poolLoad, now time.Time) time.Duration {
	return max(load.scaleToQueue(overloadDialDelay), minOverloadDialDelay) - now.Sub(p.overloadTime)
}

func (p *dialPolicy) getSpacingDelay(waiter *poolWaiter, load poolLoad, now time.Time) time.Duration {
	if waiter.isBulk || p.isProbing {
		return 0
	}
	return load.scaleToQueue(p.spacing) - now.Sub(p.lastDialEnd)
}

// hasDialSlot reports whether the dials in progress are below the limit for waiter.
func (l poolLoad) hasDialSlot(waiter *poolWaiter) bool {
	return l.dialCount == 0 || waiter.isBulk && l.dialCount < maxBulkDials
}

func (l poolLoad) scaleToQueue(delay time.Duration) time.Duration {
	return delay * shortQueueLength / time.Duration(max(l.waiterCount, shortQueueLength))
}
