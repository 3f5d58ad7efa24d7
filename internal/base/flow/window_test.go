package flow

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const blockSize = 4 << 20

// link shares its rate equally between its requests, in simulated time.
type link struct {
	Window
	bytesPerSecond int
	packetSize     int
	roundTripTime  time.Duration
	turn           chan struct{}
}

func newLink(bytesPerSecond int, roundTripTime time.Duration) *link {
	return &link{packetSize: 256 << 10, bytesPerSecond: bytesPerSecond, roundTripTime: roundTripTime, turn: make(chan struct{}, 1)}
}

// transferBlocks returns when all blocks have arrived, with the longest time for which one was in flight.
func (l *link) transferBlocks(t *testing.T, blockCount int) (longestDuration time.Duration) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for range blockCount {
		requests.Go(func() {
			assert.NoError(t, l.Run(WithTransferSize(WithPreemption(t.Context()), int64(blockCount)*blockSize), blockSize, func(request *Request) error {
				startTime := time.Now()
				time.Sleep(l.roundTripTime)
				for range blockSize / l.packetSize {
					request.Yield()
					l.turn <- struct{}{}
					time.Sleep(time.Duration(l.packetSize) * time.Second / time.Duration(l.bytesPerSecond))
					<-l.turn
				}
				mutex.Lock()
				defer mutex.Unlock()
				longestDuration = max(longestDuration, time.Since(startTime))
				return nil
			}))
		})
	}
	requests.Wait()
	return longestDuration
}

func TestWindowFillsAnyLinkWithoutDelayingItsBlocks(t *testing.T) {
	for _, bytesPerSecond := range []int{125_000, 1_250_000, 12_500_000, 125_000_000} {
		synctest.Test(t, func(t *testing.T) {
			const blockCount = 400
			blockDuration, startTime := blockSize*time.Second/time.Duration(bytesPerSecond), time.Now()
			longestDuration := newLink(bytesPerSecond, 100*time.Millisecond).transferBlocks(t, blockCount)
			require.Less(t, time.Since(startTime), blockCount*blockDuration*105/100, "rate %d", bytesPerSecond)
			require.Less(t, longestDuration, 2*blockDuration+2*targetDuration, "rate %d", bytesPerSecond)
		})
	}
}

func TestSmallTransferOvertakesLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newLink(blockSize/10, 0)
		var large sync.WaitGroup
		defer large.Wait()
		large.Go(func() { shared.transferBlocks(t, 100) })
		time.Sleep(time.Second)
		startTime := time.Now()
		shared.transferBlocks(t, 1)
		require.Less(t, time.Since(startTime), 31*time.Second)
	})
}

func TestLargeTransferIsNotStarvedBySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newLink(blockSize, 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		var small sync.WaitGroup
		for range 20 {
			small.Go(func() {
				for ctx.Err() == nil {
					shared.transferBlocks(t, 1)
				}
			})
		}
		time.Sleep(time.Minute)
		shared.transferBlocks(t, 20)
		assert.NoError(t, ctx.Err())
		cancel()
		small.Wait()
	})
}

func TestCanceledRequestLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newLink(blockSize/10, 0)
		var other sync.WaitGroup
		other.Go(func() { shared.transferBlocks(t, 3) })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, shared.Run(ctx, blockSize, func(*Request) error { return nil }), context.DeadlineExceeded)
		other.Wait()
		require.Empty(t, append(shared.waiting, shared.inFlight...))
	})
}
