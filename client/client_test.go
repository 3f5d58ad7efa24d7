package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

// connectToHandlers returns a client that prefers the first of the fake gateways.
func connectToHandlers(t *testing.T, handlers ...http.HandlerFunc) *Client {
	config := Config{Token: "token"}
	for _, handler := range handlers {
		server := httptest.NewServer(fakegateway.Wrap(handler))
		t.Cleanup(server.Close)
		config.Gateways = append(config.Gateways, server.URL)
	}
	sdk, err := New(config)
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	orderGateways(t, sdk, config.Gateways)
	return sdk
}

// orderGateways makes sdk start at the first of gatewayURLs and fail over in their order.
func orderGateways(t *testing.T, sdk *Client, gatewayURLs []string) {
	baseURLs := make([]*url.URL, len(gatewayURLs))
	for index, text := range gatewayURLs {
		var err error
		baseURLs[index], err = parseGatewayURL(text)
		require.NoError(t, err)
	}
	sdk.baseURLs.Store(&baseURLs)
	sdk.gateway.Store(sdk.newGateway(baseURLs[0]))
}

// acknowledgeCommit answers a commit of operationCount operations.
func acknowledgeCommit(response http.ResponseWriter, operationCount int) {
	_ = json.NewEncoder(response).Encode(api.CommitResult{Seq: 5, Files: make([]api.FileResult, operationCount)}) // The client may have left.
}

func writeNamespace(response http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(response).Encode(api.Namespace{ID: 1}) // The client may have left.
}

func stallRequest(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func TestCommitLeavesAStalledGatewayWithTheSameKey(t *testing.T) {
	keys := make(chan string, 100)
	recordKey := func(request *http.Request) {
		if request.Method == http.MethodPost {
			keys <- request.Header.Get(api.HeaderIdempotencyKey)
		}
	}
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		recordKey(request)
		stallRequest(response, request)
	}, func(response http.ResponseWriter, request *http.Request) {
		recordKey(request)
		acknowledgeCommit(response, 1)
	})
	result, err := sdk.Apply(t.Context(), 1, api.Operation{Op: api.OpMkdir, Path: "a"})
	require.NoError(t, err)
	require.EqualValues(t, 5, result.Seq)
	firstKey := <-keys
	require.NotEmpty(t, firstKey)
	require.Equal(t, firstKey, <-keys)
}

func TestClientKeepsOneGatewayOnceAllHaveRefused(t *testing.T) {
	sdk := connectToHandlers(t, http.NotFound, http.NotFound, http.NotFound)
	refusal, visited := api.NewProblem(api.CodeUnavailable, "no quorum"), map[*gateway]bool{}
	for range 10 {
		visited[sdk.gateway.Load()] = true
		sdk.avoidGateway(sdk.gateway.Load(), refusal)
	}
	require.Len(t, visited, 1+switchBurst)
	held := sdk.gateway.Load()
	sdk.avoidGateway(held, io.EOF)
	require.NotSame(t, held, sdk.gateway.Load())
}

func TestFailoverSkipsTheGatewayThatJustWentSilent(t *testing.T) {
	sdk := connectToHandlers(t, http.NotFound, http.NotFound, http.NotFound)
	silent, ended := sdk.gateway.Load(), &channel{}
	ended.received.record()
	ended.isRetired.Store(true)
	silent.channel.Store(ended)
	sdk.lastFailedGateway.Store(silent)
	sdk.gateway.Store(sdk.newSuccessor(silent))
	for range 6 {
		sdk.avoidGateway(sdk.gateway.Load(), io.EOF)
		require.NotEqual(t, silent.baseURL, sdk.gateway.Load().baseURL)
	}
}

func TestRefusalIsNotRetried(t *testing.T) {
	var commitCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		problem := api.NewProblem(api.CodeUnavailable, "no quorum")
		if request.Method == http.MethodPost && commitCount.Add(1) > 2 {
			problem = api.NewProblem(api.CodeConflict, "stale base")
		}
		response.WriteHeader(problem.Status)
		assert.NoError(t, json.NewEncoder(response).Encode(problem))
	})
	_, err := sdk.Apply(t.Context(), 1)
	require.Equal(t, api.CodeConflict, api.GetCode(err))
	require.EqualValues(t, 3, commitCount.Load())
}

