package flow

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLongLinkAdmitsRequestsAsBytesArriveOrStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime, requestCount, initialCount = 40 * time.Millisecond, 10, minTransitBytes / blockSize
		var window Window
		require.NoError(t, window.Run(t.Context(), blockSize, func(first *Request) error {
			require.True(t, first.RecordRoundTrip(roundTripTime))
			time.Sleep(roundTripTime)
			return nil
		}))
		admitted, release := make(chan *Request, requestCount), make(chan struct{})
		var requests sync.WaitGroup
		defer requests.Wait()
		defer close(release)
		for range requestCount {
			requests.Go(func() {
				assert.NoError(t, window.Run(t.Context(), blockSize, func(request *Request) error { admitted <- request; <-release; return nil }))
			})
		}
		requireAdmissions := func(expectedCount int) (last *Request) {
			synctest.Wait()
			require.Len(t, admitted, expectedCount)
			for range expectedCount {
				last = <-admitted
			}
			return last
		}
		request := requireAdmissions(initialCount)
		request.RecordArrival(blockSize / 2)
		requireAdmissions(0)
		request.RecordArrival(blockSize / 2)
		requireAdmissions(1)
		time.Sleep(maxTransitRoundTrips * roundTripTime)
		requireAdmissions(initialCount)
		require.False(t, request.RecordRoundTrip(time.Millisecond))
		requireAdmissions(requestCount - 2*initialCount - 1)
	})
}

func TestOnlyAFastLinkAdmitsMoreRequestsBeforeTheFirstCompletes(t *testing.T) {
	for bytesPerSecond, expectedCount := range map[int64]int{minStartupRate / 2: minRequestCount, 2 * minStartupRate: startupRequestCount} {
		synctest.Test(t, func(t *testing.T) {
			const roundTripTime, arrivalsPerSecond, requestCount = 40 * time.Millisecond, 100, 10
			var window Window
			admitted, release := make(chan *Request, requestCount), make(chan struct{})
			var requests sync.WaitGroup
			defer requests.Wait()
			defer close(release)
			for range requestCount {
				requests.Go(func() {
					assert.NoError(t, window.Run(t.Context(), blockSize, func(request *Request) error { admitted <- request; <-release; return nil }))
				})
			}
			first := <-admitted
			require.True(t, first.RecordRoundTrip(roundTripTime))
			for range arrivalsPerSecond / 10 {
				time.Sleep(time.Second / arrivalsPerSecond)
				first.RecordArrival(bytesPerSecond / arrivalsPerSecond)
			}
			synctest.Wait()
			require.Equal(t, expectedCount, 1+len(admitted), "rate %d", bytesPerSecond)
		})
	}
}
