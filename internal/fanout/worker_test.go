package fanout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

// stallingSink models a worker that gets no CPU time until resumeTime.
type stallingSink struct {
	recordingSink
	resumeTime time.Time
}

func (s *stallingSink) Send([]byte) error {
	time.Sleep(time.Until(s.resumeTime))
	return nil
}

func TestYieldToDeliveryBlocksOnlyWhileHeartbeatsAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1<<20)
		measureYield := func() time.Duration {
			startTime := time.Now()
			h.hub.YieldToDelivery()
			return time.Since(startTime)
		}
		h.advanceTime(time.Minute)
		require.Zero(t, measureYield(), "without streams")
		h.watch("frozen", ServerSentEvents, api.Cursor{Namespace: 1}).setFrozen(true)
		for range 100 {
			h.advanceTime(heartbeatTick)
			require.Zero(t, measureYield(), "with a device that does not read")
		}

		stream, err := h.hub.Open(t.Context(), Identity{User: "ada"}, ServerSentEvents, []api.Cursor{{Namespace: 1}})
		require.NoError(t, err)
		stream.Start(&stallingSink{resumeTime: time.Now().Add(maxYieldTime + 2*time.Second)})
		h.advanceTime(time.Second)
		require.Equal(t, maxYieldTime, measureYield())
		require.InDelta(t, time.Second, measureYield(), float64(2*heartbeatTick), "until the worker resumes")
	})
}
