package fanout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestStreamsOfAUserShareLargeEntriesWithinALimit(t *testing.T) {
	runWithHarness(t, 1<<10, func(t *testing.T, h *harness) {
		const otherBytes = maxHeldBytesPerUser - 3<<19
		h.hub.holds.bytesByUser["ana"] = otherBytes
		for namespace := range api.NamespaceID(2) {
			h.commitLargeEntry(namespace+1, 1<<20)
			h.commit(namespace+1, 2*testPageLength) // The page does not reach the ring.
		}
		first, second := h.watchSlowly("ana", CompactFrames, api.Cursor{Namespace: 1}), h.watchSlowly("ana", CompactFrames, api.Cursor{Namespace: 1})
		h.advanceTime(2 * time.Second)
		refused, colleague := h.watchSlowly("ana", CompactFrames, api.Cursor{Namespace: 2}), h.watchSlowly("ben", CompactFrames, api.Cursor{Namespace: 2})
		h.advanceTime(2 * time.Second)
		require.Equal(t, errTooManyHeldBytes, refused.stream.GetCloseReason())
		require.Nil(t, colleague.stream.GetCloseReason())
		colleague.stream.Close(ErrDisconnected)

		h.advanceTime(time.Minute)
		synctest.Wait()
		first.requireRange(t, 1, 0, 1+2*testPageLength)
		second.requireRange(t, 1, 0, 1+2*testPageLength)
		require.Equal(t, map[string]int{"ana": otherBytes}, h.hub.holds.bytesByUser)
	})
}
