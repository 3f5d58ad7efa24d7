package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestUnrecordedRefusalOfARetryIsNotDefinite(t *testing.T) {
	for _, testCase := range []struct {
		codes            []api.Code
		isOutcomeUnknown bool
	}{
		{[]api.Code{api.CodeUnavailable, api.CodeForbidden}, true},
		{[]api.Code{api.CodeUnavailable, api.CodeQuotaExceeded}, true},
		{[]api.Code{api.CodeUnavailable, api.CodeConflict}, false},
		{[]api.Code{api.CodeOverloaded, api.CodeForbidden}, false},
		{[]api.Code{api.CodeForbidden}, false},
	} {
		var attemptCount atomic.Int32
		sdk := connectToHandlers(t, func(response http.ResponseWriter, _ *http.Request) {
			problem := api.NewProblem(testCase.codes[attemptCount.Add(1)-1], "refused")
			response.WriteHeader(problem.Status)
			_ = json.NewEncoder(response).Encode(problem) // The client may have left.
		})
		_, err := sdk.Apply(t.Context(), 1, api.Operation{Op: api.OpMkdir, Path: "cuts"})
		require.Equal(t, testCase.codes[len(testCase.codes)-1], api.GetCode(err))
		require.Equal(t, testCase.isOutcomeUnknown, errors.Is(err, ErrOutcomeUnknown), "%v", testCase.codes)
	}
}
