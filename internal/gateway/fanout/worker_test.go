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

func TestHubIsLateOnlyWhileAWorkerMissesHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1<<20)
		h.advanceTime(time.Minute)
		require.False(t, h.hub.IsLate(), "without streams")
		h.watch("frozen", ServerSentEvents, api.Cursor{Namespace: 1}).setFrozen(true)
		for range 100 {
			h.advanceTime(heartbeatTick)
			require.False(t, h.hub.IsLate(), "with a device that does not read")
		}

		stream, err := h.hub.Open(t.Context(), Identity{User: "ada"}, ServerSentEvents, []api.Cursor{{Namespace: 1}})
		require.NoError(t, err)
		stream.Start(&stallingSink{resumeTime: time.Now().Add(2 * time.Second)})
		h.advanceTime(time.Second)
		require.True(t, h.hub.IsLate())
		h.advanceTime(time.Second + heartbeatTick)
		require.False(t, h.hub.IsLate(), "after the worker has resumed")
	})
}
