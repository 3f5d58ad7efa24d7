package client

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

func TestWatcherSkipsNoEntryWhenItRunsAgainAfterAHandlerError(t *testing.T) {
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		var frames []byte
		for _, text := range request.URL.Query()["cursor"] {
			cursor, err := api.ParseCursor(text)
			assert.NoError(t, err)
			frames = wire.EntryFrame{Namespace: cursor.Namespace, Seq: cursor.Seq + 1, Encoded: encodeEntry(t, cursor.Seq+1)}.AppendTo(frames)
		}
		_, _ = response.Write(frames)
	})
	errStop, lastSeqs := errors.New("stop"), map[api.NamespaceID]api.Seq{}
	watcher := sdk.NewWatcher(WatchHandler{OnEntries: func(event api.WatchEvent) error {
		lastSeqs[event.Namespace]++
		require.Equal(t, lastSeqs[event.Namespace], event.Entries[0].Seq)
		return errStop
	}})
	watcher.Add(api.Cursor{Namespace: 1})
	watcher.Add(api.Cursor{Namespace: 2})
	require.ErrorIs(t, watcher.Run(t.Context()), errStop)
	for namespace := range lastSeqs {
		watcher.Remove(namespace)
	}
	require.ErrorIs(t, watcher.Run(t.Context()), errStop)
	require.Len(t, lastSeqs, 2)
}

func encodeEntry(t *testing.T, seq api.Seq) []byte {
	encoded, err := (&wire.JournalEntry{Seq: uint64(seq)}).MarshalVT()
	assert.NoError(t, err)
	return encoded
}
