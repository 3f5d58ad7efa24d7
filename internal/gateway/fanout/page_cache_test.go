package fanout

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestStreamsWithRandomCursorsReadEachEntryOnce(t *testing.T) {
	const entryCount = 40 * testPageLength
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithHarness(t, 1<<10, func(t *testing.T, h *harness) {
				random := rand.New(rand.NewPCG(seed, 0))
				h.pageReplyDelay = 20 * time.Millisecond
				h.commit(1, entryCount)
				startSeqsBySink := map[*recordingSink]int{h.watch("ana", CompactFrames, api.Cursor{Namespace: 1}): 0}
				for index := range 30 {
					startSeq := random.IntN(entryCount)
					startSeqsBySink[h.watch(fmt.Sprint("user-", index), CompactFrames, api.Cursor{Namespace: 1, Seq: api.Seq(startSeq)})] = startSeq
					h.advanceTime(time.Duration(random.IntN(30)) * time.Millisecond)
				}
				h.advanceTime(5 * time.Second)
				for sink, startSeq := range startSeqsBySink {
					sink.requireRange(t, 1, startSeq, entryCount)
				}
				require.EqualValues(t, entryCount, h.readEntryCount.Load())

				h.advanceTime(3 * expiryInterval)
				h.hub.pages.mutex.Lock()
				defer h.hub.pages.mutex.Unlock()
				require.Empty(t, h.hub.pages.pagesByTopic)
				require.Zero(t, h.hub.pages.byteCount)
			})
		})
	}
}

func TestCachedPagesAreNotSentAfterAPurge(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.commit(1, 3)
		h.watch("ana", CompactFrames, api.Cursor{Namespace: 1}).requireRange(t, 1, 0, 3)
		h.purgeFile(1)
		sink := h.watch("ben", CompactFrames, api.Cursor{Namespace: 1})
		sink.requireRange(t, 1, 0, 3)
		require.NotContains(t, string(sink.getState().sends[len(sink.getState().sends)-1]), string(api.ChangeUpdate))
	})
}

func TestRefusedPageReadEndsOnlyTheStreamOfItsUser(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.partitionEnd = make(chan struct{})
		h.commit(1, 3)
		removed, member := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1}), h.watch("ben", CompactFrames, api.Cursor{Namespace: 1})
		h.update(func() { h.removed[shard.Removal{Namespace: 1, User: "ana"}] = true })
		close(h.partitionEnd)
		h.advanceTime(time.Second)
		require.Equal(t, api.CodeNamespaceNotFound, removed.stream.GetCloseReason().Code)
		removed.requireRange(t, 1, 0, 0)
		member.requireRange(t, 1, 0, 3)
	})
}

func TestSlowReadOfAnOmittedEntryOutlastsItsStreams(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.pageReplyDelay = 3 * testFeedTimeout / 2
		first := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		h.commitLargeEntry(1, 1<<20)
		h.hub.Publish(0, &shard.FeedBatch{Omissions: []shard.Omission{{Namespace: 1, Seq: 1, Size: 1 << 20}}})
		h.publish(1, 1)
		h.advanceTime(testFeedTimeout + feedCheckInterval)
		require.Equal(t, errStaleFeed, first.stream.GetCloseReason())

		second := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		h.advanceTime(testFeedTimeout / 2)
		second.requireRange(t, 1, 0, 2)
		require.EqualValues(t, 1, h.hub.GetStats().PageReadCount)
	})
}
