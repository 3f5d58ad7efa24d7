package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

func TestOneUntrustedGatewayEndsNoCallOrWatch(t *testing.T) {
	const failureCount = 4
	var requestCount atomic.Int32
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	restarting := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= failureCount {
			panic(http.ErrAbortHandler)
		}
		fakegateway.Wrap(writeNamespace).ServeHTTP(response, request)
	}))
	defer restarting.Close()
	connectClient := func(gateways ...string) *Client {
		sdk, err := New(Config{Token: "token", Gateways: gateways})
		require.NoError(t, err)
		t.Cleanup(sdk.Close)
		return sdk
	}
	_, err := connectClient(untrusted.URL, restarting.URL).GetNamespace(t.Context(), 1)
	require.NoError(t, err)

	requestCount.Store(-1000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reportCount, cursors := 0, []api.Cursor{{Namespace: 1}}
	handler := WatchHandler{OnConnectionChange: func(error) {
		if reportCount++; reportCount == 2*failureCount {
			cancel()
		}
	}}
	require.ErrorIs(t, connectClient(untrusted.URL, restarting.URL).Watch(ctx, cursors, handler), context.Canceled)
	require.True(t, isUntrusted(connectClient(untrusted.URL, untrusted.URL).Watch(t.Context(), cursors, handler)))
}
