package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	maxIdleConnections = 32
	maxIdleTime        = 2 * time.Minute
	// Bulk transfers need parallel connections soon. Other requests dial one at a time.
	maxBulkDials = 2
	// A short request in flight usually releases its connection sooner than a handshake would end.
	dialDelay = 25 * time.Millisecond
	// Nearly every watching device sometimes has two requests, so a latency spike must not make them all dial.
	secondRequestDialDelay = 250 * time.Millisecond
	// After a dial, small requests add no connection for this multiple of its duration.
	// So the slower a gateway's handshakes are, the fewer it receives. A queue longer than
	// shortQueueLength shortens that time in proportion, because a busy writer would never catch up.
	dialSpacingFactor = 4
	shortQueueLength  = 2
	// After a 429, further connections would only lengthen the gateway's queues.
	overloadDialDelay    = 10 * time.Second
	minOverloadDialDelay = 2 * time.Second
)

var errReplaced = errors.New("the client has moved to another gateway")

// connectionPool holds the request connections to one gateway and decides when to add one.
// Dials run in the background, so a request takes whichever connection is ready first.
type connectionPool struct {
	dial func(ctx context.Context, protocols []string) (*connection, error)

	mutex     sync.Mutex
	idle      []*connection // Longest idle first.
	waiters   []*poolWaiter
	timer     *time.Timer // Fires when the first waiter may dial.
	busyCount int         // Requests between acquire and release.
	dialCount int         // Including that of a watch, which goes first because entries have a deadline.
	isRetired bool
	isProbing bool
	// dialContext is created for the first background dial.
	dialContext context.Context
	cancelDials context.CancelFunc
	// spacing is the time from lastDialEnd for which small requests add no connection.
	spacing                   time.Duration
	lastDialEnd, overloadTime time.Time
}

type poolWaiter struct {
	arrivalTime        time.Time
	isBulk, isWatching bool
	done               chan struct{} // Closed once connection or err is set.
	connection         *connection
	err                error
}

// acquire returns a connection for which the caller must call release.
func (p *connectionPool) acquire(ctx context.Context, isBulk, isWatching bool) (*connection, error) {
	p.mutex.Lock()
	if acquired := p.takeIdleLocked(); acquired != nil {
		p.mutex.Unlock()
		return acquired, nil
	}
	waiter := &poolWaiter{arrivalTime: time.Now(), isBulk: isBulk, isWatching: isWatching, done: make(chan struct{})}
	p.waiters = append(p.waiters, waiter)
	p.dispatchAndUnlock()
	select {
	case <-waiter.done:
	case <-ctx.Done():
		p.mutex.Lock()
		if index := slices.Index(p.waiters, waiter); index >= 0 {
			p.waiters, waiter.err = slices.Delete(p.waiters, index, index+1), ctx.Err()
		}
		p.dispatchAndUnlock()
	}
	return waiter.connection, waiter.err
}

// acquireForWatch is acquire without waiting behind requests. It takes an idle connection only if mayReuse is set.
func (p *connectionPool) acquireForWatch(ctx context.Context, mayReuse bool) (*connection, error) {
	p.mutex.Lock()
	defer p.dispatchAndUnlock()
	if mayReuse {
		if acquired := p.takeIdleLocked(); acquired != nil {
			return acquired, nil
		}
	}
	p.dialCount++
	p.mutex.Unlock()
	dialed, err := p.dialAndLock(ctx, watchProtocols)
	if err == nil {
		p.busyCount++
	}
	return dialed, err
}

// dialAndLock makes a dial that dialCount already includes.
func (p *connectionPool) dialAndLock(ctx context.Context, protocols []string) (*connection, error) {
	startTime := time.Now()
	dialed, err := p.dial(ctx, protocols)
	p.mutex.Lock()
	p.dialCount--
	p.lastDialEnd, p.spacing = time.Now(), min(dialSpacingFactor*time.Since(startTime), overloadDialDelay)
	return dialed, err
}

func (p *connectionPool) startDialLocked() {
	if p.dialCount++; p.dialContext == nil {
		p.dialContext, p.cancelDials = context.WithCancel(context.Background())
	}
	go func(ctx context.Context) {
		dialed, err := p.dialAndLock(ctx, requestProtocols)
		defer p.dispatchAndUnlock()
		switch {
		case err == nil && ctx.Err() != nil:
			dialed.close()
		case err == nil:
			p.idle = append(p.idle, dialed)
		case ctx.Err() == nil:
			p.failWaitersLocked(err)
		}
	}(p.dialContext)
}

