package httpstream

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForIdleConnection returns once a connection has been idle for longer than a client pauses within a burst of requests.
func (s *testServer) waitForIdleConnection(t *testing.T) {
	require.Eventually(t, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.idleConnections.Len() == 1
	}, time.Minute, time.Millisecond)
	time.Sleep(400 * time.Millisecond)
}

func TestPipelinedRequestKeepsItsFirstBytes(t *testing.T) {
	for length := 1; length <= 3; length++ {
		server := startTestServer(t, true, 1, describeRequest)
		opened := server.openConnection(t)
		opened.sendText(t, testRequest+testRequest[:length])
		opened.requireResponse(t, "DELETE true")
		server.waitForIdleConnection(t)
		opened.sendText(t, testRequest[length:])
		opened.requireResponse(t, "DELETE true")
	}
}

func TestIdleConnectionThatSendsOneByteIsReplacedAtTheLimit(t *testing.T) {
	server := startTestServer(t, false, 1, describeRequest)
	first := server.openConnection(t)
	first.sendText(t, testRequest)
	first.requireResponse(t, "DELETE false")
	server.waitForIdleConnection(t)
	first.sendText(t, testRequest[:1])
	time.Sleep(100 * time.Millisecond) // The server's read of that byte has no observable effect.
	second := server.openConnection(t)
	second.sendText(t, testRequest)
	second.requireResponse(t, "DELETE false")
}

func TestRequestOnAReusedConnectionEndsWithItsClient(t *testing.T) {
	requests := make(chan *http.Request, 1)
	server := startTestServer(t, false, 1, func(_ http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Method == http.MethodPost {
			requests <- request
			<-request.Context().Done()
		}
	})
	opened := server.openConnection(t)
	opened.sendText(t, testRequest)
	opened.requireResponse(t, "")
	server.waitForIdleConnection(t)
	opened.sendText(t, "POST /v1/namespaces/0123456789abcdef/commits HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx")
	ctx := (<-requests).Context()
	require.NoError(t, opened.Close())
	require.Eventually(t, func() bool { return ctx.Err() != nil }, time.Minute, time.Millisecond)
}

func TestSlowBodyOnAReusedConnectionHasNoEarlierDeadline(t *testing.T) {
	opened := startTestServer(t, true, 1, describeRequest).openConnection(t)
	opened.sendText(t, testRequest)
	opened.requireResponse(t, "DELETE true")
	time.Sleep(20 * time.Millisecond) // The server sets its idle deadline.
	opened.sendText(t, "POST /v1/namespaces/0123456789abcdef/commits HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048576\r\n\r\n")
	time.Sleep(500 * time.Millisecond)
	body := strings.Repeat("x", 1<<20)
	opened.sendText(t, body)
	require.Equal(t, len(body), strings.Count(opened.readResponse(t), "x"))
}
