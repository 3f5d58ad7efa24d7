package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestWaitsForTheStartUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started := make(chan struct{})
		time.AfterFunc(startWaitTimeout*3/2, func() { close(started) })
		handler := delayUntilStarted(started, http.NotFoundHandler())
		for _, expectedStatus := range []int{http.StatusServiceUnavailable, http.StatusNotFound} {
			response := httptest.NewRecorder()
			handler(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			require.Equal(t, expectedStatus, response.Code)
		}
	})
}

func TestStartingGatewayTellsAnOperatorHowToReachTheMetadataNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := httptest.NewRecorder()
		delayUntilStarted(nil, http.NotFoundHandler())(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/cluster/force-recover", nil))
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Contains(t, response.Body.String(), "--seeds")
	})
}
