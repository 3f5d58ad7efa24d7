package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestFeedsAreLateAfterADelayButNotInAnOutage(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		confirmFeed := func(duration, delay time.Duration) {
			for range duration / shard.ConfirmationInterval {
				h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true, Delay: delay})
				time.Sleep(shard.ConfirmationInterval)
			}
		}
		confirmFeed(time.Second, 0)
		require.False(t, h.hub.AreFeedsLate())
		confirmFeed(time.Second, maxFeedLag)
		require.True(t, h.hub.AreFeedsLate())
		confirmFeed(feedLagMemory/2, 0)
		require.True(t, h.hub.AreFeedsLate(), "the load would return before the queues are empty")
		confirmFeed(feedLagMemory, 0)
		require.False(t, h.hub.AreFeedsLate())

		for range testFeedTimeout / shard.ConfirmationInterval {
			time.Sleep(shard.ConfirmationInterval)
			require.False(t, h.hub.AreFeedsLate(), "a shard without a quorum must not slow the others")
		}
		confirmFeed(time.Second, 0)
		require.False(t, h.hub.AreFeedsLate(), "the end of an outage is no overload")
	})
}
