package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
)

func TestUploadThatOutlastsTheRetryTimeoutFailsOver(t *testing.T) {
	const retryTimeout = time.Second
	var attemptCount atomic.Int32
	restartTwice := func(response http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Method != http.MethodPost {
			return
		}
		switch attemptCount.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			time.Sleep(2 * retryTimeout)
			panic(http.ErrAbortHandler)
		}
		acknowledgeCommit(response, 0)
	}
	sdk := connectToHandlers(t, restartTwice, restartTwice)
	sdk.retryTimeout = retryTimeout
	_, err := sdk.Commit(t.Context(), 1, Commit{Blocks: []block.Block{block.New(make([]byte, 1<<20))}})
	require.NoError(t, err)
}

func TestCallInAWatchHandlerLeavesASilentGateway(t *testing.T) {
	sendEntry := newWatchHandler(t, 1)
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/watch" {
			sendEntry(response, request)
		}
		stallRequest(response, request)
	}, sendEntry)
	errComplete := errors.New("complete")
	err := sdk.Watch(t.Context(), []api.Cursor{{Namespace: 1}}, WatchHandler{OnFrames: func([]wire.EntryFrame) error {
		ctx, cancel := context.WithTimeout(t.Context(), progressTimeout*3/4)
		defer cancel()
		_, err := sdk.GetNamespace(ctx, 1)
		assert.NoError(t, err)
		return errComplete
	}})
	require.ErrorIs(t, err, errComplete)
}

func TestSlowRequestStaysAtAGatewayThatRefusesAnotherWith429(t *testing.T) {
	hasStarted, hasRefused, probes := make(chan struct{}), atomic.Bool{}, make(chan struct{}, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Connection", "close") // Each probe must dial.
		switch {
		case request.Method == http.MethodPost:
			_, _ = io.Copy(io.Discard, request.Body)
			close(hasStarted)
			select {
			case <-probes:
				acknowledgeCommit(response, 0)
			case <-request.Context().Done():
			}
		case request.URL.Path != "/v1/me":
			response.Header().Set("Retry-After", "10")
			response.WriteHeader(http.StatusTooManyRequests)
			_ = json.NewEncoder(response).Encode(api.NewProblem(api.CodeOverloaded, "queue is full"))
			hasRefused.Store(true)
		case hasRefused.Load():
			probes <- struct{}{}
		}
	}, http.NotFound)
	go func() {
		<-hasStarted
		_, _ = sdk.GetNamespace(ctx, 1)
	}()
	_, err := sdk.Apply(ctx, 1)
	require.NoError(t, err)
}
