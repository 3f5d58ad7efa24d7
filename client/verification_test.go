package client

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

func TestCommitThroughAProxyWaitsForTheVerificationOfItsBlocks(t *testing.T) {
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Server", "proxy")
		if request.Method == http.MethodPost {
			_, _ = io.Copy(io.Discard, request.Body)
			_ = wait.Sleep(request.Context(), 2*initialProxiedTimeout+time.Second) // It fails for an abandoned attempt.
			acknowledgeCommit(response, 1)
			return
		}
		writeNamespace(response, request)
	})
	_, err := sdk.GetNamespace(t.Context(), 1)
	require.NoError(t, err)
	sdk.retryTimeout = 2 * initialProxiedTimeout
	_, err = sdk.Apply(t.Context(), 1, api.Operation{Op: api.OpPut, Path: "duplicate", Pages: make([]block.Hash, 2)})
	require.NoError(t, err)
}
