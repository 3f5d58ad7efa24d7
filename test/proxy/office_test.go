package proxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// filter answers a request in place of a proxy, which forward is.
type filter func(writer http.ResponseWriter, request *http.Request, forward *httputil.ReverseProxy)

// startProxy returns the URL of a reverse proxy for the first gateway of cluster.
func startProxy(t *testing.T, cluster *testcluster.Cluster, handleRequest filter) string {
	gatewayURL, err := url.Parse(cluster.Gateways[0])
	require.NoError(t, err)
	tlsConfig, err := client.LoadTLSConfig(cluster.CAFile)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	t.Cleanup(transport.CloseIdleConnections)
	ctx, cancel := context.WithCancel(context.Background())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestContext, cancelRequest := context.WithCancel(request.Context())
		defer cancelRequest()
		defer context.AfterFunc(ctx, cancelRequest)()
		forward := httputil.NewSingleHostReverseProxy(gatewayURL)
		forward.Transport, forward.ErrorLog = transport, log.New(io.Discard, "", 0)
		handleRequest(writer, request.WithContext(requestContext), forward)
	}))
	t.Cleanup(server.Close)
	t.Cleanup(cancel)
	return server.URL
}

func refuseRequest(status int) filter {
	return func(writer http.ResponseWriter, _ *http.Request, _ *httputil.ReverseProxy) {
		http.Error(writer, "Protocol not permitted", status)
	}
}

func holdRequest(_ http.ResponseWriter, request *http.Request, _ *httputil.ReverseProxy) {
	<-request.Context().Done()
}

func closeConnection(http.ResponseWriter, *http.Request, *httputil.ReverseProxy) {
	panic(http.ErrAbortHandler)
}

// replaceBody returns a filter that passes the head of the response, and then the stream that wrap returns.
func replaceBody(wrap func(body io.ReadCloser) io.ReadCloser) filter {
	return func(writer http.ResponseWriter, request *http.Request, forward *httputil.ReverseProxy) {
		forward.ModifyResponse = func(response *http.Response) error {
			response.Body = wrap(response.Body)
			return nil
		}
		forward.ServeHTTP(writer, request)
	}
}

type duplexStream struct {
	io.Reader
	io.Writer
	io.Closer
}

func dropFrames(body io.ReadCloser) io.ReadCloser { return duplexStream{body, io.Discard, body} }

func cutStream(body io.ReadCloser) io.ReadCloser {
	_ = body.Close() // The next read fails.
	return body
}

// limitWriter fails at a write of more than 8 KiB.
type limitWriter struct{ io.Writer }

func (w limitWriter) Write(data []byte) (int, error) {
	if len(data) > 8<<10 {
		return 0, errors.New("frame is too large")
	}
	return w.Writer.Write(data)
}

// fullReader returns data only once it has filled its buffer.
type fullReader struct{ *bufio.Reader }

func (r fullReader) Read(buffer []byte) (int, error) {
	if _, err := r.Peek(r.Size()); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer)
}

func bufferStream(body io.ReadCloser) io.ReadCloser {
	return duplexStream{fullReader{bufio.NewReaderSize(body, 1<<20)}, io.Discard, body}
}

func TestDeviceFallsBackAndReturnsToTheChannel(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{})
	stripUpgrade := func(writer http.ResponseWriter, request *http.Request, forward *httputil.ReverseProxy) {
		request.Header.Del("Upgrade")
		forward.ServeHTTP(writer, request)
	}
	limitFrames := replaceBody(func(body io.ReadCloser) io.ReadCloser {
		writer, _ := body.(io.Writer)
		return duplexStream{body, limitWriter{writer}, body}
	})
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, filters := range map[string]map[string]filter{
		"refused":      {"channel": refuseRequest(http.StatusBadGateway), "watch": refuseRequest(http.StatusForbidden)},
		"unauthorized": {"channel": refuseRequest(http.StatusUnauthorized)},
		"hanging":      {"channel": holdRequest, "watch": holdRequest},
		"closed":       {"channel": closeConnection, "watch": closeConnection},
		"cut":          {"channel": replaceBody(cutStream), "watch": replaceBody(cutStream)},
		"silent":       {"channel": replaceBody(dropFrames)},
		"buffered":     {"channel": stripUpgrade, "watch": replaceBody(bufferStream)},
		"small frames": {"channel": limitFrames},
	} {
		cases.Go(func() { t.Run(name, func(t *testing.T) { checkFallback(t, cluster, name, filters) }) })
	}
}

