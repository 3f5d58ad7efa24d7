package client

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestInterimResponseIsNotAnAcknowledgement(t *testing.T) {
	sdk := connectToHandlers(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusContinue)
		response.WriteHeader(http.StatusEarlyHints)
		response.WriteHeader(http.StatusPreconditionFailed)
		assert.NoError(t, json.NewEncoder(response).Encode(api.NewProblem(api.CodeConflict, "stale base")))
	})
	_, err := sdk.Apply(t.Context(), 1)
	require.Equal(t, api.CodeConflict, api.GetCode(err))
}

func TestRequestTimeoutOfAProxyIsRetried(t *testing.T) {
	var commitCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && commitCount.Add(1) == 1 {
			response.Header().Set("Connection", "close")
			response.WriteHeader(http.StatusRequestTimeout)
			return
		}
		assert.NoError(t, json.NewEncoder(response).Encode(api.CommitResult{Seq: 5}))
	})
	result, err := sdk.Apply(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 5, result.Seq)
}
