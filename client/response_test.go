package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

// foreignResponse is an answer that no gateway has sent. An empty contentType is the one that the request expects.
type foreignResponse struct {
	status            int
	contentType, body string
	header            http.Header
	// hasGatewayShape is set if only the request ID can reveal the origin.
	hasGatewayShape bool
}

func listForeignResponses() map[string]foreignResponse {
	const problem = `{"status":404,"title":"Not Found","code":"not_found","detail":"no route"}`
	responses := map[string]foreignResponse{
		"captive portal":   {status: 200, contentType: "text/html", body: "<html>Accept the terms</html>"},
		"empty":            {status: 200, contentType: "text/plain"},
		"empty JSON":       {status: 200, contentType: api.MediaTypeJSON},
		"null":             {status: 200, contentType: api.MediaTypeJSON, body: "null"},
		"empty object":     {status: 200, contentType: api.MediaTypeJSON, body: "{}"},
		"array":            {status: 200, contentType: api.MediaTypeJSON, body: "[]"},
		"foreign object":   {status: 200, contentType: api.MediaTypeJSON, body: `{"message":"ok","data":{"seq":1}}`},
		"truncated object": {status: 200, contentType: api.MediaTypeJSON, body: `{"seq":1,"files":[`},
		"foreign error":    {status: 403, contentType: api.MediaTypeJSON, body: `{"status":403,"code":"forbidden"}`},
		"foreign problem":  {status: 404, contentType: api.MediaTypeProblem, body: `{"status":404,"title":"Not Found"}`},
		"changed status":   {status: 400, contentType: api.MediaTypeProblem, body: problem},
		"no content":       {status: 204, hasGatewayShape: true},
		"exact problem":    {status: 404, contentType: api.MediaTypeProblem, body: problem, hasGatewayShape: true},
		"cached":           {status: 200, body: `{"seq":1}`, header: http.Header{api.HeaderRequestID: {"earlier"}}},
		"cached problem":   {status: 404, contentType: api.MediaTypeProblem, body: problem, header: http.Header{api.HeaderRequestID: {"earlier"}}},
	}
	for _, status := range []int{201, 202, 206, 301, 302, 304, 307, 400, 401, 403, 404, 405, 407, 408, 409, 410, 412, 413, 422, 423, 429, 451, 500, 502, 507, 511} {
		responses[fmt.Sprint(status)] = foreignResponse{status: status, contentType: "text/html", body: "<p>Blocked</p>", header: http.Header{"Location": {"/portal"}}}
	}
	return responses
}

func (f foreignResponse) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	for name, values := range f.header {
		response.Header()[name] = values
	}
	if f.contentType != "" {
		response.Header().Set("Content-Type", f.contentType)
	} else if accept := request.Header.Get("Accept"); accept != "" {
		response.Header().Set("Content-Type", accept)
	} else {
		response.Header().Set("Content-Type", api.MediaTypeJSON)
	}
	response.WriteHeader(f.status)
	_, _ = io.WriteString(response, f.body)
}

// answerChallenge returns a handler that answers challenges as a gateway does, and passes other requests to next.
func answerChallenge(echoes bool, next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/v1/challenge/") && request.URL.Path != devicewire.Path {
			next.ServeHTTP(response, request)
			return
		}
		if echoes {
			response.Header().Set(api.HeaderRequestID, request.Header.Get(api.HeaderRequestID))
			response.Header().Set(api.HeaderAllGatewaysEcho, "true")
		}
		fakegateway.WriteProblem(response, api.NewProblem(api.CodeNotFound, "no endpoint has the path %q", request.URL.Path))
	}
}

