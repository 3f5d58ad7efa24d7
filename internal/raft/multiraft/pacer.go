package multiraft

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/pacing"
)

// A node that receives busyRequestRate commands per second starts a round every BusyRoundInterval.
const (
	BusyRoundInterval = 16 * time.Millisecond
	busyRequestRate   = 1300
)

// concurrencyWindow is the number of round intervals for which two overlapping
// requests keep pacing on.
const concurrencyWindow = 4

// pacer hands the proposals and reads of all groups to the event loop in rounds,
// at most one per round interval. A round costs one message per peer and one fsync
// per node, whatever its size. Requests that never overlap are not delayed,
// because they could not share a round.
type pacer struct {
	// timer fires when the event loop must call takeRound.
	timer *time.Timer

	mutex            sync.Mutex
	requests         []func()
	size             int
	outstandingCount int
	overlapTime      time.Time
	roundTime        time.Time
	isClosed         bool
}

// RecordCommand counts one command of a client toward the load that GetRoundInterval follows.
func (h *Host) RecordCommand() { h.requestMeter.RecordEvent() }

// GetRoundInterval returns the current time between two rounds, which is 0 on a quiet node.
func (h *Host) GetRoundInterval() time.Duration { return h.requestMeter.GetInterval(BusyRoundInterval) }

// addRequest queues start for the next round. Unless it returns an error, the
// caller calls finishRequest when the request ends.
func (p *pacer) addRequest(id GroupID, size int, interval time.Duration, start func()) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return &NotLeaderError{Group: id}
	}
	if p.size > maxQueuedBytes {
		return ErrOverloaded
	}
	now := time.Now()
	if p.outstandingCount++; p.outstandingCount > 1 {
		p.overlapTime = now
	}
	if len(p.requests) == 0 {
		var delay time.Duration
		if now.Sub(p.overlapTime) < concurrencyWindow*interval && now.Sub(p.roundTime) < interval {
			delay = pacing.GetDelayUntilMultiple(now, interval)
		}
		p.timer.Reset(delay)
	}
	p.requests = append(p.requests, start)
	p.size += size + eventOverheadBytes
	return nil
}

func (p *pacer) finishRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outstandingCount--
}

// takeRound returns the queued requests. After the last round new ones are refused.
func (p *pacer) takeRound(isLast bool) []func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	requests := p.requests
	p.requests, p.size, p.roundTime, p.isClosed = nil, 0, time.Now(), isLast
	return requests
}
