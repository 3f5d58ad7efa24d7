package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const targetLatency = 200 * time.Millisecond

// offerLoad starts count requests at interval, and returns the latencies of the admitted ones in order of completion.
func offerLoad(t *testing.T, count int, interval time.Duration, serve func(index int)) (latencies []time.Duration) {
	gate := NewGate(func() time.Duration { return targetLatency })
	var requests sync.WaitGroup
	var mu sync.Mutex
	for index := range count {
		time.Sleep(interval)
		requests.Go(func() {
			startTime := time.Now()
			if slot, isAdmitted := gate.Acquire(t.Context(), "tenant"); isAdmitted {
				serve(index)
				slot.Release()
				mu.Lock()
				defer mu.Unlock()
				latencies = append(latencies, time.Since(startTime))
			}
		})
	}
	requests.Wait()
	require.Zero(t, gate.runningCount)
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
		gate := NewGate(func() time.Duration { return targetLatency })
		for range 2000 {
			go gate.Acquire(t.Context(), "busy")
		}
		time.Sleep(2 * burstDuration)
		_, isAdmitted := gate.Acquire(t.Context(), "busy")
		require.False(t, isAdmitted)
		startTime := time.Now()
		_, isAdmitted = gate.Acquire(t.Context(), "other")
		require.True(t, isAdmitted)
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