func (p *connectionPool) failWaitersLocked(err error) {
	for _, waiter := range p.waiters {
		waiter.err = err
		close(waiter.done)
	}
	p.waiters = nil
}

// release ends a request. reusable is nil if its connection is closed or has become a stream.
func (p *connectionPool) release(reusable *connection) {
	p.mutex.Lock()
	defer p.dispatchAndUnlock()
	if p.busyCount--; reusable != nil {
		p.idle = append(p.idle, reusable)
	}
	p.pruneIdleLocked()
}

func (p *connectionPool) recordOverload() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.overloadTime = time.Now()
}

// setProbing suspends the spacing of dials, which could otherwise outlast the timeout of a probe on a slow link.
func (p *connectionPool) setProbing(isProbing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isProbing = isProbing
}

// retire fails the waiting requests and closes each connection as soon as it is idle.
func (p *connectionPool) retire() {
	p.mutex.Lock()
	defer p.dispatchAndUnlock()
	p.isRetired = true
	p.closeUnusedLocked()
}

func (p *connectionPool) hasRetired() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRetired
}

// closeUnused closes idle connections and ends dials.
func (p *connectionPool) closeUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeUnusedLocked()
}

func (p *connectionPool) closeUnusedLocked() {
	if p.dialContext != nil {
		p.cancelDials()
		p.dialContext = nil
	}
	for _, unused := range p.idle {
		unused.close()
	}
	p.idle = nil
}

func (p *connectionPool) pruneIdleLocked() {
	for len(p.idle) > 0 && (p.isRetired || len(p.idle) > maxIdleConnections || p.idle[0].progress.getIdleTime() > maxIdleTime) {
		p.idle[0].close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

func (p *connectionPool) takeIdleLocked() (taken *connection) {
	if p.pruneIdleLocked(); len(p.idle) > 0 {
		p.busyCount++
		taken = p.idle[len(p.idle)-1]
		p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
	}
	return taken
}

// dispatchAndUnlock serves the waiters in order, as far as it can.
func (p *connectionPool) dispatchAndUnlock() {
	defer p.mutex.Unlock()
	if p.isRetired {
		p.failWaitersLocked(errReplaced)
	}
	for ; len(p.waiters) > 0; p.waiters = p.waiters[1:] {
		if p.waiters[0].connection = p.takeIdleLocked(); p.waiters[0].connection == nil {
			break
		}
		close(p.waiters[0].done)
	}
	for p.dialCount < len(p.waiters) && p.permitDialLocked(p.waiters[p.dialCount]) {
		p.startDialLocked()
	}
}

// permitDialLocked reports whether waiter may dial now. Otherwise the end of a dial or the timer repeats the decision.
func (p *connectionPool) permitDialLocked(waiter *poolWaiter) bool {
	if p.dialCount >= maxBulkDials || p.dialCount > 0 && !waiter.isBulk {
		return false
	}
	delay := dialDelay
	if waiter.isWatching && !waiter.isBulk && p.busyCount+len(p.waiters) == 2 {
		delay = secondRequestDialDelay
	}
	overloadDelay := max(p.scaleToQueueLocked(overloadDialDelay), minOverloadDialDelay)
	delay = max(delay-time.Since(waiter.arrivalTime), time.Until(p.overloadTime.Add(overloadDelay)))
	if !waiter.isBulk && !p.isProbing {
		delay = max(delay, p.scaleToQueueLocked(p.spacing)-time.Since(p.lastDialEnd))
	}
	if p.busyCount+p.dialCount == 0 || delay <= 0 {
		return true
	}
	if p.timer == nil {
		p.timer = time.AfterFunc(delay, func() {
			p.mutex.Lock()
			p.dispatchAndUnlock()
		})
	} else {
		p.timer.Reset(delay)
	}
	return false
}

func (p *connectionPool) scaleToQueueLocked(delay time.Duration) time.Duration {
	return delay * shortQueueLength / time.Duration(max(len(p.waiters), shortQueueLength))
}
