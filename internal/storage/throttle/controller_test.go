package throttle

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// modelLink is a FIFO network link that the storage nodes of one machine share.
type modelLink struct {
	mutex     sync.Mutex
	busyUntil time.Time
	busyTime  time.Duration
}

// enqueue returns the time until a transfer that occupies the link for duration has ended.
func (l *modelLink) enqueue(duration time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.busyUntil), 0) + duration
	l.busyUntil, l.busyTime = time.Now().Add(delay), l.busyTime+duration
	return delay
}

// simulateRebalance fills ten new nodes through one link of 125 MB/s. It returns the p99 queueing
// delay and the link's utilization.
func simulateRebalance(t *testing.T, blockSize int, maxQueueDelay time.Duration) (p99Delay time.Duration, utilization float64) {
	const duration, sampleCount, timePerByte = 30 * time.Second, 1000, 8 * time.Nanosecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var link modelLink
		var transfers sync.WaitGroup
		schedulers := make([]*Scheduler, 10)
		for index := range schedulers {
			scheduler := NewScheduler(func() Limits {
				return Limits{Floor: 4 * mebibyte, Ceiling: 1024 * mebibyte, MaxQueueDelay: maxQueueDelay}
			})
			schedulers[index] = scheduler
			time.Sleep(37 * time.Millisecond) // Processes do not start at the same instant.
			for range 8 {
				transfers.Go(func() {
					for size := blockSize; scheduler.Acquire(ctx, Repair, size) == nil; size = max(scheduler.BatchBytes(), blockSize) {
						time.Sleep(link.enqueue(time.Duration(size) * timePerByte))
					}
				})
			}
		}
		var delays []time.Duration
		for range sampleCount {
			time.Sleep(duration / sampleCount)
			delay := link.enqueue(0)
			delays = append(delays, delay)
			for _, scheduler := range schedulers {
				scheduler.ObserveForeground(getConstantLatency())
				scheduler.ObserveQueueDelay(delay)
			}
		}
		cancel()
		transfers.Wait()
		slices.Sort(delays)
		p99Delay, utilization = delays[sampleCount*99/100], link.busyTime.Seconds()/duration.Seconds()
		t.Logf("%d bytes, MaxQueueDelay %v: p99 delay %v, utilization %.2f", blockSize, maxQueueDelay, p99Delay, utilization)
	})
	return p99Delay, utilization
}

func TestNodesThatShareALinkKeepItsQueueShort(t *testing.T) {
	p99Delay, utilization := simulateRebalance(t, 64<<10, 10*time.Millisecond)
	require.Less(t, p99Delay, 50*time.Millisecond)
	require.Greater(t, utilization, 0.8)

	p99Delay, _ = simulateRebalance(t, 4*mebibyte, 10*time.Millisecond)
	require.Less(t, p99Delay, 150*time.Millisecond)

	p99Delay, _ = simulateRebalance(t, 64<<10, 0)
	require.Greater(t, p99Delay, 250*time.Millisecond)
}

func TestRateRisesQuicklyAndDecaysWhenIdle(t *testing.T) {
	limiter := controller{rate: testLimits.Floor, gain: maxGain}
	for range 10 {
		limiter.adjust(window{wasLimited: true, backgroundBytes: limiter.rate / 10}, controlInterval, testLimits, true)
	}
	require.InEpsilon(t, testLimits.Ceiling, limiter.rate, 0.01)
	limiter.adjust(window{}, time.Hour, testLimits, false)
	require.InEpsilon(t, testLimits.Floor, limiter.rate, 0.01)
}

func TestUnusedRateIsDiscardedAtTheFirstMissedTarget(t *testing.T) {
	const throughput = 10 * mebibyte
	limiter := controller{rate: testLimits.Ceiling, gain: minGain, throughput: throughput, baseline: 0.01, baselineAge: learningPeriod}
	observed := window{wasLimited: true, backgroundBytes: throughput / 10, latencySum: 0.03, latencySquareSum: 0.03 * 0.03}
	limiter.adjust(observed, controlInterval, testLimits, true)
	require.Less(t, limiter.rate, float64(maxUnusedFactor*throughput))
}
