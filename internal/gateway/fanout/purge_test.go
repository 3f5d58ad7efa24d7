package fanout

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// purgeFile appends an entry and makes every entry of the journal a tombstone. It returns the unpublished batch.
func (h *harness) purgeFile(namespace api.NamespaceID) *shard.FeedBatch {
	frames := h.commit(namespace, 1)
	purgeSeq := uint64(frames[0].Seq)
	tombstones := make([][]byte, purgeSeq)
	for index := range tombstones {
		var err error
		tombstones[index], err = wire.EncodeEntry(&api.JournalEntry{Seq: api.Seq(index + 1), Changes: []api.Change{{Op: api.ChangePurge}}})
		require.NoError(h.t, err)
	}
	h.update(func() { h.entries[namespace] = tombstones })
	h.lastPurgeSeq.Store(purgeSeq)
	frames[0].Encoded = tombstones[purgeSeq-1]
	return &shard.FeedBatch{Entries: frames, Purges: []shard.Purge{{Namespace: namespace, Seq: purgeSeq}}}
}

func TestStreamsReceiveTombstonesAfterAPurge(t *testing.T) {
	const entryCount = 3
	openStream := func(h *harness) *recordingSink { return h.watch("ana", CompactFrames, api.Cursor{Namespace: 1}) }
	for name, runSchedule := range map[string]func(*harness) *recordingSink{
		"opened before the feed reports the purge": func(h *harness) *recordingSink {
			openStream(h)
			h.publish(1, entryCount)
			defer h.hub.Publish(0, h.purgeFile(1))
			return openStream(h)
		},
		"opened before the feed delivers the purged entries": func(h *harness) *recordingSink {
			openStream(h)
			delayed := h.commit(1, entryCount)
			defer h.hub.Publish(0, h.purgeFile(1))
			sink := openStream(h)
			h.hub.Publish(0, &shard.FeedBatch{Entries: delayed})
			h.advanceTime(time.Second)
			return sink
		},
		"opened during another stream's page read": func(h *harness) *recordingSink {
			h.pageReplyDelay = time.Second
			h.commit(1, entryCount)
			openStream(h)
			h.hub.Publish(0, h.purgeFile(1))
			h.advanceTime(h.pageReplyDelay)
			return openStream(h)
		},
		"page read before the purge": func(h *harness) *recordingSink {
			h.pageReplyDelay = time.Second
			h.commit(1, entryCount)
			sink := openStream(h)
			h.hub.Publish(0, h.purgeFile(1))
			return sink
		},
		"page read before a purge that a feed reset skips": func(h *harness) *recordingSink {
			h.pageReplyDelay = time.Second
			h.commit(1, entryCount)
			sink := openStream(h)
			h.purgeFile(1)
			h.hub.Publish(0, &shard.FeedBatch{IsReset: true})
			return sink
		},
		"slow reader": func(h *harness) *recordingSink {
			sink := openStream(h)
			sink.setFrozen(true)
			h.publish(1, entryCount)
			h.hub.Publish(0, h.purgeFile(1))
			sink.setFrozen(false)
			return sink
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
				sink := runSchedule(h)
				h.advanceTime(5 * time.Second)
				sink.requireRange(t, 1, 0, entryCount+1)
				require.NotContains(t, string(bytes.Join(sink.getState().sends, nil)), string(api.ChangeUpdate))
			})
		})
	}
}

func TestQueuedPageReadsEndWithTheFirstTimeoutInAOneWayPartition(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		const namespaceCount = 2 * maxPageReads
		var sinks []*recordingSink
		h.partitionEnd = make(chan struct{})
		for namespace := api.NamespaceID(1); namespace <= namespaceCount; namespace++ {
			for range 2 {
				sinks = append(sinks, h.watch("ana", CompactFrames, api.Cursor{Namespace: namespace}))
			}
			h.commit(namespace, 1)
			h.hub.Publish(0, h.purgeFile(namespace))
		}
		h.advanceTime(testFeedTimeout + feedCheckInterval)
		for index, sink := range sinks {
			require.True(t, sink.getState().isClosed, "stream %d", index)
		}

		close(h.partitionEnd)
		h.watch("ana", CompactFrames, api.Cursor{Namespace: 1}).requireRange(t, 1, 0, 2)
	})
}
