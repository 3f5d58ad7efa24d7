package admission

import (
	"slices"
	"time"
)

const (
	intervalCount  = 10
	minConcurrency = 128
	// A request stops counting as running after runningIntervalCount interval boundaries.
	// That keeps long transfers and requests to a failed shard from occupying the gate.
	runningIntervalCount = 3
)

// window sizes the gate: it allows as many requests as have recently completed within one interval, whose
// length is the target latency. By Little's law, the limit grows while requests are faster than that,
// and otherwise holds their latency near it. It needs no knowledge of which resource is the bottleneck.
type window struct {
	intervalIndex uint64
	intervalEnd   time.Time
	// Both are indexed by age in intervals. runningCounts counts a request in the interval of its start.
	runningCounts    [runningIntervalCount]int
	completionCounts [intervalCount]int
}

func (w *window) advanceTime(now time.Time, targetLatency time.Duration) {
	if now.Sub(w.intervalEnd) > intervalCount*targetLatency {
		*w = window{intervalIndex: w.intervalIndex + intervalCount, intervalEnd: now}
	}
	for ; !now.Before(w.intervalEnd); w.intervalEnd = w.intervalEnd.Add(targetLatency) {
		w.intervalIndex++
		copy(w.runningCounts[1:], w.runningCounts[:])
		copy(w.completionCounts[1:], w.completionCounts[:])
		w.runningCounts[0], w.completionCounts[0] = 0, 0
	}
}

func (w *window) getLimit() int { return max(minConcurrency, slices.Max(w.completionCounts[:])) }

// getSustainedLimit omits the room for bursts that getLimit has. Many gateways together overload a shard with it.
func (w *window) getSustainedLimit() int {
	totalCount := 0
	for _, count := range w.completionCounts[1:] {
		totalCount += count
	}
	return max(lateConcurrency, totalCount/(intervalCount-1))
}

func (w *window) getRunningCount() (count int) {
	for _, runningCount := range w.runningCounts {
		count += runningCount
	}
	return count
}

// startRequest returns the argument for finishRequest.
func (w *window) startRequest() (intervalIndex uint64) {
	w.runningCounts[0]++
	return w.intervalIndex
}

func (w *window) finishRequest(intervalIndex uint64) {
	if age := w.intervalIndex - intervalIndex; age < runningIntervalCount {
		w.runningCounts[age]--
	}
	w.completionCounts[0]++
}
