package admission

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const targetLatency = 200 * time.Millisecond

func newGate(maxRequests int64, isLate *atomic.Bool) *Gate {
	return NewGate(Config{
		GetMaxRequests:   func() int64 { return maxRequests },
		GetTargetLatency: func() time.Duration { return targetLatency },
		IsDeliveryLate:   isLate.Load,
	})
}

// offerLoad starts count requests at interval, and returns the latencies of the admitted ones in order of completion.
func offerLoad(t *testing.T, count int, interval time.Duration, serve func(index int)) (latencies []time.Duration) {
	gate := newGate(1<<20, new(atomic.Bool))
	var requests sync.WaitGroup
	var mu sync.Mutex
	for index := range count {
		time.Sleep(interval)
		requests.Go(func() {
			startTime := time.Now()
			if slot, err := gate.Acquire(t.Context(), Tenant{}); err == nil {
				serve(index)
				slot.Release()
				mu.Lock()
				defer mu.Unlock()
				latencies = append(latencies, time.Since(startTime))
			}
		})
	}
	requests.Wait()
	require.Zero(t, gate.window.getRunningCount())
	require.Zero(t, gate.GetRequestCount())
	require.Empty(t, gate.userUsage)
	return latencies
}

// newBackend returns a server with a capacity of 1,000 requests per second.
func newBackend() func(int) {
	workers := make(chan struct{}, 10)
	return func(int) {
		workers <- struct{}{}
		time.Sleep(10 * time.Millisecond)
		<-workers
	}
}

func TestGateKeepsThroughputAndLatencyAtTwiceCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := offerLoad(t, 20_000, 500*time.Microsecond, newBackend())
		require.InEpsilon(t, 10_000, len(latencies), 0.05)
		require.Less(t, latencies[len(latencies)-1], 2*targetLatency)
	})
}

func TestGateQueuesBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Len(t, offerLoad(t, 2000, 0, newBackend()), 2000)
	})
}

func TestBacklogOfOneTenantDoesNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newGate(1<<20, new(atomic.Bool))
		for range 2000 {
			go func() { _, _ = gate.Acquire(t.Context(), Tenant{"busy", "busy"}) }()
		}
		time.Sleep(2 * burstDuration)
		_, err := gate.Acquire(t.Context(), Tenant{"busy", "busy"})
		require.ErrorIs(t, err, ErrOverloaded)
		require.True(t, gate.IsOverloaded())
		startTime := time.Now()
		_, err = gate.Acquire(t.Context(), Tenant{"other", "other"})
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), 2*targetLatency)
	})
}

func TestStalledRequestsDoNotBlockOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallEveryFourth := func(index int) {
			if index%4 == 0 {
				time.Sleep(time.Minute)
			}
		}
		require.Len(t, offerLoad(t, 5000, time.Millisecond, stallEveryFourth), 5000)
	})
}

func TestTenantsLeaveRoomForOthers(t *testing.T) {
	gate := newGate(64, new(atomic.Bool))
	countAdmitted := func(user string, getNamespace func(index int) string) (count int) {
		for ; ; count++ {
			if _, err := gate.Acquire(t.Context(), Tenant{user, getNamespace(count)}); err != nil {
				require.ErrorIs(t, err, ErrTooManyRequests)
				return count
			}
		}
	}
	require.Equal(t, 32, countAdmitted("first", func(int) string { return "busy" }))
	require.Equal(t, 16, countAdmitted("first", strconv.Itoa))
	require.Equal(t, 12, countAdmitted("second", strconv.Itoa))
	require.Equal(t, 3, countAdmitted("third", func(index int) string { return strconv.Itoa(-1 - index) }))
}

func TestLateDeliveriesReduceConcurrencyUntilTheyAreCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isLate atomic.Bool
		var admittedCount atomic.Int32
		isLate.Store(true)
		gate := newGate(4096, &isLate)
		for range minConcurrency {
			go func() {
				if _, err := gate.Acquire(t.Context(), Tenant{}); err == nil {
					admittedCount.Add(1)
				}
			}()
		}
		time.Sleep(targetLatency)
		require.EqualValues(t, lateConcurrency, admittedCount.Load())
		isLate.Store(false)
		time.Sleep(2 * recheckInterval)
		require.EqualValues(t, minConcurrency, admittedCount.Load())
	})
}

func TestRetriesGetSpareCapacityAndAMinimumShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const completionCount = 3000
		gate := newGate(1<<20, new(atomic.Bool))
		for range completionCount {
			slot, err := gate.Acquire(t.Context(), Tenant{})
			require.NoError(t, err)
			slot.Release()
		}
		require.Equal(t, completionCount/spareDivisor, gate.CountRetrySlots(retryRoundTrip))
		require.False(t, gate.IsBusy())
		for range completionCount {
			_, err := gate.Acquire(t.Context(), Tenant{})
			require.NoError(t, err)
		}
		require.Equal(t, completionCount/minRetryShareDivisor, gate.CountRetrySlots(targetLatency))
		require.True(t, gate.IsBusy())
	})
}
