package httpstream

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/fanout"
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
			server := startTestServer(t, true, 10, func(writer http.ResponseWriter, request *http.Request) { Serve(writer, request, stream) })
			server.transport = &http.Transport{TLSClientConfig: server.transport.TLSClientConfig, ForceAttemptHTTP2: protocol == 2}
			response, err := (&http.Client{Transport: server.transport}).Get("https://" + server.Addr().String())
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
