package client

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

func TestRequestInAProxysBufferIsSentOnce(t *testing.T) {
	t.Parallel()
	const size, transferTime = 64 << 10, 2 * initialProxiedTimeout
	var commitCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/commits") {
			commitCount.Add(1)
		}
		byteCount, _ := io.Copy(io.Discard, request.Body)
		_ = wait.Sleep(request.Context(), transferTime*time.Duration(byteCount)/size) // The uplink. It fails for an abandoned request.
		acknowledgeCommit(response, 0)
	})
	sdk.gateway.Load().lacksChannel.Store(true)
	sdk.gateway.Load().isProxied.Store(true)
	_, err := sdk.Commit(t.Context(), 1, Commit{Blocks: []block.Block{block.New(make([]byte, size))}})
	require.NoError(t, err)
	require.EqualValues(t, 1, commitCount.Load())
}

func TestRequestAtAStalledGatewayIsRepeatedAlthoughItMayBeBuffered(t *testing.T) {
	t.Parallel()
	var commitCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if response.Header().Set("Server", "proxy"); strings.HasSuffix(request.URL.Path, "/commits") && commitCount.Add(1) == 1 {
			stallRequest(response, request)
		}
		acknowledgeCommit(response, 0)
	})
	sdk.gateway.Load().isProxied.Store(true)
	_, err := sdk.Commit(t.Context(), 1, Commit{Blocks: []block.Block{block.New(make([]byte, minProbedBodySize))}})
	require.NoError(t, err)
	require.Greater(t, commitCount.Load(), int32(1))
}

func TestDownloadWaitsLongerThanTheLastOneThatAProxyHeld(t *testing.T) {
	sdk := connectToHandlers(t, http.NotFound)
	newDownload := func() *exchange {
		download := &exchange{attempt: &attempt{client: sdk, call: &request{responseSize: batchSize}}}
		download.progress.elapsed.Store(int64(time.Since(processStart) - 5*time.Minute))
		return download
	}
	abandoned := newDownload()
	require.True(t, abandoned.newBufferAllowance().isExceeded(t.Context(), initialProxiedBulkTimeout))
	abandoned.recordDownloadDelay()
	require.False(t, newDownload().newBufferAllowance().isExceeded(t.Context(), initialProxiedBulkTimeout))
}