// checkFallback applies each of filters to the requests whose path ends with its key.
func checkFallback(t *testing.T, cluster *testcluster.Cluster, name string, filters map[string]filter) {
	namespace := cluster.CreateNamespace(cluster.Admin, name)
	var isRepaired atomic.Bool
	sdk := cluster.Connect(cluster.AdminToken, startProxy(t, cluster, func(writer http.ResponseWriter, request *http.Request, forward *httputil.ReverseProxy) {
		if handleRequest := filters[path.Base(request.URL.Path)]; handleRequest != nil && !isRepaired.Load() {
			handleRequest(writer, request, forward)
		} else {
			forward.ServeHTTP(writer, request)
		}
	}))
	var lastSeq atomic.Uint64
	var watch sync.WaitGroup
	defer watch.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watch.Go(func() {
		assert.ErrorIs(t, sdk.Watch(ctx, []api.Cursor{{Namespace: namespace}}, client.WatchHandler{OnEntries: func(event api.WatchEvent) error {
			for _, entry := range event.Entries {
				assert.EqualValues(t, lastSeq.Add(1), entry.Seq)
				assert.Equal(t, fmt.Sprint(entry.Seq), entry.Changes[0].Path)
			}
			return nil
		}}), context.Canceled)
	})
	saveAndReceive := func(seq uint64) {
		_, err := sdk.WriteFile(ctx, namespace, fmt.Sprint(seq), 0, testcluster.GenerateContent(int(seq), 200<<10))
		require.NoError(t, err)
		testcluster.WaitUntil(t, "the entry arrives", func() bool { return lastSeq.Load() == seq })
	}
	saveAndReceive(1)
	saveAndReceive(2)
	isRepaired.Store(true)
	testcluster.WaitUntil(t, "the watch uses the channel", func() bool {
		_, isOnChannel := sdk.GetWatchedLossStatus()
		return isOnChannel
	})
	saveAndReceive(3)
}

func TestOnlyAFinalizedClusterRequiresTheRequestID(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{api.BaseClusterVersion, api.LatestClusterVersion} {
		cluster := testcluster.Start(t, localcluster.Options{ClusterVersion: version})
		// Only the challenge reaches a gateway that echoes, as behind a balancer in a rolling upgrade.
		var losesEveryID atomic.Bool
		sdk, err := client.New(client.Config{Token: cluster.AdminToken, RetryTimeout: 1, Gateways: []string{
			startProxy(t, cluster, func(writer http.ResponseWriter, request *http.Request, forward *httputil.ReverseProxy) {
				if request.Header.Del("Upgrade"); path.Dir(request.URL.Path) != "/v1/challenge" || losesEveryID.Load() {
					request.Header.Del(api.HeaderRequestID)
				}
				forward.ServeHTTP(writer, request)
			}),
		}})
		require.NoError(t, err)
		t.Cleanup(sdk.Close)
		expectedError := map[uint32]error{api.LatestClusterVersion: client.ErrForeignResponse}[version]
		testcluster.WaitUntil(t, fmt.Sprint("the error is ", expectedError), func() bool {
			_, err := sdk.GetIdentity(t.Context())
			return errors.Is(err, expectedError)
		})
		losesEveryID.Store(true)
		testcluster.WaitUntil(t, "a call passes a proxy that removes the header", func() bool {
			_, err := sdk.GetIdentity(t.Context())
			return err == nil
		})
	}
}

func TestSyncKeepsAnAppliedCommitWhoseRetryExceedsTheBodyLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{})
	namespace, directory := cluster.CreateNamespace(cluster.Admin, "films"), t.TempDir()
	var hasDroppedReply atomic.Bool
	proxyURL := startProxy(t, cluster, func(writer http.ResponseWriter, request *http.Request, forward *httputil.ReverseProxy) {
		if request.Header.Del("Upgrade"); path.Base(request.URL.Path) != "commits" || request.ContentLength < 4<<10 {
			forward.ServeHTTP(writer, request)
			return
		}
		if !hasDroppedReply.Swap(true) {
			forward.ServeHTTP(httptest.NewRecorder(), request)
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
	})
	const fileCount = 100
	syncContent := func(content string, environment ...string) testcluster.CommandResult {
		for index := range fileCount {
			require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".txt")), []byte(content), 0o600))
		}
		return runCLI(t, cluster, environment, "sync", "films", directory, "--once", "--confirm")
	}
	require.Zero(t, syncContent("first cut").ExitCode)
	require.NotZero(t, syncContent("the second cut", "TESSERA_URL="+proxyURL).ExitCode)
	require.True(t, hasDroppedReply.Load())
	result := syncContent("third")
	require.Zero(t, result.ExitCode, result.Stdout+result.Stderr)
	for index := range fileCount {
		content, err := cluster.Admin.ReadFile(t.Context(), namespace, fmt.Sprint(index, ".txt"), 0)
		require.NoError(t, err)
		require.Equal(t, "third", string(content))
	}
}
