package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

func TestCommitIsRetriedWhileAProxyInterruptsItsVerification(t *testing.T) {
	var attemptCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, _ *http.Request) {
		if attemptCount.Add(1) < 5 {
			response.WriteHeader(http.StatusGatewayTimeout)
			return
		}
		acknowledgeCommit(response, 1)
	})
	sdk.retryTimeout = time.Nanosecond
	_, err := sdk.Apply(t.Context(), 1, api.Operation{Op: api.OpPut, Path: "duplicate", Pages: make([]block.Hash, 2)})
	require.NoError(t, err)
}
