package fanout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestSplitEndsOnlyTheStreamsOfMovedNamespacesWithARetryableError(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		moved, remaining := h.watch("alice", CompactFrames, api.Cursor{Namespace: 1}), h.watch("bob", CompactFrames, api.Cursor{Namespace: 2})
		h.hub.Publish(0, &shard.FeedBatch{Splits: []routing.Split{{ID: 1, Child: 1, First: 1, Last: 1}}})
		h.publish(2, 3)
		h.advanceTime(time.Second)
		require.True(t, moved.getState().isClosed)
		require.Equal(t, api.CodeOverloaded, moved.stream.closeReason.Load().Code, "the device stays at its gateway")
		remaining.requireRange(t, 2, 0, 3)
	})
}

func TestStreamThatOpensWithAStaleRouteFollowsTheChild(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.owner.Store(1)
		go h.hub.GetFeedFilter(1).ConfirmAdditions(t.Context())
		sink := h.watch("alice", CompactFrames, api.Cursor{Namespace: 1})
		h.hub.Publish(1, &shard.FeedBatch{IsConfirmed: true, Entries: h.commit(1, 3)})
		time.Sleep(time.Second)
		synctest.Wait()
		sink.requireRange(t, 1, 0, 3)
	})
}

func TestResetOfTheParentEndsTheStreamsOfMovedNamespaces(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		sink := h.watch("alice", CompactFrames, api.Cursor{Namespace: 1})
		h.owner.Store(1)
		h.hub.Publish(0, &shard.FeedBatch{IsReset: true, IsConfirmed: true})
		h.advanceTime(time.Second)
		require.True(t, sink.getState().isClosed)
	})
}
