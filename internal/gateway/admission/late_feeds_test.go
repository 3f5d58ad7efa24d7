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

func TestManyGatesWithLateFeedsBoundTheQueueOfTheirBackend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateCount, requestCount, interval = 12, 20_000, 250 * time.Microsecond // Four times the capacity, for 5 s.
		var gates []*Gate
		for range gateCount {
			gate := newGate(1<<20, new(atomic.Bool))
			gate.config.AreFeedsLate = func() bool { return true }
			gates = append(gates, gate)
		}
		var requests sync.WaitGroup
		var completedCount, slowCount atomic.Int64
		serveRequest := newBackend()
		for index := range requestCount {
			time.Sleep(interval)
			requests.Go(func() {
				slot, err := gates[index%gateCount].Acquire(t.Context(), Tenant{Namespace: strconv.Itoa(index)})
				if err != nil {
					return
				}
				defer slot.Release()
				startTime := time.Now()
				if serveRequest(index); time.Since(startTime) > runningIntervalCount*targetLatency {
					slowCount.Add(1)
				}
				completedCount.Add(1)
			})
		}
		requests.Wait()
		require.Zero(t, slowCount.Load())
		require.Greater(t, completedCount.Load(), int64(4900), "the backend was idle")
	})
}
