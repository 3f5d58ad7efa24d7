package client

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func TestPendingDialIsHedgedAndNotAbandoned(t *testing.T) {
	for name, winnerIndex := range map[string]int32{"first dial completes": 1, "second dial completes": 2} {
		t.Run(name, func(t *testing.T) {
			handleCommit := func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodPost {
					http.NotFound(response, request)
					return
				}
				assert.NoError(t, json.NewEncoder(response).Encode(api.CommitResult{Seq: 5}))
			}
			sdk := connectToHandlers(t, handleCommit, handleCommit)
			var dialCount atomic.Int32
			var winnerAddress atomic.Value
			addresses, hedgeStarted := make(chan string, 2), make(chan struct{})
			sdk.dialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				index := dialCount.Add(1)
				if index > 2 {
					assert.Equal(t, winnerAddress.Load(), address, "a request must use the gateway that responded")
					return new(net.Dialer).DialContext(ctx, network, address)
				}
				if addresses <- address; index == 2 {
					close(hedgeStarted)
				}
				if index != winnerIndex {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				select {
				case <-hedgeStarted:
					winnerAddress.Store(address)
					return new(net.Dialer).DialContext(ctx, network, address)
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			// The timeout is below upgradeTimeout, so a retry after a timed-out dial cannot pass the test.
			ctx, cancel := context.WithTimeout(t.Context(), upgradeTimeout-time.Second)
			defer cancel()
			result, err := sdk.Apply(ctx, 1)
			require.NoError(t, err)
			require.EqualValues(t, 5, result.Seq)
			require.NotEqual(t, <-addresses, <-addresses)
		})
	}
}

func TestAdvisoryMovesAreIgnoredAfterOneThatEndedAtTheSameURL(t *testing.T) {
	advisory := devicewire.GoAway{URL: "https://faster.example"}
	for gatewayCount, expected := range map[int]bool{1: true, 2: false} {
		sdk := connectToHandlers(t, slices.Repeat([]http.HandlerFunc{http.NotFound}, gatewayCount)...)
		previous := sdk.gateway.Load()
		replaced := &channel{gateway: previous, err: net.ErrClosed} // It has no connection to close.
		replaced.goAway.Store(&advisory)
		previous.channel.Store(replaced)
		require.False(t, sdk.ignoresGoAway(advisory))

		search := channelSearch{client: sdk, replaced: replaced}
		search.adoptGateway(&upgradeAttempt{gateway: sdk.newReplacement(previous, &advisory)})
		require.Equal(t, expected, sdk.ignoresGoAway(advisory), "%d gateways", gatewayCount)
		require.False(t, sdk.ignoresGoAway(devicewire.GoAway{}), "the gateway is draining")
		require.False(t, sdk.ignoresGoAway(devicewire.GoAway{IsUrgent: true, URL: advisory.URL}))
		sdk.returnTime.Store(new(time.Now().Add(-returnBackoff)))
		require.False(t, sdk.ignoresGoAway(advisory))
	}
}

func TestHedgeDelayDoublesWhileSeveralAttemptsArePending(t *testing.T) {
	// The age exceeds the allowance for maxSchedulingLag.
	attempt := &upgradeAttempt{startTime: time.Now().Add(-upgradeTimeout)}
	for pendingCount, expected := range map[int]bool{1: true, 3: true, 12: false} {
		search := channelSearch{pending: slices.Repeat([]*upgradeAttempt{attempt}, pendingCount)}
		assert.Equal(t, expected, search.isHedgeDue(), "%d pending attempts", pendingCount)
	}
}
