package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

// It is the regression test of X124.
func TestRequestWaitsForTheAccountLeaseOnlyWhileAShardMayRenewIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isIsolated atomic.Bool
		handler := &Handler{accounts: accounts.NewClient(new(node.Runtime), nil, nil, nil), checkStorage: func() error { return nil }, isIsolatedFromAllShards: isIsolated.Load}
		ctx, cancel := context.WithCancelCause(t.Context())
		monitored := &call{handler: handler, writer: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodGet, "/", nil), startTime: time.Now()}
		monitored.watchdog.start(handler, monitored, cancel)
		defer monitored.watchdog.stop()
		const isolationDelay = 3 * time.Second
		time.AfterFunc(isolationDelay, func() { isIsolated.Store(true) })

		require.Equal(t, accounts.ErrAccountLeaseExpired, convertError(ctx, monitored.updateAccounts(ctx)))
		require.WithinRange(t, time.Now(), monitored.startTime.Add(isolationDelay), monitored.startTime.Add(isolationDelay+WatchdogInterval))
	})
}
