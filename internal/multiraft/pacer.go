package multiraft

import (
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/multiraft/core"
)

// MaxBatchInterval limits BatchInterval.
const MaxBatchInterval = core.TickInterval

// concurrencyWindow is the number of batch intervals for which two overlapping
// requests keep pacing on.
const concurrencyWindow = 4

// pacer hands the proposals and reads of all groups to the event loop in rounds,
// at most one per BatchInterval. A round costs one message per peer and one fsync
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

// GetDelayUntilMultiple returns the positive time from now to the next multiple of interval in
// Unix time. Nodes that act at such instants share wake-ups and fsyncs if their clocks agree.
func GetDelayUntilMultiple(now time.Time, interval time.Duration) time.Duration {
	return interval - time.Duration(uint64(now.UnixNano())%uint64(interval))
}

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
	now, interval := time.Now(), min(interval, MaxBatchInterval)
	if p.outstandingCount++; p.outstandingCount > 1 {
		p.overlapTime = now
	}
	if len(p.requests) == 0 {
		var delay time.Duration
		if now.Sub(p.overlapTime) < concurrencyWindow*interval && now.Sub(p.roundTime) < interval {
			delay = GetDelayUntilMultiple(now, interval)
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
