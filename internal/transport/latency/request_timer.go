package latency

import (
	"slices"
	"sync"
	"time"
)

const (
	// minRequestCount is the number of requests below which an interval has no measurement.
	minRequestCount = 8
	// A range covers intervalCount intervals of at least minInterval, which exceeds the age of a peer's reply.
	intervalCount = 3
	minInterval   = 200 * time.Millisecond
)

// RequestTimer measures the mean time of real requests, by Little's law. It counts those in
// progress, so it also rises when none ends. Times are offsets from any fixed instant.
// It finds what probes miss, such as a saturated link on which a small message is not queued.
type RequestTimer struct {
	mutex sync.Mutex
	// startedCount and totalTime cover the interval that began at intervalStart. totalTime is complete up to updateTime.
	activeCount, startedCount, carriedCount int
	intervalStart, updateTime, totalTime    time.Duration
	means                                   [intervalCount]time.Duration
	isDiscarded                             bool
}

// RecordStart counts a request from now until RecordEnd.
func (t *RequestTimer) RecordStart(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceLocked(now)
	t.activeCount++
	t.startedCount++
}

// RecordEnd follows each RecordStart.
func (t *RequestTimer) RecordEnd(now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceLocked(now)
	t.activeCount--
}

// DiscardIntervals follows a refusal, whose time says nothing about the speed of the caller's link. It includes the current interval.
func (t *RequestTimer) DiscardIntervals() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.means, t.isDiscarded = [intervalCount]time.Duration{}, true
}

func (t *RequestTimer) advanceLocked(now time.Duration) {
	if now > t.updateTime {
		t.totalTime, t.updateTime = t.totalTime+time.Duration(t.activeCount)*(now-t.updateTime), now
	}
}

// TakeRange ends an interval, and returns the lowest and the highest mean of the latest ones.
// An interval with few requests counts as 0.
func (t *RequestTimer) TakeRange(now time.Duration) (lowest, highest time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now-t.intervalStart >= minInterval {
		t.advanceLocked(now)
		copy(t.means[1:], t.means[:])
		if t.means[0] = 0; t.startedCount+t.carriedCount >= minRequestCount && !t.isDiscarded {
			t.means[0] = min(t.totalTime/time.Duration(max(t.startedCount, minRequestCount)), Unreachable)
		}
		t.intervalStart, t.totalTime, t.startedCount, t.carriedCount, t.isDiscarded = now, 0, 0, t.activeCount, false
	}
	return slices.Min(t.means[:]), slices.Max(t.means[:])
}
