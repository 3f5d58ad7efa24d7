package fanout

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

// commitLargeEntry appends an entry of more than size bytes without publishing it.
func (h *harness) commitLargeEntry(namespace api.NamespaceID, size int) {
	h.update(func() {
		change := api.Change{Op: api.ChangeUpdate, FileState: api.FileState{FileID: 2, Path: strings.Repeat("a", size)}}
		encoded, err := wire.EncodeEntry(&api.JournalEntry{Seq: api.Seq(len(h.entries[namespace]) + 1), Changes: []api.Change{change}})
		require.NoError(h.t, err)
		h.entries[namespace] = append(h.entries[namespace], encoded)
	})
}

// slowSink takes one second for each send.
type slowSink struct{ *recordingSink }

func (s slowSink) Send(data []byte) error {
	s.setFrozen(true)
	time.AfterFunc(time.Second, func() { s.setFrozen(false) })
	return s.recordingSink.Send(data)
}

func (h *harness) watchSlowly(user string, encoding Encoding, cursors ...api.Cursor) *recordingSink {
	stream, err := h.hub.Open(h.t.Context(), Identity{User: user}, encoding, cursors)
	require.NoError(h.t, err)
	sink := &recordingSink{stream: stream}
	stream.Start(slowSink{sink})
	return sink
}

func TestLargeEntryIsSentInBoundedWritesThatNothingInterrupts(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		cursors := []api.Cursor{{Namespace: 1}, {Namespace: 2}}
		for _, cursor := range cursors {
			h.commit(cursor.Namespace, 1)
			h.commitLargeEntry(cursor.Namespace, 1<<20)
			h.commit(cursor.Namespace, 1)
		}
		compact, events := h.watchSlowly("ana", CompactFrames, cursors...), h.watchSlowly("ana", ServerSentEvents, cursors...)
		h.advanceTime(time.Minute)

		for _, data := range append(compact.getState().sends, events.getState().sends...) {
			require.Less(t, len(data), 3*maxWriteBytes)
		}
		seqsByNamespace := map[api.NamespaceID][]api.Seq{}
		for event := range strings.SplitSeq(string(bytes.Join(events.getState().sends, nil)), "\n\n") {
			if data, isEntries := strings.CutPrefix(event, "event: entries\ndata: "); isEntries {
				var decoded api.WatchEvent
				require.NoError(t, json.Unmarshal([]byte(data), &decoded))
				for _, entry := range decoded.Entries {
					seqsByNamespace[decoded.Namespace] = append(seqsByNamespace[decoded.Namespace], entry.Seq)
				}
			}
		}
		for _, cursor := range cursors {
			compact.requireRange(t, cursor.Namespace, 0, 3)
			require.Equal(t, []api.Seq{1, 2, 3}, seqsByNamespace[cursor.Namespace])
		}
	})
}

func TestStreamCatchesUpOnSeveralNamespacesAtOnce(t *testing.T) {
	runWithHarness(t, 1<<20, func(t *testing.T, h *harness) {
		h.pageReplyDelay = 100 * time.Millisecond
		cursors := make([]api.Cursor, 200)
		for index := range cursors {
			cursors[index].Namespace = api.NamespaceID(index + 1)
			h.commit(cursors[index].Namespace, 1)
		}
		sink := h.watch("ana", CompactFrames, cursors...)
		h.advanceTime(2 * time.Second)
		for _, cursor := range cursors {
			sink.requireRange(t, cursor.Namespace, 0, 1)
		}
	})
}
