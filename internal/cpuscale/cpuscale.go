// Package cpuscale runs a process on no more Go processors than its load needs.
//
// While a processor is idle, the runtime wakes a thread for every goroutine that becomes runnable.
// In a server that handles many small messages, those wake-ups cost as much as the messages. See
// journal/block-replication.md.
package cpuscale

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	sampleInterval = 100 * time.Millisecond
	// The count doubles when runnable goroutines wait longer than highLatency on average.
	highLatency = 1500 * time.Microsecond
	// It falls after quietSampleCount consecutive samples below lowLatency.
	lowLatency       = 300 * time.Microsecond
	quietSampleCount = 5
)

// Run adjusts GOMAXPROCS between 1 and its current value until ctx ends, and then restores it.
func Run(ctx context.Context) {
	maxCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(maxCount)
	policy, sampler := controller{count: maxCount, maxCount: maxCount}, newLatencySampler()
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for maxCount > 1 {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if previousCount := policy.count; policy.selectCount(sampler.measureMeanLatency()) != previousCount {
			runtime.GOMAXPROCS(policy.count)
		}
	}
}

type controller struct {
	count, maxCount int
	quietCount      int
}

// selectCount returns the number of processors after an interval with the given mean scheduling latency.
func (c *controller) selectCount(latency time.Duration) int {
	c.quietCount++
	switch {
	case latency > highLatency:
		c.count, c.quietCount = min(2*c.count, c.maxCount), 0
	case latency > lowLatency:
		c.quietCount = 0
	case c.quietCount >= quietSampleCount:
		c.count, c.quietCount = max(c.count*3/4, 1), 0
	}
	return c.count
}

// latencySampler reads the runtime's cumulative histogram of the time that goroutines spend runnable.
type latencySampler struct {
	samples      []metrics.Sample
	totalCount   uint64
	totalSeconds float64
}

func newLatencySampler() *latencySampler {
	return &latencySampler{samples: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
}

// measureMeanLatency returns the mean since the previous call.
func (s *latencySampler) measureMeanLatency() time.Duration {
	metrics.Read(s.samples)
	histogram := s.samples[0].Value.Float64Histogram()
	previousCount, previousSeconds := s.totalCount, s.totalSeconds
	s.totalCount, s.totalSeconds = 0, 0
	for index, count := range histogram.Counts {
		s.totalCount += count
		s.totalSeconds += float64(count) * max(histogram.Buckets[index], 0)
	}
	return time.Duration((s.totalSeconds - previousSeconds) / float64(max(s.totalCount-previousCount, 1)) * float64(time.Second))
}
