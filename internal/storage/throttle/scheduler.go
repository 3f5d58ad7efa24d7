// Package throttle schedules the background I/O of one disk: repair, handoff, compaction and scrub.
//
// One token bucket limits the total. Its rate falls while foreground writes are slower than their
// baseline or the machine's link or CPUs are queueing, rises otherwise, and never falls below a floor.
// Classes share the rate by self-clocked weighted fair queueing, so no class starves.
package throttle

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Class is the priority of a request.
type Class uint8

// Classes, most urgent first. The values are sent between nodes.
const (
	// LastCopy copies blocks that have one live copy.
	LastCopy Class = iota
	// Repair copies blocks that have at least two live copies.
	Repair
	// Maintenance covers handoff, compaction and fsck.
	Maintenance
	// Scrub rereads stored blocks.
	Scrub
	classCount
	// WriteBack moves the blocks of recent saves from an intake node to their members. Acquire admits it at once.
	WriteBack
)

var classWeights = [classCount]float64{LastCopy: 256, Repair: 16, Maintenance: 4, Scrub: 1}

const (
	// A foreground write can queue behind a batch, so a batch holds only the bytes that the rate
	// allows in batchLatencyShare of the baseline latency, or in minBatchDuration if that is longer.
	batchLatencyShare = 0.33
	minBatchDuration  = 2 * time.Millisecond
	minBatchBytes     = 64 << 10
	// MaxBatchBytes is the upper bound of BatchBytes.
	MaxBatchBytes = 1 << 20
	// lastCopyHold keeps the higher floor between consecutive LastCopy requests.
	lastCopyHold = 100 * time.Millisecond
	// busyHold is how long the scheduler counts as busy after it has limited a request.
	busyHold = time.Second
	// minRate guarantees progress when a floor is configured as zero.
	minRate = 64 << 10
)

type waiter struct {
	byteCount float64
	finishTag float64
	granted   chan struct{}
}

// Scheduler admits background I/O. It is safe for concurrent use and runs no timer while idle.
type Scheduler struct {
	getLimits      func() Limits
	transferSignal chan struct{}

	mu            sync.Mutex
	limits        Limits
	controller    controller
	window        window
	windowStart   time.Time
	tokens        float64 // negative after a request larger than the balance
	refillTime    time.Time
	lastCopyUntil time.Time
	busyUntil     time.Time
	virtualTime   float64
	finishTags    [classCount]float64
	queues        [classCount][]*waiter // bounded by the number of calling goroutines
	timer         *time.Timer
}

// NewScheduler returns a scheduler that calls getLimits at most once per control interval.
func NewScheduler(getLimits func() Limits) *Scheduler {
	now, limits := time.Now(), getLimits()
	return &Scheduler{
		getLimits: getLimits, limits: limits, controller: controller{rate: limits.Floor, gain: maxGain},
		windowStart: now, refillTime: now, transferSignal: make(chan struct{}, 1),
	}
}

// ObserveForeground records the latency of one foreground write batch.
func (s *Scheduler) ObserveForeground(latency time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.window.latencySum += latency.Seconds()
	s.window.latencySquareSum += latency.Seconds() * latency.Seconds()
	s.advanceLocked(time.Now())
}

// ObserveQueueDelay records one measurement of the queueing delay outside the disk.
func (s *Scheduler) ObserveQueueDelay(delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.window.queueDelaySum += delay
	s.window.queueDelayCount++
	s.advanceLocked(time.Now())
}

// WaitForTransfer blocks until background I/O runs at half the floor or more, or until ctx ends.
// It supports one waiter.
func (s *Scheduler) WaitForTransfer(ctx context.Context) error {
	for {
		s.mu.Lock()
		isTransferring := s.isTransferringLocked(time.Now())
		s.mu.Unlock()
		if isTransferring || ctx.Err() != nil {
			return ctx.Err()
		}
		select {
		case <-s.transferSignal:
		case <-ctx.Done():
		}
	}
}

func (s *Scheduler) isTransferringLocked(now time.Time) bool {
	return now.Before(s.busyUntil) && s.controller.throughput >= s.limits.Floor/2
}

func (s *Scheduler) recordLimitLocked(now time.Time) {
	s.window.wasLimited, s.busyUntil = true, now.Add(busyHold)
}

