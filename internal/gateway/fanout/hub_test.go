package fanout

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
)

func runWithHarness(t *testing.T, ringBytes int, test func(*testing.T, *harness)) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) { test(t, newHarness(t, ringBytes)) })
}

func TestIdleNamespaceIsFlushedImmediately(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		sink := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		h.publish(1, 1)
		synctest.Wait()
		sink.requireRange(t, 1, 0, 1)
		require.Zero(t, h.hub.GetStats().PageReadCount)
	})
}

func TestBusyNamespaceCoalescesWrites(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		var sink *recordingSink
		for range 500 {
			sink = h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		}
		for range 200 {
			h.publish(1, 1)
			time.Sleep(5 * time.Millisecond)
		}
		h.advanceTime(testCoalescingInterval)
		sink.requireRange(t, 1, 0, 200)
		require.LessOrEqual(t, len(sink.getState().sends), 8)
		require.Zero(t, h.hub.GetStats().PageReadCount)
	})
}

func TestServerSentEventsCarryEntriesAndHeartbeats(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.commit(1, 120)
		sink := h.watch("ana", ServerSentEvents, api.Cursor{Namespace: 1})
		h.publish(1, 2000)
		h.advanceTime(10 * time.Second)

		text := string(bytes.Join(sink.getState().sends, nil))
		require.True(t, strings.HasPrefix(text, "event: heartbeat\n"))
		require.GreaterOrEqual(t, strings.Count(text, "event: heartbeat\n"), 11)
		var seq api.Seq
		for event := range strings.SplitSeq(text, "\n\n") {
			if data, isEntries := strings.CutPrefix(event, "event: entries\ndata: "); isEntries {
				require.Less(t, len(data), 64<<10)
				var decoded api.WatchEvent
				require.NoError(t, json.Unmarshal([]byte(data), &decoded))
				for _, entry := range decoded.Entries {
					seq++
					require.Equal(t, seq, entry.Seq)
				}
			}
		}
		require.EqualValues(t, 2120, seq)
	})
}

func TestFrozenReaderCatchesUpFromJournalInBoundedWrites(t *testing.T) {
	runWithHarness(t, 256<<10, func(t *testing.T, h *harness) {
		frozen := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		frozen.setFrozen(true)
		h.publish(1, 10_000)
		h.advanceTime(time.Second)
		require.LessOrEqual(t, h.hub.GetStats().RingBytes, int64(256<<10))
		require.Zero(t, h.hub.GetStats().PageReadCount)

		frozen.setFrozen(false)
		synctest.Wait()
		frozen.requireRange(t, 1, 0, 10_000)
		for _, data := range frozen.getState().sends {
			require.Less(t, len(data), maxWriteBytes+1024)
		}
	})
}

func TestOpenRefusesFutureCursorAndNonMember(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.commit(1, 3)
		h.removed[shard.Removal{Namespace: 2, User: "ana"}] = true
		_, err := h.hub.Open(t.Context(), Identity{User: "ana"}, CompactFrames, []api.Cursor{{Namespace: 1, Seq: 4}})
		require.Equal(t, api.CodeFutureCursor, api.GetCode(err))
		_, err = h.hub.Open(t.Context(), Identity{User: "ana"}, CompactFrames, []api.Cursor{{Namespace: 1}, {Namespace: 2}})
		require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(err))
		require.Zero(t, h.hub.GetStats().StreamCount)
	})
}

func TestRemovedMemberReceivesNoLaterEntry(t *testing.T) {
	for name, batch := range map[string]shard.FeedBatch{
		"removal in the feed":        {Removals: []shard.Removal{{Namespace: 1, User: "ana"}}},
		"removal skipped by a reset": {IsReset: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
				removed := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
				member := h.watch("ben", CompactFrames, api.Cursor{Namespace: 1})
				h.update(func() { h.removed[shard.Removal{Namespace: 1, User: "ana"}] = true })
				batch.Entries = h.commit(1, 2)
				h.hub.Publish(0, &batch)
				h.advanceTime(time.Second)
				require.True(t, removed.getState().isClosed)
				removed.requireRange(t, 1, 0, 0)
				member.requireRange(t, 1, 0, 2)
			})
		})
	}
}

func TestCloseStreamsEndsOnlyMatchingDevices(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		revoked := h.watch("ana", ServerSentEvents, api.Cursor{Namespace: 1})
		other := h.watch("ben", ServerSentEvents, api.Cursor{Namespace: 1})
		isRevoked := func(identity Identity) bool { return identity.DeviceID == "ana-laptop" }
		h.hub.CloseStreams(isRevoked, api.NewProblem(api.CodeUnauthenticated, "revoked"))
		synctest.Wait()
		state := revoked.getState()
		require.True(t, state.isClosed)
		require.Regexp(t, `^event: error\n.*"unauthenticated"`, string(state.sends[len(state.sends)-1]))
		require.False(t, other.getState().isClosed)
	})
}

