package httpstream

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/fanout"
)

// manualStream lets the test drive the sink.
type manualStream struct {
	sinks chan fanout.Sink
	wakes chan struct{}
}

func (s manualStream) Start(sink fanout.Sink) {
	_ = sink.Send([]byte{0}) // flushes the HTTP/2 header
	s.sinks <- sink
}

func (s manualStream) Close(*api.Problem) {}

func (s manualStream) Wake() {
	select {
	case s.wakes <- struct{}{}:
	default:
	}
}

func TestSinkDoesNotBlockOnStalledReaderAndLosesNothing(t *testing.T) {
	for _, protocol := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP ", protocol), func(t *testing.T) {
			stream := manualStream{sinks: make(chan fanout.Sink, 1), wakes: make(chan struct{}, 1)}
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				Serve(writer, request, stream)
			}))
			server.Listener, server.Config.ConnContext, server.EnableHTTP2 = NewListener(server.Listener, 10), AttachConnection, protocol == 2
			server.StartTLS()
			defer server.Close()
			response, err := server.Client().Get(server.URL)
			require.NoError(t, err)
			defer response.Body.Close()
			require.Equal(t, protocol, response.ProtoMajor)

			sink, expected := <-stream.sinks, []byte{0}
			for index := 0; sink.IsWritable(); index++ {
				data := bytes.Repeat([]byte{byte(index)}, 100_001)
				require.NoError(t, sink.Send(data))
				expected = append(expected, data...)
				clear(data)
			}
			go func() {
				for !sink.IsWritable() {
					<-stream.wakes
				}
				sink.Close()
			}()
			received, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, received))
		})
	}
}

func TestListenerAtLimitReplacesOnlyIdleConnections(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := NewListener(inner, 1)
	defer listener.Close()
	accepted := make(chan net.Conn, 2)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	dialListener := func() net.Conn {
		connection, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	firstClient := dialListener()
	first := <-accepted
	_, err = dialListener().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	listener.TrackState(first, http.StateIdle)
	dialListener()
	require.NoError(t, (<-accepted).Close())
	_, err = firstClient.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Zero(t, listener.GetConnectionCount())
}