// Acquire blocks until class may read or write byteCount bytes, or until ctx ends.
func (s *Scheduler) Acquire(ctx context.Context, class Class, byteCount int) error {
	if err := ctx.Err(); err != nil || class == WriteBack {
		return err
	}
	request := &waiter{byteCount: float64(byteCount), granted: make(chan struct{})}
	s.mu.Lock()
	request.finishTag = max(s.virtualTime, s.finishTags[class]) + request.byteCount/classWeights[class]
	s.finishTags[class] = request.finishTag
	s.queues[class] = append(s.queues[class], request)
	s.dispatchLocked()
	s.mu.Unlock()
	select {
	case <-request.granted:
		return nil
	case <-ctx.Done():
		s.mu.Lock()
		defer s.mu.Unlock()
		s.queues[class] = slices.DeleteFunc(s.queues[class], func(queued *waiter) bool { return queued == request })
		// The class is not charged for cancelled requests at the end of its queue.
		if s.finishTags[class] = 0; len(s.queues[class]) > 0 {
			s.finishTags[class] = s.queues[class][len(s.queues[class])-1].finishTag
		}
		return ctx.Err()
	}
}

// Rate returns the current limit in bytes per second.
func (s *Scheduler) Rate() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getRateLocked(time.Now())
}

// BatchBytes returns the number of bytes that one request should cover at the current rate.
func (s *Scheduler) BatchBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.getBatchBytesLocked(time.Now()))
}

func (s *Scheduler) getBatchBytesLocked(now time.Time) float64 {
	batchSeconds := max(s.controller.baseline*batchLatencyShare, minBatchDuration.Seconds())
	return min(max(s.getRateLocked(now)*batchSeconds, minBatchBytes), MaxBatchBytes)
}

func (s *Scheduler) getRateLocked(now time.Time) float64 {
	rate := max(s.controller.rate, minRate)
	if len(s.queues[LastCopy]) > 0 || now.Before(s.lastCopyUntil) {
		return max(rate, s.limits.LastCopyFloor)
	}
	return rate
}

// advanceLocked refills the bucket and closes the latency window if it is complete.
func (s *Scheduler) advanceLocked(now time.Time) {
	rate := s.getRateLocked(now)
	s.tokens = min(s.tokens+rate*now.Sub(s.refillTime).Seconds(), rate*minBatchDuration.Seconds())
	s.refillTime = now
	if elapsed := now.Sub(s.windowStart); elapsed >= controlInterval {
		s.limits = s.getLimits()
		s.controller.adjust(s.window, elapsed, s.limits, now.Before(s.busyUntil))
		s.window, s.windowStart = window{}, now
		if s.isTransferringLocked(now) && len(s.transferSignal) == 0 {
			s.transferSignal <- struct{}{}
		}
	}
}

// dispatchLocked grants requests while tokens remain and arms the timer for the rest.
func (s *Scheduler) dispatchLocked() {
	now := time.Now()
	s.advanceLocked(now)
	for class := s.selectClassLocked(); class != classCount; class = s.selectClassLocked() {
		if s.tokens < 0 {
			s.recordLimitLocked(now)
			delay := time.Duration(-s.tokens / s.getRateLocked(now) * float64(time.Second))
			s.armTimerLocked(min(delay+time.Microsecond, controlInterval))
			return
		}
		request := s.queues[class][0]
		s.queues[class] = s.queues[class][1:]
		s.virtualTime = request.finishTag
		s.tokens -= request.byteCount
		s.window.backgroundBytes += request.byteCount
		if 2*request.byteCount >= s.getBatchBytesLocked(now) {
			s.recordLimitLocked(now)
		}
		if class == LastCopy {
			s.lastCopyUntil = now.Add(lastCopyHold)
		}
		close(request.granted)
	}
}

// selectClassLocked returns the class whose first waiter has the lowest finish tag, or classCount.
func (s *Scheduler) selectClassLocked() Class {
	selected := classCount
	for class, queue := range s.queues {
		if len(queue) > 0 && (selected == classCount || queue[0].finishTag < s.queues[selected][0].finishTag) {
			selected = Class(class)
		}
	}
	return selected
}

func (s *Scheduler) armTimerLocked(delay time.Duration) {
	if s.timer != nil {
		s.timer.Reset(delay)
		return
	}
	s.timer = time.AfterFunc(delay, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dispatchLocked()
	})
}
