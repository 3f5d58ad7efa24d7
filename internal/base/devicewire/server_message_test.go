package devicewire

import (
	"bufio"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLibraryReadsServerMessagesOfEveryLengthEncoding(t *testing.T) {
	lengths := []int{0, 1, 125, 126, 127, math.MaxUint16, math.MaxUint16 + 1, 1 << 18}
	payload := make([]byte, 1<<18)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(payload)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorder := &hijackRecorder{ResponseWriter: writer}
		conn, err := websocket.Accept(recorder, request, nil)
		if !assert.NoError(t, err) {
			return
		}
		defer func() { _ = conn.CloseNow() }()
		for _, length := range lengths {
			_, err := recorder.socket.Write(FinishServerMessage(append(make([]byte, MessageHeaderSpace), payload[:length]...)))
			assert.NoError(t, err)
		}
	}))
	defer server.Close()
	conn, _, err := websocket.Dial(t.Context(), server.URL, nil) //nolint:bodyclose // The connection owns the body.
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()
	conn.SetReadLimit(-1)
	for _, length := range lengths {
		kind, actual, err := conn.Read(t.Context())
		require.NoError(t, err)
		require.Equal(t, websocket.MessageBinary, kind)
		require.Equal(t, payload[:length], actual)
	}
	// Browsers and proxies require the shortest encoding of the length.
	require.Len(t, FinishServerMessage(make([]byte, MessageHeaderSpace+125)), 2+125)
	require.Len(t, FinishServerMessage(make([]byte, MessageHeaderSpace+math.MaxUint16)), 4+math.MaxUint16)
}

type hijackRecorder struct {
	http.ResponseWriter
	socket net.Conn
}

func (r *hijackRecorder) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	r.socket, buffers, err = http.NewResponseController(r.ResponseWriter).Hijack()
	return r.socket, buffers, err
}
