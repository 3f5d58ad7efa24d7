package officecache

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/officecache/store"
)

// stalledGateways never completes a fetch.
type stalledGateways struct{ Gateways }

func (stalledGateways) FetchEncryptedBlocks(ctx context.Context, _ api.NamespaceID, _ string, _ api.EncryptedBlockQuery, _ func(io.Reader) error) error {
	<-ctx.Done()
	return ctx.Err()
}

func newStalledCache(t *testing.T) *Cache {
	blocks, err := store.Open(t.TempDir(), 1<<20, time.Now())
	require.NoError(t, err)
	c := &Cache{
		gateways: stalledGateways{}, store: blocks, buffers: semaphore.NewWeighted(maxBufferedBytes), logger: slog.New(slog.DiscardHandler),
		fetchContext: t.Context(), arrivals: map[block.Ref]*arrival{},
	}
	c.registerMetrics(prometheus.NewRegistry(), 1<<20)
	t.Cleanup(func() {
		c.fetches.Wait()
		assert.NoError(t, blocks.Close())
	})
	return c
}

func TestOneWaitingSessionHedgesAFetchAlsoAfterItsOwnerHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, refs := newStalledCache(t), block.List{block.New([]byte("content")).Ref}
		// isShared makes a read whose grant expires after 0.5 s.
		isShared := func(session string) bool {
			recorder := httptest.NewRecorder()
			granted := &grantedRequest{session: session, refs: refs, deadline: time.Now().Add(500 * time.Millisecond)}
			require.PanicsWithValue(t, http.ErrAbortHandler, func() {
				_ = c.serveRead(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.CacheReadPath, nil), granted)
			})
			return recorder.Header().Get(api.HeaderCacheShared) != ""
		}
		for range 10 {
			require.False(t, isShared("owner"))
			require.True(t, isShared("second"))
		}
		time.Sleep(hedgeLeaseDuration)
		for range 10 {
			require.False(t, isShared("second"))
			require.True(t, isShared("third"))
		}
	})
}

func TestPrefetchDoesNotRestartTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, stored := newStalledCache(t), block.New([]byte("content"))
		require.NoError(t, c.store.Put(stored.Ref, stored.Data, time.Now()))
		time.Sleep(time.Hour)
		require.NoError(t, c.servePrefetch(httptest.NewRecorder(), nil, &grantedRequest{refs: block.List{stored.Ref}, isPrefetch: true}))
		assert.Empty(t, c.arrivals)
		c.store.DeleteUnused(time.Now().Add(-time.Minute))
		blockCount, _ := c.store.GetUsage()
		assert.Zero(t, blockCount)
	})
}
