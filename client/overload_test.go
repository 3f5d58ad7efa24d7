package client

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestCallLeavesAGatewayThatStaysAtItsRequestLimit(t *testing.T) {
	refuseRequest := func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusTooManyRequests)
		_ = json.NewEncoder(response).Encode(api.NewProblem(api.CodeOverloaded, "too many requests")) // The client may have left.
	}
	sdk := connectToHandlers(t, refuseRequest, writeNamespace)
	_, err := sdk.GetNamespace(t.Context(), 1)
	require.NoError(t, err)
}