func TestUnconfirmedFeedEndsStreamsAndRefusesNewOnes(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		sink := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		time.Sleep(testFeedTimeout - feedCheckInterval)
		require.False(t, sink.getState().isClosed, "an election must not disconnect devices")
		time.Sleep(3 * feedCheckInterval)
		require.True(t, sink.getState().isClosed)
		_, err := h.hub.Open(t.Context(), Identity{User: "ana"}, CompactFrames, []api.Cursor{{Namespace: 1}})
		require.Equal(t, api.CodeUnavailable, api.GetCode(err))
	})
}

func TestStreamsEndEarlyOnlyIfEveryFeedIsUnconfirmed(t *testing.T) {
	for _, isOtherFeedConfirmed := range []bool{false, true} {
		runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
			h.setShardCount(2)
			h.hub.Publish(0, &shard.FeedBatch{IsConfirmed: true})
			sink := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
			time.Sleep(testFeedTimeout/2 - feedCheckInterval)
			h.hub.Publish(1, &shard.FeedBatch{IsConfirmed: isOtherFeedConfirmed})
			time.Sleep(3 * feedCheckInterval)
			require.Equal(t, !isOtherFeedConfirmed, sink.getState().isClosed)
		})
	}
}

func TestStreamsOutlastAShortOutageOfEveryShardAtEveryGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newConfiguredHarness(t, Config{RingBytes: 1 << 20, IsOutageShared: func() bool { return true }})
		h.setShardCount(2)
		sink := h.watch("ana", ChannelFrames, api.Cursor{Namespace: 1})
		time.Sleep(testFeedTimeout - feedCheckInterval)
		require.False(t, sink.getState().isClosed)
		time.Sleep(3 * feedCheckInterval)
		require.Equal(t, errStaleFeed, sink.stream.GetCloseReason())
	})
}

func TestFailedSinkReleasesStreamAndTopic(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		sink := h.watch("ana", CompactFrames, api.Cursor{Namespace: 1})
		sink.update(func(state *sinkState) { state.sendError = io.ErrClosedPipe })
		h.publish(1, 10)
		h.advanceTime(3 * expiryInterval)
		require.Zero(t, h.hub.GetStats().StreamCount)
		require.Zero(t, h.hub.GetStats().RingBytes)
		require.Empty(t, h.hub.getFeeds()[0].listTopics())
	})
}

func TestRandomSchedulesDeliverEveryEntryInOrder(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runWithHarness(t, 1<<random.IntN(20), func(t *testing.T, h *harness) { runRandomSchedule(t, h, random) })
		})
	}
}

func runRandomSchedule(t *testing.T, h *harness, random *rand.Rand) {
	const namespaceCount = 3
	var sinks []*recordingSink
	cursorsBySink := map[*recordingSink][]api.Cursor{}
	for range 100 {
		namespace := api.NamespaceID(random.IntN(namespaceCount))
		switch action := random.IntN(10); {
		case action == 0 || len(sinks) == 0:
			var cursors []api.Cursor
			for watched := range namespace + 1 {
				cursors = append(cursors, api.Cursor{Namespace: watched, Seq: api.Seq(random.IntN(len(h.entries[watched]) + 1))})
			}
			sinks = append(sinks, h.watch("ana", CompactFrames, cursors...))
			cursorsBySink[sinks[len(sinks)-1]] = cursors
		case action == 1:
			sinks[random.IntN(len(sinks))].setFrozen(random.IntN(2) == 0)
		case action == 2:
			skipped := h.commit(namespace, 80)
			h.hub.Publish(0, &shard.FeedBatch{IsReset: true, Entries: skipped[random.IntN(len(skipped)+1):]})
		case action == 3:
			h.update(func() { h.isUnavailable = random.IntN(2) == 0 })
			h.advanceTime(time.Millisecond << random.IntN(15))
			h.update(func() { h.isUnavailable = false })
		default:
			h.publish(namespace, 1+random.IntN(20))
		}
	}
	for _, sink := range sinks {
		sink.setFrozen(false)
	}
	h.advanceTime(time.Second)
	for sink, cursors := range cursorsBySink {
		for _, cursor := range cursors {
			sink.requireRange(t, cursor.Namespace, int(cursor.Seq), len(h.entries[cursor.Namespace]))
		}
	}
}

func TestReconnectingDevicesShareJournalReads(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.commit(1, 5)
		var sinks []*recordingSink
		for range 100 {
			sinks = append(sinks, h.watch("ana", CompactFrames, api.Cursor{Namespace: 1, Seq: 2}))
		}
		h.publish(1, 3)
		h.advanceTime(time.Second)
		for _, sink := range sinks {
			sink.requireRange(t, 1, 2, 8)
		}
		require.EqualValues(t, 1, h.hub.GetStats().PageReadCount)
	})
}