// connectWithoutRetries returns a client that makes one attempt for each request.
func connectWithoutRetries(t *testing.T, handler http.Handler) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	sdk, err := New(Config{Gateways: []string{server.URL}, Token: "token", RetryTimeout: time.Nanosecond, Chunking: block.Chunking{Chunker: block.Fixed, BlockSize: 64 << 10}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	sdk.switchLimiter.SetLimit(1e9)
	return sdk
}

// callEveryMethod yields the name and the error of each method of sdk that takes a context, apart from Watch.
func callEveryMethod(ctx context.Context, sdk *Client) iter.Seq2[string, error] {
	content := block.New([]byte("content"))
	list := block.List{content.Ref}
	samples := []any{
		ctx, "name", 1, api.NamespaceID(1), api.Seq(1), []byte("content"), list, []block.Block{content}, Children, Query{Path: "name"},
		Location{Namespace: 1, Path: "name", Seq: 1}, bytes.NewReader(content.Data), io.Discard,
		Snapshot{Namespace: 1, Seq: 1, Root: api.FileInfo{FileState: api.FileState{Kind: api.KindDirectory}}},
		SaveRequest{Path: "name", Source: bytes.NewReader(content.Data), Size: int64(content.Size)},
		api.FileInfo{FileState: api.FileState{Kind: api.KindFile, Path: "name", Size: int64(content.Size), ContentID: block.Sum(nil)}},
		api.EncryptedBlockQuery{Blocks: list.Pack(), Indexes: []int{0}},
		func(io.Reader) error { return nil }, func(int, []byte) error { return nil },
	}
	return func(yield func(string, error) bool) {
		for method, function := range reflect.ValueOf(sdk).Methods() {
			signature := function.Type()
			// GetChunking has its answer from Config.
			if signature.NumIn() == 0 || signature.In(0) != reflect.TypeFor[context.Context]() || method.Name == "Watch" || method.Name == "GetChunking" {
				continue
			}
			var arguments []reflect.Value
			for parameter := range signature.Ins() {
				argument := reflect.Zero(parameter)
				if index := slices.IndexFunc(samples, func(sample any) bool { return reflect.TypeOf(sample).AssignableTo(parameter) }); index >= 0 {
					argument = reflect.ValueOf(samples[index])
				}
				arguments = append(arguments, argument)
			}
			if signature.NumIn() > 2 && signature.In(2) == reflect.TypeFor[Location]() { // The destination of a copy or move.
				arguments[2] = reflect.ValueOf(Location{Namespace: 2, Path: "name"})
			}
			if signature.IsVariadic() {
				arguments = arguments[:len(arguments)-1]
			}
			results := function.Call(arguments)
			last := results[len(results)-1]
			if last.Kind() == reflect.Func {
				for _, last = range last.Seq2() {
					break
				}
			}
			if err, _ := last.Interface().(error); !yield(method.Name, err) {
				return
			}
		}
	}
}

func TestNoForeignResponseSettlesAnyCall(t *testing.T) {
	routes := map[string]func(foreignResponse) http.Handler{
		"no gateway":      func(foreign foreignResponse) http.Handler { return foreign },
		"current gateway": func(foreign foreignResponse) http.Handler { return answerChallenge(true, foreign) },
		"earlier gateway": func(foreign foreignResponse) http.Handler { return answerChallenge(false, foreign) },
		"replaced body": func(foreign foreignResponse) http.Handler {
			return fakegateway.Wrap(func(response http.ResponseWriter, request *http.Request) {
				foreign.ServeHTTP(response.(interface{ Unwrap() http.ResponseWriter }).Unwrap(), request)
			})
		},
	}
	for routeName, newHandler := range routes {
		for name, foreign := range listForeignResponses() {
			if foreign.hasGatewayShape && (routeName == "earlier gateway" || routeName == "replaced body") {
				continue
			}
			t.Run(routeName+"/"+name, func(t *testing.T) {
				sdk, methodCount := connectWithoutRetries(t, newHandler(foreign)), 0
				for methodName, err := range callEveryMethod(t.Context(), sdk) {
					methodCount++
					assert.ErrorIs(t, err, ErrForeignResponse, methodName)
					assert.Equal(t, api.CodeInternal, api.GetCode(err), methodName)
				}
				require.Greater(t, methodCount, 60)

				ctx, cancel := context.WithCancelCause(t.Context())
				defer cancel(nil)
				err := sdk.Watch(ctx, []api.Cursor{{Namespace: 1}}, WatchHandler{
					OnConnectionChange: func(err error) { cancel(errors.Join(err)) },
					OnRefusal:          func(api.NamespaceID, error) { cancel(nil) },
				})
				require.ErrorIs(t, err, context.Canceled)
				require.ErrorIs(t, context.Cause(ctx), ErrForeignResponse)
			})
		}
	}
}

func TestGatewayWithoutRequestIDsSettlesCalls(t *testing.T) {
	responses := listForeignResponses()
	require.NoError(t, connectWithoutRetries(t, answerChallenge(false, responses["no content"])).RevokeDevice(t.Context(), "ana", "1"))
	_, err := connectWithoutRetries(t, answerChallenge(false, responses["exact problem"])).Stat(t.Context(), 1, Query{})
	require.Equal(t, api.CodeNotFound, api.GetCode(err))

	namespace := foreignResponse{status: http.StatusOK, body: `{"later_field":[],"seq":7}`}
	result, err := connectWithoutRetries(t, answerChallenge(false, namespace)).GetNamespace(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 7, result.Seq)
	namespace.header = http.Header{"Age": {"3"}}
	_, err = connectWithoutRetries(t, answerChallenge(false, namespace)).GetNamespace(t.Context(), 1)
	require.ErrorIs(t, err, ErrForeignResponse)
}

func TestAlteredBodyUnderAGatewaysHeaderSettlesNothing(t *testing.T) {
	listing, err := (&wire.Listing{Seq: 1, HistoryId: "history"}).MarshalVT()
	require.NoError(t, err)
	var body atomic.Pointer[string]
	sdk := connectWithoutRetries(t, fakegateway.Wrap(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/children") {
			response.Header().Set(api.HeaderBodyLength, "1000")
		}
		_, _ = io.WriteString(response, *body.Load())
	}))
	body.Store(new(string(listing)))
	_, err = sdk.ListPage(t.Context(), 1, Children, Query{})
	require.ErrorIs(t, err, ErrForeignResponse)
	body.Store(new(""))
	_, err = sdk.ListPage(t.Context(), 1, Tree, Query{})
	require.ErrorIs(t, err, ErrForeignResponse)
	body.Store(new("the whole file"))
	require.ErrorIs(t, sdk.ReadRange(t.Context(), 1, api.FileInfo{}, make([]byte, 4), 4), ErrForeignResponse)
	require.ErrorIs(t, sdk.ReadRange(t.Context(), 1, api.FileInfo{}, make([]byte, 40), 0), io.ErrUnexpectedEOF)
	body.Store(new(`{"seq":3,"files":[]}`))
	_, err = sdk.Apply(t.Context(), 1, api.Operation{Op: api.OpMkdir, Path: "a"})
	require.ErrorIs(t, err, ErrForeignResponse)
}
