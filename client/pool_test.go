package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/netio"
	"github.com/tessera-drive/tessera/internal/wait"
)

// newSlowPool returns a pool whose dials take one second.
func newSlowPool(t *testing.T) (pool *connectionPool, dialCount *atomic.Int32) {
	dialCount = new(atomic.Int32)
	pool = &connectionPool{dial: func(ctx context.Context, _ dialOptions) (*connection, error) {
		dialCount.Add(1)
		_ = wait.Sleep(ctx, time.Second)
		socket, _ := net.Pipe()
		dialed := &connection{socket: netio.NewConn(socket)}
		dialed.progress.record()
		return dialed, nil
	}}
	t.Cleanup(pool.retire)
	return pool, dialCount
}

func TestSmallRequestsDialRarelyWhileHandshakesAreSlow(t *testing.T) {
	for _, test := range []struct {
		isBulk                          bool
		requestCount, expectedDialCount int32
	}{{false, 3, 1}, {true, 3, 3}, {false, 30, 4}} {
		synctest.Test(t, func(t *testing.T) {
			pool, dialCount := newSlowPool(t)
			for range test.requestCount {
				go func() { _, _ = pool.acquire(t.Context(), test.isBulk, true) }()
			}
			time.Sleep(dialSpacingFactor*time.Second + time.Second/2)
			require.Equal(t, test.expectedDialCount, dialCount.Load())
		})
	}
}

func TestRequestTakesAReleasedConnectionDuringItsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, dialCount := newSlowPool(t)
		first, err := pool.acquire(t.Context(), true, true)
		require.NoError(t, err)
		time.AfterFunc(time.Second/2, func() { pool.release(first) })
		second, err := pool.acquire(t.Context(), true, true)
		require.NoError(t, err)
		require.Same(t, first, second)
		require.EqualValues(t, 2, dialCount.Load())
	})
}

func TestRequestWaitsForTheDialOfAWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, dialCount := newSlowPool(t)
		go func() { _, _ = pool.acquireForWatch(t.Context(), true, nil) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/3)
		defer cancel()
		_, err := pool.acquire(ctx, false, true)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.AfterFunc(time.Second/3, pool.retire)
		_, err = pool.acquire(t.Context(), false, true)
		require.ErrorIs(t, err, errReplaced)
		require.EqualValues(t, 1, dialCount.Load())
	})
}

func TestOnlyALongQueueDialsSoonAfterAnOverload(t *testing.T) {
	for requestCount, isDialExpected := range map[int]bool{3: false, 30: true} {
		synctest.Test(t, func(t *testing.T) {
			pool, dialCount := newSlowPool(t)
			pool.recordOverload()
			for range requestCount {
				go func() { _, _ = pool.acquire(t.Context(), false, true) }()
			}
			time.Sleep(minOverloadDialDelay - time.Millisecond)
			require.EqualValues(t, 1, dialCount.Load())
			time.Sleep(time.Second)
			require.Equal(t, isDialExpected, dialCount.Load() > 1)
		})
	}
}
