package fanout

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// positionedJournal answers ReadHead at feed position 5, after calling onRead.
type positionedJournal struct {
	*harness
	onRead func()
}

func (j positionedJournal) ReadHead(context.Context, string, api.NamespaceID) (shard.Head, error) {
	j.onRead()
	return shard.Head{FeedPosition: 5}, nil
}

func TestOnlyARemovalAfterTheAccessCheckEndsAStream(t *testing.T) {
	for position, expectsEnd := range map[uint64]bool{4: false, 5: false, 6: true} {
		for _, isDuringCheck := range []bool{false, true} {
			runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
				publishRemoval := func(shouldPublish bool) {
					if shouldPublish {
						h.hub.Publish(0, &shard.FeedBatch{Position: position, Removals: []shard.Removal{{Namespace: 1, User: "ana"}}})
					}
				}
				h.hub.config.Journal = positionedJournal{h, func() { publishRemoval(isDuringCheck) }}
				sink := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
				publishRemoval(!isDuringCheck)
				require.Equal(t, expectsEnd, sink.stream.GetCloseReason() != nil, "position %d, during the check: %t", position, isDuringCheck)
			})
		}
	}
}

func TestRegularButDelayedConfirmationsEndStreams(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		sink := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		for delay := time.Duration(0); delay <= testFeedTimeout; delay += 100 * time.Millisecond {
			require.True(t, delay > testFeedTimeout/2 || sink.stream.GetCloseReason() == nil)
			h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true, Delay: delay})
			time.Sleep(shard.ConfirmationInterval + 100*time.Millisecond)
		}
		require.Equal(t, errStaleFeed, sink.stream.GetCloseReason())
	})
}
