package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	storedContent = "0123456789"
	listing       = `<?xml version="1.0" encoding="UTF-8"?><ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">` +
		`<IsTruncated>false</IsTruncated><Contents><Key>pack</Key><Size>10</Size></Contents></ListBucketResult>`
)

// startMockBucket serves a bucket with the object "pack". serveFault answers the first faultCount requests instead.
func startMockBucket(t *testing.T, faultCount int64, serveFault http.HandlerFunc) (store Store, requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Last-Modified", time.Unix(1e9, 0).UTC().Format(http.TimeFormat))
		switch {
		case requestCount.Add(1) <= faultCount:
			serveFault(writer, request)
		case request.Method == http.MethodPut:
			writer.Header().Set("ETag", `"0"`)
		case request.URL.Query().Has("list-type"):
			fmt.Fprint(writer, listing)
		default:
			http.ServeContent(writer, request, "", time.Unix(1e9, 0), strings.NewReader(storedContent))
		}
	}))
	t.Cleanup(server.Close)
	variables := map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"}
	store, err := Open("s3://bucket", func(name string) string { return variables[name] })
	require.NoError(t, err)
	return store, requestCount
}

func newFixedResponse(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}
}

func TestResponseOfAProxyIsRetried(t *testing.T) {
	for name, serveProxy := range map[string]http.HandlerFunc{
		"page":      newFixedResponse(http.StatusOK, "<html><body>Down for maintenance</body></html>"),
		"empty":     newFixedResponse(http.StatusOK, ""),
		"not found": newFixedResponse(http.StatusNotFound, "404 page not found"),
	} {
		t.Run(name, func(t *testing.T) {
			store, requestCount := startMockBucket(t, 1, serveProxy)
			require.NoError(t, store.Put(t.Context(), "pack", []byte(storedContent)))
			require.EqualValues(t, 2, requestCount.Swap(0))
			require.Equal(t, map[string]int64{"pack": 10}, listSizes(t, store, ""))
			requestCount.Store(0)
			buffer := make([]byte, 4)
			require.NoError(t, store.Read(t.Context(), "pack", 6, buffer))
			require.Equal(t, "6789", string(buffer))
		})
	}
}

func TestStalledListingIsRetried(t *testing.T) {
	defer func(previous time.Duration) { idleTimeout = previous }(idleTimeout)
	idleTimeout = time.Second
	store, _ := startMockBucket(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, listing[:len(listing)/2])
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	require.Equal(t, map[string]int64{"pack": 10}, listSizes(t, store, ""))
}

func TestErrorsWithWhichAServiceReportsDamageAreFailedReads(t *testing.T) {
	for name, serveDamage := range map[string]http.HandlerFunc{
		"error": newFixedResponse(http.StatusServiceUnavailable, "<Error><Code>SlowDownRead</Code></Error>"),
		"broken body": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", "4")
			newFixedResponse(http.StatusPartialContent, "01")(writer, request)
		},
	} {
		store, _ := startMockBucket(t, 1, serveDamage)
		require.ErrorIs(t, store.Read(t.Context(), "pack", 0, make([]byte, 4)), ErrReadFailed, name)
	}
}

func TestRetentionInGovernanceModeIsRefused(t *testing.T) {
	store, _ := startMockBucket(t, 1, newFixedResponse(http.StatusOK, "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2200-01-01T00:00:00Z</RetainUntilDate></Retention>"))
	require.ErrorContains(t, store.Retain(t.Context(), "pack", time.Now().Add(time.Hour)), "governance mode")
}
