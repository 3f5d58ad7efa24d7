package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestConfirmationsThatQueuedInOneStallCountAsOneDelay(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		stallFeed := func() {
			h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true})
			time.Sleep(time.Second)
			for delay := time.Second - shard.ConfirmationInterval; delay >= 0; delay -= shard.ConfirmationInterval {
				h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true, Delay: delay})
				time.Sleep(time.Millisecond)
			}
		}
		stallFeed()
		require.False(t, h.hub.AreFeedsLate())
		stallFeed()
		require.True(t, h.hub.AreFeedsLate())
	})
}
