package channel

import (
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/httpstream"
)

func startController(t *testing.T, getDelay func(admission.Resource) time.Duration) *admission.Controller {
	controller := admission.NewController(admission.Config{
		GetMaxRequests: func() int64 { return 1 << 20 }, GetTargetLatency: func() time.Duration { return 200 * time.Millisecond }, GetDelay: getDelay,
	})
	go func() { _ = controller.Run(t.Context()) }()
	return controller
}

func startTestServer(t *testing.T, handler http.HandlerFunc, config Config) (channels *Server, url string) {
	config.Buffers = admission.NewBudget(func() int64 { return 1 << 30 })
	if config.Admission == nil {
		config.Admission = startController(t, func(admission.Resource) time.Duration { return 0 })
	}
	channels = NewServer(handler, config)
	go func() { _ = channels.Run(t.Context()) }()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _ = channels.Accept(writer, request, "ana") })}
	go func() { _ = httpstream.NewListener(inner, nil, 10).RunServer(server) }()
	t.Cleanup(func() { server.Close() })
	return channels, "http://" + inner.Addr().String()
}

// openTestChannel connects to a server whose handler waits for the end of its request.
func openTestChannel(t *testing.T) (*Server, *websocket.Conn) {
	channels, url := startTestServer(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		Config{IsInStorm: func() bool { return false }})
	conn, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{ //nolint:bodyclose // The library closes it.
		Subprotocols: []string{devicewire.Protocol}, HTTPHeader: http.Header{"Authorization": {"Bearer token"}},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.CloseNow() })
	return channels, conn
}

func encodeOpen(streamID uint32, bodySize int) []byte {
	return devicewire.AppendFrame(nil, devicewire.KindOpen, streamID, (&devicewire.RequestHead{BodySize: bodySize, Method: http.MethodPost, Path: "/"}).AppendTo(nil))
}

func TestProtocolViolationClosesTheChannelAndReleasesItsMemory(t *testing.T) {
	const size = devicewire.MaxBodySize
	for name, frames := range map[string][]byte{
		"unknown kind":       devicewire.AppendFrame(nil, 200, 1, nil),
		"malformed head":     devicewire.AppendFrame(nil, devicewire.KindOpen, 1, []byte("GET")),
		"stream 0":           encodeOpen(0, 0),
		"repeated stream ID": slices.Concat(encodeOpen(1, size), encodeOpen(1, size)),
		"body too long":      devicewire.AppendFrame(encodeOpen(1, 1), devicewire.KindData, 1, []byte("ab")),
		"credit exceeded":    slices.Concat(encodeOpen(1, size), encodeOpen(2, size), encodeOpen(3, size), encodeOpen(4, size)),
	} {
		t.Run(name, func(t *testing.T) {
			channels, conn := openTestChannel(t)
			require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, frames))
			_, _ = io.Copy(io.Discard, devicewire.NewReader(conn).Source) // It ends when the server closes.
			require.Eventually(t, func() bool { return channels.CountConnections()+channels.config.Buffers.GetUsage() == 0 }, time.Minute, time.Millisecond)
		})
	}
}

func TestWaitingRequestGetsHeartbeatsAndItsCreditReturnsAfterAReset(t *testing.T) {
	_, conn := openTestChannel(t)
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, encodeOpen(1, 0)))
	reader := devicewire.NewReader(conn)
	header, err := reader.ReadHeader()
	require.NoError(t, err)
	require.Equal(t, devicewire.KindHeartbeat, header.Kind)
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, devicewire.AppendFrame(nil, devicewire.KindReset, 1, nil)))
	for header.Kind == devicewire.KindHeartbeat {
		header, err = reader.ReadHeader()
		require.NoError(t, err)
	}
	payload := make([]byte, header.Length)
	require.NoError(t, reader.ReadPayload(payload))
	require.Equal(t, devicewire.KindCredit, header.Kind)
	require.Equal(t, devicewire.RequestOverhead, devicewire.ParseCredit(payload))
}
