package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyControllersBoundTheQueueOfTheirShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const controllerCount, requestCount, interval = 12, 20_000, 250 * time.Microsecond // Four times the capacity, for 5 s.
		var running, requests sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		server, controllers := new(backend), make([]*Controller, controllerCount)
		for index := range controllers {
			controllers[index] = newTestController(1<<20, server.getDelayOf(KindShard))
			running.Go(func() { _ = controllers[index].Run(ctx) })
		}
		var completedCount, slowCount atomic.Int64
		for index := range requestCount {
			time.Sleep(interval)
			requests.Go(func() {
				credit, err := controllers[index%controllerCount].Acquire(ctx, newSave(index), Credit{})
				if err != nil {
					return
				}
				defer credit.Release()
				startTime := time.Now()
				if server.serveRequest(); time.Since(startTime) > 3*targetLatency {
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