func TestOverloadAfterAnUnknownOutcomeIsNotReportedAsARefusal(t *testing.T) {
	var commitCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		problem := api.NewProblem(api.CodeUnavailable, "no quorum")
		if request.Method == http.MethodPost && commitCount.Add(1) > 1 {
			problem = api.NewProblem(api.CodeOverloaded, "queue is full")
			response.Header().Set("Retry-After", "3600")
		}
		response.WriteHeader(problem.Status)
		assert.NoError(t, json.NewEncoder(response).Encode(problem))
	})
	_, err := sdk.Apply(t.Context(), 1)
	require.Equal(t, api.CodeUnavailable, api.GetCode(err))
	require.EqualValues(t, 2, commitCount.Load())
}

func TestOverloadAfterALostResponseOnAReusedConnectionIsNotReportedAsARefusal(t *testing.T) {
	var commitCount atomic.Int32
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			writeNamespace(response, request)
			return
		}
		if commitCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		response.Header().Set("Retry-After", "3600")
		response.WriteHeader(http.StatusTooManyRequests)
		assert.NoError(t, json.NewEncoder(response).Encode(api.NewProblem(api.CodeOverloaded, "queue is full")))
	})
	_, err := sdk.GetNamespace(t.Context(), 1)
	require.NoError(t, err)
	_, err = sdk.Apply(t.Context(), 1)
	require.Equal(t, api.CodeUnavailable, api.GetCode(err))
}

func TestFetchResumesAfterACorruptBlock(t *testing.T) {
	blocks := []block.Block{block.New([]byte("a")), block.New([]byte("b")), block.New([]byte("c"))}
	sdk := connectToHandlers(t, func(response http.ResponseWriter, request *http.Request) {
		var query api.BlockQuery
		if json.NewDecoder(request.Body).Decode(&query) != nil {
			return
		}
		remaining := blocks[len(blocks)-len(query.Blocks):]
		for _, frame := range remaining {
			_, _ = response.Write(append(frame.AppendPacked(nil), remaining[0].Data...))
		}
	})
	var content []byte
	require.NoError(t, sdk.FetchBlocks(t.Context(), 1, block.List{blocks[0].Ref, blocks[1].Ref, blocks[2].Ref}, func(_ int, data []byte) error {
		content = append(content, data...)
		return nil
	}))
	require.Equal(t, "abc", string(content))
}

// newWatchHandler returns a gateway that sends the entry at increment after the cursor, and then nothing.
func newWatchHandler(t *testing.T, increment api.Seq) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/watch" {
			if !strings.HasSuffix(request.URL.Path, "/journal") {
				writeNamespace(response, request)
			}
			return
		}
		cursor, err := api.ParseCursor(request.URL.Query().Get("cursor"))
		assert.NoError(t, err)
		_, _ = response.Write(wire.EntryFrame{Namespace: cursor.Namespace, Seq: cursor.Seq + increment, Encoded: make([]byte, 300<<10)}.AppendTo(nil))
		_ = http.NewResponseController(response).Flush()
		stallRequest(response, request)
	}
}

func TestWatchContinuesFromItsCursorAfterSilence(t *testing.T) {
	sdk := connectToHandlers(t, newWatchHandler(t, 1), newWatchHandler(t, 1))
	var seqs []api.Seq
	errComplete := errors.New("complete")
	err := sdk.Watch(t.Context(), []api.Cursor{{Namespace: 1, Seq: 4}}, WatchHandler{OnFrames: func(frames []wire.EntryFrame) error {
		if seqs = append(seqs, frames[0].Seq); len(seqs) == 2 {
			return errComplete
		}
		return nil
	}})
	require.ErrorIs(t, err, errComplete)
	require.Equal(t, []api.Seq{5, 6}, seqs)
}

func TestWatchRefusesAGap(t *testing.T) {
	sdk := connectToHandlers(t, newWatchHandler(t, 2))
	require.ErrorIs(t, sdk.Watch(context.Background(), []api.Cursor{{Namespace: 1}}, WatchHandler{}), ErrOutOfOrder)
}

func TestTokenIsNeverSentInPlaintextBeyondLoopback(t *testing.T) {
	_, err := New(Config{Gateways: []string{"http://drive.example"}})
	require.ErrorContains(t, err, "unencrypted")
}
