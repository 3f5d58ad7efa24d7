package fanout

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/api"
)

func TestEntriesThatTheFeedFilteredOutBeforeItsConfirmationAreDelivered(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		const namespace = 1
		h.hub.feeds.Store(&map[int]*feed{}) // Nothing confirms the new feed's filter.
		sink := &recordingSink{}
		go func() {
			stream, err := h.hub.Open(t.Context(), Identity{User: "alice"}, CompactFrames, []api.Cursor{{Namespace: namespace}})
			if assert.NoError(t, err) {
				sink.stream = stream
				stream.Start(sink)
			}
		}()
		synctest.Wait()
		h.publish(namespace, 1) // It was in transit for an earlier topic.
		h.commit(namespace, 2)
		go h.hub.GetFeedFilter(0).ConfirmAdditions(t.Context())
		synctest.Wait()
		sink.requireRange(t, namespace, 0, 3)
	})
}
