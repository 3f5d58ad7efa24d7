package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
)

func TestWatchProbesUnreachableGatewaysConcurrently(t *testing.T) {
	const lastIndex = 4
	for name, firstUnreachableIndex := range map[string]int{"after a silent stream": 1, "without a connection": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			handlers := []http.HandlerFunc{newWatchHandler(t, 1), stallRequest, stallRequest, stallRequest, newWatchHandler(t, 1)}
			sdk := connectToHandlers(t, handlers...)
			sdk.successors = []int{1, 2, 3, 4, 0}
			var pendingDialCount, maxPendingDialCount atomic.Int32
			sdk.dialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				for _, unreachable := range sdk.baseURLs[firstUnreachableIndex:lastIndex] {
					if address == unreachable.Host {
						maxPendingDialCount.Store(max(maxPendingDialCount.Load(), pendingDialCount.Add(1)))
						defer pendingDialCount.Add(-1)
						<-ctx.Done()
						return nil, ctx.Err()
					}
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			errComplete := errors.New("complete")
			err := sdk.Watch(t.Context(), []api.Cursor{{Namespace: 1}}, WatchHandler{OnFrames: func([]wire.EntryFrame) error {
				if sdk.gateway.Load().index == lastIndex {
					return errComplete
				}
				return nil
			}})
			require.ErrorIs(t, err, errComplete)
			require.Greater(t, maxPendingDialCount.Load(), int32(1))
		})
	}
}

func TestWatchStartsNoAttemptAfterAnEarlierOneHasConnected(t *testing.T) {
	sdk := connectToHandlers(t, stallRequest, stallRequest, stallRequest)
	search := streamSearch{
		client: sdk, hedgeDelay: time.Hour, inUse: sdk.gateway.Load(),
		call: &request{method: http.MethodGet}, pending: map[int]*streamAttempt{}, results: make(chan *streamAttempt, 1),
	}
	for index := range 2 {
		search.latest = &streamAttempt{attempt: attempt{gateway: sdk.newGateway(index)}, startTime: time.Now()}
		search.pending[index] = search.latest
	}
	search.pending[0].gateway.hasConnected.Store(true)
	search.startDueAttempt(t.Context(), 0)
	require.Len(t, search.pending, 2)
}

func TestHandshakeWaitsUntilTheEarlierAttemptEndsOrIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search, start := streamSearch{handshakeSlot: make(chan struct{}, 1)}, time.Now()
		failing, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		search.holdHandshakeSlot(failing, start.Add(time.Hour))
		require.Zero(t, time.Since(start))
		search.holdHandshakeSlot(t.Context(), start.Add(time.Minute))
		require.Equal(t, time.Second, time.Since(start))
		search.holdHandshakeSlot(t.Context(), start.Add(time.Hour))
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestWatchKeepsASlowAttemptWhileItTriesTheNextGateway(t *testing.T) {
	hedged, errComplete := make(chan struct{}), errors.New("complete")
	var requestCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		<-hedged
		newWatchHandler(t, 1)(response, request)
	}, func(response http.ResponseWriter, request *http.Request) {
		close(hedged)
		stallRequest(response, request)
	})
	err := sdk.Watch(t.Context(), []api.Cursor{{Namespace: 1}}, WatchHandler{OnFrames: func([]wire.EntryFrame) error { return errComplete }})
	require.ErrorIs(t, err, errComplete)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestProbeDialsDuringTheSpacingAfterASlowHandshake(t *testing.T) {
	sdk := connectToHandlers(t, func(http.ResponseWriter, *http.Request) {})
	target := sdk.gateway.Load()
	busy, err := target.pool.acquire(t.Context(), false, false)
	require.NoError(t, err)
	defer target.pool.release(busy)
	target.pool.mutex.Lock()
	target.pool.policy.spacing = time.Hour
	target.pool.mutex.Unlock()
	require.NoError(t, target.sendProbe(10*time.Second))
}
