package history

import (
	"sync"
	"time"
)

// Outages records the intervals in which injected faults removed the
// precondition of P7: a reachable gateway that reaches a quorum. The zero
// value has no intervals. It is safe for concurrent use.
type Outages struct {
	mu        sync.Mutex
	intervals []interval
}

// interval has a zero end while the outage continues.
type interval struct{ start, end time.Time }

// Begin starts an interval. Intervals must not overlap.
func (o *Outages) Begin(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.intervals = append(o.intervals, interval{start: now})
}

// End ends the interval that Begin started.
func (o *Outages) End(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.intervals[len(o.intervals)-1].end = now
}

// MeasureLongestUptime returns the length of the longest part of [start, end] without an outage.
func (o *Outages) MeasureLongestUptime(start, end time.Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	longest := time.Duration(0)
	for _, outage := range o.intervals {
		if outage.start.After(end) {
			break
		}
		longest = max(longest, outage.start.Sub(start))
		if outage.end.IsZero() {
			return longest
		}
		if outage.end.After(start) {
			start = outage.end
		}
	}
	return max(longest, end.Sub(start))
}
