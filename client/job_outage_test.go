package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

func TestUnavailableClusterUsesUpTheRetryTimeoutOfAJob(t *testing.T) {
	t.Parallel()
	const retryTimeout = time.Second
	var requestCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			requestCount.Add(1)
			time.Sleep(retryTimeout)
		}
		fakegateway.WriteProblem(response, api.NewProblem(api.CodeUnavailable, "no quorum"))
	})
	sdk.retryTimeout = retryTimeout
	sdk.gateway.Load().isProxied.Store(true) // No probe can then end an attempt early.
	_, err := sdk.RunFsck(t.Context(), api.FsckRequest{})
	require.Error(t, err)
	require.LessOrEqual(t, requestCount.Load(), int32(2))
}
