package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestWaitForAJobDoesNotUseUpTheRetryTimeout(t *testing.T) {
	t.Parallel()
	const retryTimeout = 2 * time.Second
	var requestCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			if count := requestCount.Add(1); count <= 2 {
				time.Sleep(time.Duration(count-1) * retryTimeout)
				response.WriteHeader(http.StatusGatewayTimeout)
			}
		}
		_, _ = response.Write([]byte(`{"checked_blocks": 7}`))
	})
	sdk.retryTimeout = retryTimeout
	report, err := sdk.RunFsck(t.Context(), api.FsckRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 7, report.CheckedBlocks)
}
