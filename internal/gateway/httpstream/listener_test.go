package httpstream

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type testServer struct {
	*Listener
	transport *http.Transport
}

func startTestServer(t *testing.T, isTLS bool, connectionLimit int64, handler http.HandlerFunc) *testServer {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	if !isTLS {
		certificateSource.TLS = nil
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	started := &testServer{Listener: NewListener(inner, certificateSource.TLS, connectionLimit), transport: certificateSource.Client().Transport.(*http.Transport)}
	server, result := &http.Server{Handler: handler}, make(chan error)
	go func() { result <- started.RunServer(server) }()
	t.Cleanup(func() {
		assert.NoError(t, server.Close())
		assert.ErrorIs(t, <-result, http.ErrServerClosed)
	})
	return started
}

type testConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (s *testServer) openConnection(t *testing.T) testConnection {
	opened, err := net.Dial("tcp", s.Addr().String())
	require.NoError(t, err)
	if s.tlsConfig != nil {
		opened = tls.Client(opened, &tls.Config{RootCAs: s.transport.TLSClientConfig.RootCAs, ServerName: "127.0.0.1"})
	}
	t.Cleanup(func() { opened.Close() })
	return testConnection{opened, bufio.NewReader(opened)}
}

func (c testConnection) sendText(t *testing.T, text string) {
	_, err := io.WriteString(c, text)
	require.NoError(t, err)
}

func (c testConnection) requireResponse(t *testing.T, expected string) {
	require.Equal(t, expected, c.readResponse(t))
}

func (c testConnection) readResponse(t *testing.T) string {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func (c testConnection) requireClosed(t *testing.T) {
	_, err := c.reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

const testRequest = "DELETE / HTTP/1.1\r\nHost: localhost\r\n\r\n"

func describeRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	fmt.Fprint(writer, request.Method, " ", request.TLS != nil, string(body))
}

func TestListenerAtLimitReplacesOnlyIdleConnections(t *testing.T) {
	server := startTestServer(t, false, 1, describeRequest)
	first := server.openConnection(t)
	first.sendText(t, "DELETE / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n")
	first.requireResponse(t, "")
	server.openConnection(t).requireClosed(t)
	first.sendText(t, "x")
	first.requireResponse(t, "DELETE falsex")
	require.Eventually(t, func() bool {
		server.mu.Lock()
		defer server.mu.Unlock()
		return server.idleConnections.Len() == 1
	}, time.Minute, time.Millisecond)

	second := server.openConnection(t)
	second.sendText(t, testRequest)
	second.requireResponse(t, "DELETE false")
	first.requireClosed(t)
	require.EqualValues(t, 1, server.GetConnectionCount())
}
