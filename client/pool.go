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
)

var errReplaced = errors.New("the client has moved to another gateway")

// connectionPool holds the request connections to one gateway and adds one when its dialPolicy permits.
// Dials run in the background, so a request takes whichever connection is ready first.
type connectionPool struct {
	dial func(ctx context.Context, options dialOptions) (*connection, error)

	mutex     sync.Mutex
	idle      []*connection // Longest idle first.
	waiters   []*poolWaiter
	timer     *time.Timer // Fires when the first waiter may dial.
	busyCount int         // Requests between acquire and release.
	dialCount int         // Including that of a watch, which goes first because entries have a deadline.
	isRetired bool
	policy    dialPolicy
	// dialContext is created for the first background dial.
	dialContext context.Context
	cancelDials context.CancelFunc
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
func (p *connectionPool) acquireForWatch(ctx context.Context, mayReuse bool, beforeHandshake func()) (*connection, error) {
	p.mutex.Lock()
	defer p.dispatchAndUnlock()
	if mayReuse {
		if acquired := p.takeIdleLocked(); acquired != nil {
			return acquired, nil
		}
	}
	p.dialCount++
	p.mutex.Unlock()
	dialed, err := p.dialAndLock(ctx, dialOptions{protocols: watchProtocols, beforeHandshake: beforeHandshake})
	if err == nil {
		p.busyCount++
	}
	return dialed, err
}

// dialAndLock makes a dial that dialCount already includes.
func (p *connectionPool) dialAndLock(ctx context.Context, options dialOptions) (*connection, error) {
	startTime := time.Now()
	dialed, err := p.dial(ctx, options)
	p.mutex.Lock()
	p.dialCount--
	p.policy.recordDial(startTime, time.Now())
	return dialed, err
}

func (p *connectionPool) startDialLocked() {
	if p.dialCount++; p.dialContext == nil {
		p.dialContext, p.cancelDials = context.WithCancel(context.Background())
	}
	go func(ctx context.Context) {
		dialed, err := p.dialAndLock(ctx, dialOptions{protocols: requestProtocols})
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
	p.policy.overloadTime = time.Now()
}

func (p *connectionPool) setProbing(isProbing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.policy.isProbing = isProbing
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
	p.startDueDialsLocked()
}

// startDueDialsLocked dials for each waiter that the policy permits. The end of a dial, or the timer, repeats the decision.
func (p *connectionPool) startDueDialsLocked() {
	for p.dialCount < len(p.waiters) {
		waiter := p.waiters[p.dialCount]
		load := poolLoad{busyCount: p.busyCount, dialCount: p.dialCount, waiterCount: len(p.waiters)}
		if !load.hasDialSlot(waiter) {
			return
		}
		if delay := p.policy.getDialDelay(waiter, load, time.Now()); delay > 0 {
			p.scheduleDispatchLocked(delay)
			return
		}
		p.startDialLocked()
	}
}

func (p *connectionPool) scheduleDispatchLocked(delay time.Duration) {
	if p.timer != nil {
		p.timer.Reset(delay)
		return
	}
	p.timer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		p.dispatchAndUnlock()
	})
}
