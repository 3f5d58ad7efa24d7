package httpstream

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// emptyJournal has one shard, whose namespaces have no entries.
type emptyJournal struct{ fanout.Journal }

func (emptyJournal) GetShard(api.NamespaceID) int { return 0 }

func (emptyJournal) ReadHead(context.Context, string, api.NamespaceID) (shard.Head, error) {
	return shard.Head{}, nil
}

type slowlyFlushedResponse struct{ *httptest.ResponseRecorder }

func (slowlyFlushedResponse) Flush() { time.Sleep(100 * time.Millisecond) }

func TestErrorEventFollowsAWriteInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := fanout.NewHub(t.Context(), fanout.Config{Journal: emptyJournal{}, FeedTimeout: time.Minute})
		go hub.GetFeedFilter(0).ConfirmAdditions(t.Context())
		go hub.Run()
		stream, err := hub.Open(t.Context(), fanout.Identity{User: "ana"}, fanout.ServerSentEvents, []api.Cursor{{Namespace: 1}})
		require.NoError(t, err)

		response := slowlyFlushedResponse{httptest.NewRecorder()}
		time.AfterFunc(time.Millisecond, func() { stream.Close(api.NewProblem(api.CodeUnauthenticated, "revoked")) })
		runHandlerSink(t.Context(), response, stream)
		require.Contains(t, response.Body.String(), "event: error")
	})
}
