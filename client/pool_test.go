package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedRequestsDialInProportionToHandshakeSpeed(t *testing.T) {
	for isBulk, expectedDialCounts := range map[bool][2]int32{false: {1, 2}, true: {3, 3}} {
		synctest.Test(t, func(t *testing.T) {
			var pool connectionPool
			var dialCount atomic.Int32
			for range 10 {
				go func() {
					if _, err := pool.acquire(t.Context(), isBulk, true); err == nil {
						dialCount.Add(1)
					}
				}()
			}
			time.Sleep(time.Second)
			pool.endDial(time.Second)
			time.Sleep(time.Second)
			require.Equal(t, expectedDialCounts[0], dialCount.Load())
			time.Sleep(dialSpacingFactor * time.Second)
			require.Equal(t, expectedDialCounts[1], dialCount.Load())
		})
	}
}

func TestRequestWaitsForTheDialOfAWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool connectionPool
		require.Nil(t, pool.acquireForWatch(true))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pool.acquire(ctx, false, true)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.AfterFunc(time.Second, pool.retire)
		_, err = pool.acquire(t.Context(), false, true)
		require.ErrorIs(t, err, errReplaced)
	})
}
