package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// It is the regression test of T100.
func TestProgressTimeoutStartsAfterTheLastSuspendedStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		monitored := &call{writer: httptest.NewRecorder(), request: httptest.NewRequest(http.MethodPut, "/", nil), startTime: time.Now()}
		monitored.watchdog.start(&Handler{checkStorage: func() error { return nil }}, monitored, cancel)
		defer monitored.watchdog.stop()
		monitored.watchdog.SuspendTimeout()
		monitored.watchdog.SuspendTimeout()
		for range 2 {
			time.Sleep(2 * progressTimeout)
			monitored.watchdog.ResumeTimeout()
		}
		time.Sleep(progressTimeout - time.Second)
		require.NoError(t, ctx.Err())
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, context.Cause(ctx), errNoProgress)
	})
}
