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
	// So the slower a gateway's handshakes are, the fewer it receives.
	dialSpacingFactor = 4
	// After a 429, further connections would only lengthen the gateway's queues.
	overloadDialDelay = 10 * time.Second
)

var errReplaced = errors.New("the client has moved to another gateway")

// connectionPool holds the request connections to one gateway and decides when to add one.
type connectionPool struct {
	mutex     sync.Mutex
	idle      []*connection // Longest idle first.
	waiters   []*poolWaiter
	timer     *time.Timer // Fires when the first waiter may dial.
	busyCount int         // Requests between acquire and release.
	dialCount int         // Including that of a watch, which goes first because entries have a deadline.
	isRetired bool
	// Until these times, small requests and all requests add no connection.
	spacingEnd, overloadEnd time.Time
}

type poolWaiter struct {
	arrivalTime        time.Time
	isBulk, isWatching bool
	grant              chan *connection // nil permits a dial. It is closed if the pool is retired.
}

// acquire returns an idle connection, or nil if the caller must dial and call endDial.
// Unless it fails, the caller must call release.
func (p *connectionPool) acquire(ctx context.Context, isBulk, isWatching bool) (*connection, error) {
	p.mutex.Lock()
	if acquired := p.takeIdleLocked(); acquired != nil {
		p.busyCount++
		p.mutex.Unlock()
		return acquired, nil
	}
	waiter := &poolWaiter{arrivalTime: time.Now(), isBulk: isBulk, isWatching: isWatching, grant: make(chan *connection, 1)}
	p.waiters = append(p.waiters, waiter)
	p.dispatchAndUnlock()
	defer context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.dispatchAndUnlock()
		if index := slices.Index(p.waiters, waiter); index >= 0 {
			p.waiters = slices.Delete(p.waiters, index, index+1)
			close(waiter.grant)
		}
	})()
	if acquired, isGranted := <-waiter.grant; isGranted {
		return acquired, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, errReplaced
}

// acquireForWatch is acquire without waiting. It takes an idle connection only if mayReuse is set.
func (p *connectionPool) acquireForWatch(mayReuse bool) (acquired *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.busyCount++; mayReuse {
		acquired = p.takeIdleLocked()
	}
	if acquired == nil {
		p.dialCount++
	}
	return acquired
}

func (p *connectionPool) endDial(duration time.Duration) {
	p.mutex.Lock()
	defer p.dispatchAndUnlock()
	p.dialCount--
	if end := time.Now().Add(min(dialSpacingFactor*duration, overloadDialDelay)); end.After(p.spacingEnd) {
		p.spacingEnd = end
	}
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
	p.overloadEnd = time.Now().Add(overloadDialDelay)
}

// retire fails the waiting requests and closes each connection as soon as it is idle.
func (p *connectionPool) retire() {
	p.mutex.Lock()
	defer p.dispatchAndUnlock()
	p.isRetired = true
	p.pruneIdleLocked()
}

func (p *connectionPool) hasRetired() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRetired
}

func (p *connectionPool) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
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
		taken = p.idle[len(p.idle)-1]
		p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
	}
	return taken
}

// dispatchAndUnlock serves the waiters in order, as far as it can.
func (p *connectionPool) dispatchAndUnlock() {
	defer p.mutex.Unlock()
	for ; len(p.waiters) > 0; p.waiters = p.waiters[1:] {
		if p.isRetired {
			close(p.waiters[0].grant)
			continue
		}
		granted := p.takeIdleLocked()
		if granted == nil {
			if !p.permitDialLocked(p.waiters[0]) {
				return
			}
			p.dialCount++
		}
		p.busyCount++
		p.waiters[0].grant <- granted
	}
}

// permitDialLocked reports whether waiter may dial now. Otherwise endDial or the timer repeats the decision.
func (p *connectionPool) permitDialLocked(waiter *poolWaiter) bool {
	if p.dialCount >= maxBulkDials || p.dialCount > 0 && !waiter.isBulk {
		return false
	}
	delay := dialDelay
	if waiter.isWatching && !waiter.isBulk && p.busyCount+len(p.waiters) == 2 {
		delay = secondRequestDialDelay
	}
	delay = max(delay-time.Since(waiter.arrivalTime), time.Until(p.overloadEnd))
	if !waiter.isBulk {
		delay = max(delay, time.Until(p.spacingEnd))
	}
	if p.busyCount == 0 || delay <= 0 {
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
