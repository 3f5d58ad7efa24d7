package fanout

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// shardedJournal has the odd namespaces in shard 0 and the even ones in shard 1, which never answers.
type shardedJournal struct {
	*harness
	replyDelay time.Duration
	readCount  atomic.Int64
}

func (*shardedJournal) GetShard(namespace api.NamespaceID) int { return int(namespace+1) % 2 }

func (j *shardedJournal) ReadHeads(ctx context.Context, shardIndex int, scopes []shard.Scope) ([]shard.Head, error) {
	if j.readCount.Add(1); shardIndex == 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	defer time.Sleep(j.replyDelay)
	return j.harness.ReadHeads(ctx, shardIndex, scopes)
}

func (h *harness) useShardedJournal(replyDelay time.Duration) *shardedJournal {
	journal, startTime := &shardedJournal{harness: h, replyDelay: replyDelay}, time.Now()
	h.hub.config.Journal = journal
	h.hub.config.IsIsolated = func(shardIndex int) bool { return shardIndex == 1 && time.Since(startTime) >= time.Second }
	go h.hub.GetFeedFilter(1).ConfirmAdditions(h.t.Context())
	return journal
}

// watchEach returns a sink for each cursor, which is nil without a stream, and the time until its outcome.
func (h *harness) watchEach(ctx context.Context, user string, cursors ...api.Cursor) ([]*recordingSink, []time.Duration) {
	sinks, delays, startTime := make([]*recordingSink, len(cursors)), make([]time.Duration, len(cursors)), time.Now()
	h.hub.OpenEach(ctx, Identity{User: user}, cursors, func(outcomes []Opened) {
		for _, opened := range outcomes {
			if delays[opened.Index] = time.Since(startTime); opened.Stream != nil {
				sinks[opened.Index] = &recordingSink{stream: opened.Stream}
				opened.Stream.Start(sinks[opened.Index])
			}
		}
	})
	return sinks, delays
}

func TestDevicesShareTheReadsOfAShard(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		const deviceCount, namespaceCount = 100, 30
		journal, cursors := h.useShardedJournal(time.Millisecond), make([]api.Cursor, namespaceCount)
		for index := range cursors {
			cursors[index] = api.Cursor{Namespace: api.NamespaceID(2*index + 1), Seq: api.Seq(index % 3)}
			h.commit(cursors[index].Namespace, 2)
		}
		sinks := make([][]*recordingSink, deviceCount)
		var devices sync.WaitGroup
		for index := range sinks {
			devices.Go(func() { sinks[index], _ = h.watchEach(t.Context(), fmt.Sprint("user-", index), cursors...) })
		}
		devices.Wait()
		require.LessOrEqual(t, journal.readCount.Load(), int64(2+deviceCount*namespaceCount/maxHeadsPerRead))
		for _, cursor := range cursors {
			h.publish(cursor.Namespace, 1)
		}
		h.advanceTime(time.Second)
		for _, deviceSinks := range sinks {
			for index, cursor := range cursors {
				deviceSinks[index].requireRange(t, cursor.Namespace, int(cursor.Seq), 3)
			}
		}
	})
}

func TestRefusedCursorsAndAnUnreachableShardAffectNoOtherStream(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.useShardedJournal(0)
		h.commitAfterRemoval("ana")
		sinks, delays := h.watchEach(t.Context(), "ana", api.Cursor{Namespace: 1}, api.Cursor{Namespace: 2}, api.Cursor{Namespace: 3, Seq: 1}, api.Cursor{Namespace: 5})
		require.Equal(t, []*recordingSink{nil, nil, nil}, sinks[:3])
		require.NotNil(t, sinks[3])
		require.Equal(t, []time.Duration{maxOpenedDelay, time.Second, maxOpenedDelay, maxOpenedDelay}, delays)
		require.EqualValues(t, 1, h.hub.GetStats().StreamCount)
	})
}

func TestCanceledOpeningLeavesNoStream(t *testing.T) {
	for _, replyDelay := range []time.Duration{0, maxOpenedDelay} {
		runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
			h.useShardedJournal(replyDelay)
			ctx, cancel := context.WithTimeout(t.Context(), maxOpenedDelay/2)
			defer cancel()
			h.watchEach(ctx, "ana", api.Cursor{Namespace: 1}, api.Cursor{Namespace: 2})
			time.Sleep(time.Second)
			synctest.Wait()
			require.Zero(t, h.hub.GetStats().StreamCount)
		})
	}
}

func TestMemberWhoIsRemovedDuringASharedReadReceivesNoLaterEntry(t *testing.T) {
	for name, reportRemoval := range map[string]func(*harness){
		"the feed reports it": func(h *harness) {
			h.hub.Publish(0, &shard.FeedBatch{Removals: []shard.Removal{{Namespace: 1, User: "ana"}}, Position: 1, Entries: h.commit(1, 1)})
		},
		"the topic starts after it": func(h *harness) { h.watch("ben", CompactFrames, api.Cursor{Namespace: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
				h.useShardedJournal(headReplyDelay)
				time.AfterFunc(headReplyDelay/2, func() {
					h.commitAfterRemoval("ana")
					reportRemoval(h)
				})
				sinks, _ := h.watchEach(t.Context(), "ana", api.Cursor{Namespace: 1})
				if h.advanceTime(time.Second); sinks[0] != nil {
					require.True(t, sinks[0].getState().isClosed)
					sinks[0].requireRange(t, 1, 0, 0)
				}
			})
		})
	}
}

func TestSharedReadFollowsTheConfirmationOfTheFilter(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.hub.feeds.Store(&map[int]*feed{}) // Nothing confirms the new feed's filter.
		time.AfterFunc(time.Millisecond, func() {
			h.commit(1, 3)
			h.hub.GetFeedFilter(0).ConfirmAdditions(t.Context())
		})
		sinks, _ := h.watchEach(t.Context(), "ana", api.Cursor{Namespace: 1})
		h.advanceTime(time.Second)
		sinks[0].requireRange(t, 1, 0, 3)
	})
}
