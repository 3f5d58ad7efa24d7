package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	// connectionAttemptDelay is how long an attempt may wait for its TCP connection before the next gateway is tried too.
	connectionAttemptDelay = 250 * time.Millisecond
	// A connected attempt may take hedgeDelay. After a silent stream, less of the delivery deadline remains.
	hedgeDelay             = 3 * time.Second
	hedgeDelayAfterSilence = time.Second
	maxTimerLag            = 20 * time.Millisecond
	streamStartTimeout     = 10 * time.Second
)

var errStreamStartTimeout = fmt.Errorf("%w: no watch stream within %s", errUnresponsive, streamStartTimeout)

// streamAttempt is a watch request at one gateway. If err is nil when it ends, response is an open stream.
type streamAttempt struct {
	attempt
	startTime time.Time
	response  *http.Response
	err       error
}

func (a *streamAttempt) closeStream() { a.connection.Load().close() }

// streamSearch races watch requests at successive gateways. It never abandons a slow
// attempt for a new one, because under overload that would waste the handshakes that
// the gateways complete; see journal/reconnection.md.
type streamSearch struct {
	client     *Client
	call       *request
	hedgeDelay time.Duration
	onFailure  func(error)

	inUse   *gateway // The last known value of client.gateway.
	latest  *streamAttempt
	pending map[int]*streamAttempt // By gateway index.
	results chan *streamAttempt
	// handshakeSlot is a semaphore. Of attempts that connect together, only the first costs a TLS handshake.
	handshakeSlot chan struct{}
}

// findStream returns the first stream that starts, and moves the client to its gateway. It fails
// when ctx ends or a refusal is final. The search skips silent, which may be nil, at first.
func (s *streamSearch) findStream(ctx context.Context, silent *gateway) (*streamAttempt, error) {
	s.inUse, s.pending, s.results = s.client.gateway.Load(), map[int]*streamAttempt{}, make(chan *streamAttempt)
	s.handshakeSlot = make(chan struct{}, 1)
	first := s.inUse
	if first == silent {
		first = s.client.newSuccessor(silent)
	}
	ctx, cancel := context.WithCancel(ctx)
	winner, err := s.runAttempts(ctx, first)
	cancel()
	if winner != nil {
		s.adoptGateway(winner.gateway)
	}
	for range s.pending {
		loser := <-s.results
		if loser.err == nil {
			loser.closeStream()
		}
		if s.retireIfUnused(loser.gateway) && winner != nil {
			loser.gateway.isSilent.Store(true)
		}
	}
	s.retireIfUnused(s.latest.gateway)
	return winner, err
}

func (s *streamSearch) runAttempts(ctx context.Context, first *gateway) (*streamAttempt, error) {
	s.startAttempt(ctx, first)
	timer := time.NewTimer(connectionAttemptDelay)
	defer timer.Stop()
	for failureCount := 0; ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case dueTime := <-timer.C:
			timer.Reset(s.startDueAttempt(ctx, time.Since(dueTime)))
		case ended := <-s.results:
			delete(s.pending, ended.gateway.index)
			if ended.err == nil {
				return ended, nil
			}
			if ended == s.latest {
				timer.Reset(ended.getRetryDelay(failureCount))
				failureCount++
			} else {
				s.retireIfUnused(ended.gateway)
				if time.Since(ended.startTime) < s.hedgeDelay { // The timer may be waiting for this attempt.
					timer.Reset(connectionAttemptDelay)
				}
			}
			if ctx.Err() != nil || !s.shouldContinueAfter(ended) {
				return nil, ended.err
			}
			s.onFailure(ended.err)
			s.client.avoidGateway(ended.gateway, ended.err)
		}
	}
}

// shouldContinueAfter reports whether another attempt may succeed where failed did not.
func (s *streamSearch) shouldContinueAfter(failed *streamAttempt) bool {
	return isRetryable(failed.err) || s.client.skipUntrustedGateway(failed.gateway, failed.err) || isUntrusted(failed.err) && len(s.pending) > 0
}

// getRetryDelay honors Retry-After only for overload, because an outage may end sooner.
func (a *streamAttempt) getRetryDelay(failureCount int) time.Duration {
	if api.GetCode(a.err) == api.CodeOverloaded {
		return computeRetryDelay(failureCount, a.retryAfter)
	}
	if a.gateway.isHeld() {
		return computeRetryDelay(failureCount, outageRetryDelay)
	}
	return computeRetryDelay(failureCount, 0)
}

// startDueAttempt starts an attempt unless a pending one may still succeed in time. It returns the delay until the next check.
func (s *streamSearch) startDueAttempt(ctx context.Context, timerLag time.Duration) time.Duration {
	previous := s.latest.gateway
	isPending := s.pending[previous.index] != nil
	// An earlier attempt counts too: on a congested network, the latest one never connects in time.
	for _, pending := range s.pending {
		if remaining := s.hedgeDelay - time.Since(pending.startTime); remaining > 0 && pending.gateway.hasConnected.Load() {
			return remaining
		}
	}
	// The attempt's goroutine has probably waited for a processor too.
	if remaining := s.hedgeDelay - time.Since(s.latest.startTime); isPending && remaining > 0 && timerLag > maxTimerLag {
		return min(remaining, connectionAttemptDelay+4*timerLag)
	}
	next := s.client.gateway.Load()
	switch {
	case next != s.inUse:
		s.inUse = next
	case !isPending && api.GetCode(s.latest.err) != "" && previous.isHeld():
		next = previous
	default:
		next = s.client.newSuccessor(previous)
	}
	for range s.client.baseURLs {
		if s.pending[next.index] != nil {
			next = s.client.newSuccessor(next)
			continue
		}
		if next != previous && !isPending {
			s.retireIfUnused(previous)
		}
		s.startAttempt(ctx, next)
		break
	}
	return connectionAttemptDelay
}

func (s *streamSearch) startAttempt(ctx context.Context, target *gateway) {
	started := &streamAttempt{attempt: attempt{gateway: target, call: s.call, isWatch: true}, startTime: time.Now()}
	s.latest, s.pending[target.index] = started, started
	go func() {
		ctx, cancel := context.WithTimeoutCause(ctx, streamStartTimeout, errStreamStartTimeout)
		defer cancel()
		target.watchCount.Add(1)
		defer target.watchCount.Add(-1)
		started.beforeHandshake = sync.OnceFunc(func() { s.holdHandshakeSlot(ctx, started.startTime.Add(s.hedgeDelay)) })
		started.err = started.run(ctx, func(response *http.Response) error {
			started.response = response
			return nil
		})
		s.results <- started
	}()
}

// holdHandshakeSlot waits for the slot and then keeps it, both until ctx ends or until deadline.
func (s *streamSearch) holdHandshakeSlot(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	select {
	case s.handshakeSlot <- struct{}{}:
		context.AfterFunc(ctx, func() {
			cancel()
			<-s.handshakeSlot
		})
	case <-ctx.Done():
		cancel()
	}
}

// adoptGateway moves requests to winner, unless they have left it or found another working gateway meanwhile.
func (s *streamSearch) adoptGateway(winner *gateway) {
	current := s.client.gateway.Load()
	if current != winner && !winner.pool.hasRetired() && (current == s.inUse || !current.hasServed.Load()) {
		s.client.switchGateway(current, winner)
	}
}

func (s *streamSearch) retireIfUnused(candidate *gateway) (isRetired bool) {
	if candidate == s.client.gateway.Load() {
		return false
	}
	candidate.pool.retire()
	return true
}
