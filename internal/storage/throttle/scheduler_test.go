package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	mebibyte            = 1 << 20
	measurementDuration = 10 * time.Second
)

var testLimits = Limits{Floor: 4 * mebibyte, LastCopyFloor: 32 * mebibyte, Ceiling: 256 * mebibyte}

// measureRates saturates classes for 10 s of fake time, while foreground writes take getLatency,
// and returns the bytes per second that each class obtained.
func measureRates(scheduler *Scheduler, getLatency func() time.Duration, classes ...Class) (rates [classCount]float64) {
	ctx, cancel := context.WithTimeout(context.Background(), measurementDuration)
	defer cancel()
	var workers sync.WaitGroup
	var byteCounts [classCount]atomic.Int64
	for _, class := range classes {
		for range 4 {
			workers.Go(func() {
				for size := scheduler.BatchBytes(); scheduler.Acquire(ctx, class, size) == nil; size = scheduler.BatchBytes() {
					byteCounts[class].Add(int64(size))
				}
			})
		}
	}
	for ctx.Err() == nil {
		scheduler.ObserveForeground(getLatency())
		time.Sleep(5 * time.Millisecond)
	}
	workers.Wait()
	for class := range rates {
		rates[class] = float64(byteCounts[class].Load()) / measurementDuration.Seconds()
	}
	return rates
}

func getConstantLatency() time.Duration { return 2 * time.Millisecond }

func newTestScheduler(limits Limits) *Scheduler {
	scheduler := NewScheduler(func() Limits { return limits })
	measureRates(scheduler, getConstantLatency)
	return scheduler
}

func TestRateReachesCeilingWhileForegroundIsUnaffected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newTestScheduler(testLimits)
		measureRates(scheduler, getConstantLatency, Repair)
		require.InEpsilon(t, testLimits.Ceiling, measureRates(scheduler, getConstantLatency, Repair)[Repair], 0.02)
	})
}

func TestRateSettlesNearSpareBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spareBandwidth = 60 * mebibyte
		scheduler := newTestScheduler(testLimits)
		getLatency := func() time.Duration {
			if scheduler.Rate() > spareBandwidth {
				return 50 * time.Millisecond
			}
			return getConstantLatency()
		}
		measureRates(scheduler, getLatency, Repair)
		require.InEpsilon(t, spareBandwidth, measureRates(scheduler, getLatency, Repair)[Repair], 0.2)
	})
}

func TestFloorsHoldWhileForegroundLatencyRises(t *testing.T) {
	for class, expected := range map[Class]float64{Repair: testLimits.Floor, LastCopy: testLimits.LastCopyFloor} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, latency := newTestScheduler(testLimits), 100*time.Millisecond
			getRisingLatency := func() time.Duration {
				latency += latency / 400
				return latency
			}
			// Over three measurements, one batch of rounding at each end is below 2% of the lower floor.
			const measurementCount = 3
			meanRate := 0.0
			for range measurementCount {
				rate := measureRates(scheduler, getRisingLatency, class)[class]
				require.InDelta(t, expected, rate, 2*MaxBatchBytes/measurementDuration.Seconds())
				meanRate += rate / measurementCount
			}
			require.InEpsilon(t, expected, meanRate, 0.02)
		})
	}
}

func TestUrgentClassesGoFirstAndNoClassStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newTestScheduler(Limits{Floor: 256 * mebibyte, Ceiling: 256 * mebibyte})
		rates := measureRates(scheduler, getConstantLatency, LastCopy, Repair, Maintenance, Scrub)
		require.Greater(t, rates[LastCopy], 10*rates[Repair])
		require.IsDecreasing(t, rates[:])
		require.Positive(t, rates[Scrub])
	})
}

func TestCancelledRequestLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := newTestScheduler(testLimits)
		require.NoError(t, scheduler.Acquire(t.Context(), Repair, 64*mebibyte))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, scheduler.Acquire(ctx, Repair, 1), context.DeadlineExceeded)
		require.Empty(t, scheduler.queues[Repair])
	})
}
