package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLaneBoundsOneTenantAndKeepsRoomForAnother(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane()
		var runningCount atomic.Int32
		var requests sync.WaitGroup
		for range 200 {
			requests.Go(func() {
				if release, err := lane.Acquire(t.Context(), "large"); assert.NoError(t, err) {
					defer release()
					assert.LessOrEqual(t, runningCount.Add(1), int32(minLaneWidth/2))
					time.Sleep(10 * time.Millisecond)
					runningCount.Add(-1)
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		release, err := lane.Acquire(t.Context(), "small")
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
		release()
		requests.Wait()
	})
}

func TestStalledRequestsLeaveTheLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := NewLane()
		for range 100 {
			_, err := lane.Acquire(t.Context(), "stalled")
			require.NoError(t, err)
		}
	})
}
